# A disk that hangs in a read stops the brain's API

**Found by** the author (a model), by reading. It is [what remains](../bugs/0.4.0/bug_stalled_disk_blocks_api.md) after syncs left the ledger thread.

**Symptom.** With every read, open and `stat` of its data directory blocked, a brain answers no request.

**What holds.** The same thread sends the heartbeats and answers for the brain's health. So another replica leads, `ledger status` and
`check-restart` count the brain as failed, `/readyz` times out, and the brain rejoins when the disk returns: `hung_read_moves_leadership`.

**Not built.** The state machine reads the store while it applies a command, so a fix needs a thread for each replica, apart from the router and the API's
listener. A watchdog that ends the process is no substitute: with shared storage it would end every brain, and it cannot tell a hang from the opening of a large store.

**Test.** `hung_read_blocks_api`, which is expected to fail.
