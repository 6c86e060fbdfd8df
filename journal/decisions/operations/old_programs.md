# Deleting the code for old programs

Brains before 0.4.0 and SDKs before 0.3.0 no longer run with this release. Their stored data opens.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where to refuse a brain | One check of the advertised ledger version, for every peer message | Only Raft messages: forwarding needed most of the special cases |
| Where to refuse an SDK | A chunk request without `max_delay_ns` gets `REASON_INVALID_REQUEST` with the reason | The boot: an old SDK shows nothing of a refused boot, and its journaled picks would never be saved |
| Cases that ran an old release | Seven start from its stored files. Nine tested only the mix, and are deleted | Building three releases in every CI run |

A leader now raises a site to version 4 without waiting for silent members, since none that is accepted supports less.
Packet version 1 stays, because the refusal must be readable.

`outdated_brains` now means version 4, so the checker's exemption from the retry rules went, as did the fuzzer's exclusion of task faults and features.
**Wrong guess.** The simulated operator was also allowed to recover a site with outdated members. In 3 of 20,000 seeds the only survivor was
upgraded, moved to version 5, and ignored the returning ones. That is the documented rule, so the precondition came back.
