# Races around a forced recovery or a restore

- **Found by:** the fuzzer. Seeds 400193190 and 830024371 replay on release 0.3.0; the others are of an unreleased build.

| Seed | Symptom and cause | Fix |
|---|---|---|
| 620161336, 620251414 | A paused old leader woke, committed on acknowledgements from its socket, and answered as a live leader. The forced replica quarantined its store | After a pause, and after it meets another generation, a leader needs a new round of a majority |
| 830002602 | A repeated order reached a second survivor, and both started a generation. Six accepted tasks were quarantined | Recovery messages carry the order, and one member drops it |
| 600043393 | A paused survivor forced a second generation from old answers | A pause restarts the round, and a later generation's leader cancels the order |
| 400193190 | A member followed a second restore, although another held committed entries. No leader for good | A restore is unused only until its member's first complete round |
| 830024371 | A leftover of an earlier restore of the same backup joined the next one. Its other voters defined the quorum, which never formed | Restores are the same only if their voters are too |
| 500108683 | A replica ignored every message of an older brain, and so never learned of its history | Messages of another history pass the version check |

- **Tests:** `HistoryTest`, `HistoryRuleTest`, `UpgradeTest.ForcedGenerationYieldsToARunningQuorumOfAnOlderVersion`.
- **Cost:** one round trip before the first commit after a pause of 0.5 s; two optional message fields.
- **Not covered:** a pause between a member's decision and its sync gives two ledgers until they connect.
