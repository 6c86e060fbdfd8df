# With most brains stopped, some arms could not boot

With 60 listed brains of which only the 5 replicas ran, 6 of 20 arms never booted. `choose_seed_brains` took 8 equal steps through
the site's subset, and need not include a replica.

A boot needs a majority of the replicas, and no other brain is certain to run. The seeds now include half of the replicas, rounded up,
so one of them is in every majority. All replicas would have put five of eight boot calls on the ledger's hosts.
Credentials that were written earlier keep their seeds until the robot is enrolled again.

Tests: `tests/cases/access/stopped_seeds_block_boot.py`, `SeedBrainsTest.IncludeAReplicaOfEveryMajority`.
