# A brain hung or aborted at a thread limit

**Found by** a developer (a model), from a lead, by failing `pthread_create` after each count from 0 to 41.

**Symptom.** At 7 counts the brain hung at its start, without a log line and with its data directory locked. At 5 it aborted.

**Cause.** A constructor that threw destroyed the threads that it had started: a `std::jthread` waits for ever, and a
`std::thread` aborts. RocksDB does the latter with the threads that open table files.

**Fix.** `start_required_thread` logs `start_failed` and exits with status 1. RocksDB opens table files on the calling thread.

**Tests.** `test_brain_starts_or_exits_with_an_error_at_every_thread_limit`.

**Cost.** One thread, not four, opens a store's table files (not measured).
