# A thread limit aborted the control process

**Found by** an independent tester (a model), sdk.

**How it showed.** SIGABRT at the first journal write after `RLIMIT_NPROC` was reached.

**Cause.** Each journal write and JPEG job started a thread, and nothing caught the exception.

**Fix.** `start_runtime` starts both threads, and returns an error if it cannot. In robots and brains, a refresh of host
names is repeated 3 s later, and a lookup runs on its caller's thread. So does a job of a store. The start of a policy
worker fails with an error. A brain's other threads start only with the process, and are unchanged.

**Tests.** `tests/system/sdk/test_controller_process.py` (robots only; no test limits a brain's threads),
`tests/cases/sdk/thread_limit_aborts_controller.py`.

**Cost.** One idle thread in each runtime, and another with `jpeg`.
