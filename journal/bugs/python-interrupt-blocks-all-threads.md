# One interrupted Python check blocked the client's other threads

**Found by** an independent model tester, on 0.6.0. After some tens of SIGALRM timeouts in the main thread, other threads waited in `contains` for ever. Over HTTP, an interrupt had once deadlocked the thread itself.

**Cause.** The role of polling thread was released in a `finally`, which an interrupt can skip. A check that had left the queue but was not yet registered belonged to nobody.
`Condition.wait` and httpcore's locks are written in Python, so an interrupt can leave them held.

**Fix.** No caller depends on another's cleanup.

- The poller is whichever call holds a primitive lock in a `with` statement, which the interpreter releases.
- A flag is set during each change of the dispatcher. Whoever finds it set replaces the whole dispatcher, and the old one's calls retry. Repairing it would have needed every endpoint's `close` to be safe at every line.
- Followers sleep on primitive locks, for at most a tick.
- A request is removed only after its waiters are complete. An endpoint takes a handler's `TimeoutError` for a failed socket, so that case sets no flag.
- The main thread's HTTP attempts run on another thread, and an interrupt shuts their socket down. Replacing httpcore's private locks was rejected.

**Tests.** `test_an_interrupt_at_any_step_of_a_check_blocks_no_other_thread`, `test_httpx_never_runs_where_a_signal_handler_could_raise`.

**Cost.** On three shared cores, in three alternating runs against a fake reader, an HTTP check from the main thread took 940-1,108 µs of CPU instead of 638-840, and a native one 46-47 instead of 46-52.
An interrupt within a change closes the native connections, as before.
