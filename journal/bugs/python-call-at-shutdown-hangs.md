# A Python call during the interpreter's shutdown hung for ever

An independent model tester found it before a release, while testing [the move of main-thread requests to another thread](python-interrupt-blocks-all-threads.md). A thread that Python 3.11 starts while it finalizes never runs, so a call from `__del__` never returned.

Such a request now runs on the calling thread.

Test: `test_a_call_starts_no_thread_while_the_interpreter_finalizes`.
