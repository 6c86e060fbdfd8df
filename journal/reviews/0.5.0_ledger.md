# Review of permanent ids and the feed after a recovery

Model-reviewed, by a reviewer who did not write these changes: the tombstones, the one classification of outcomes, `possible_repeat`,
the checker, and the replaced tests. Of the 14 moved cases and the moved unit tests, only the author's table and a sample were read.

## Can a site of 0.4.0 and 0.5.0 diverge?

No divergence was found.

| Check | Result |
|---|---|
| Each new field of a stored record or command | Set only in version 5, or stored by neither build |
| `EarlierVersionTest` | Pins the bytes of 200,000 commands of each of versions 3 and 4 |
| New: `test_mixed_replicas_store_the_same_state`. Real brains, 8 arms, random client writes, kills, leaders of both builds, a restore | The replicas' states were equal byte for byte after every round. It has no purge |
| A real 0.4.0 forwarder and command line, a version 5 site: archive, a killed leader, two restores | Purged ids got 200, or 409 for other content. No item moved twice, and a stored cursor got no pick again |
| New: `RecordCountsTest`, 180,000 random states | `backup verify` rejects none, and notices each lost tombstone |

## Checker and tests

Stricter: five excuses for reused ids are gone, a creation after a retained acceptance is a violation, and so is a physical pick that the consumer gets twice.

| Finding | Assessment |
|---|---|
| Looser: the age of a purge may be short by a backward clock jump | Not a false finding, and not as strict as before: a slow clock can now archive a task early, which `docs/retention.md` states. It follows from deleting the clock history, and frees no id. At first the excuse summed all jumps; it is now the largest lag of one brain before the purge |
| Looser: the event feed may lack the final state of a purged task | A false finding: a restore can erase the task with its events. At first an erasable purge sufficed; the task's creation must now be erasable too |
| `first_sdk_journal_repeats_picks_in_feed` requires a mark, not an omission | That journal has no feed positions, so nothing can know more |
| A 0.4.0 brain that only forwards drops `possible_repeat`, by reading its code | `follow_picks` can then repeat a pick after a recovery during an upgrade. `docs/upgrades.md` now says so |
| The SQLite example skips a real pick of an id that 0.4.0 has released | It is in the upgrade steps |
