# A blocking Python load was cancelled only for `KeyboardInterrupt`

**Found by** an independent model tester, on 0.6.0. A job that turned SIGTERM into `sys.exit` left its replacement running, and it committed after the exit.

**Cause.** A call is a generator that its driver feeds. The drivers threw only one exception type into it, and only from a sleep or an attempt. Every other exit closed the generator, which cannot send a request then.

**Fix.** Both drivers throw any exception into an unfinished generator, from any point of their loops. The generator alone decides whether to cancel, and what to raise.
A policy change whose read after a conflict fails now reports `outcome_unknown` too.

**Test.** `test_an_interrupt_at_any_step_leaves_no_write_open` raises at every function entry and builtin return of a load, a policy change and a batch of events, about where CPython runs signal handlers.
It first raised at the resumption of generators too, but a profiler's exception there is not delivered as a signal's is.

**Remainder.** A second interrupt during the cancellation ends it. **Cost.** An exit waits up to `check_timeout` for the cancellation.
