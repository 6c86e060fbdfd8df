# Arms needed over 2 s to return on long routes and with long horizons

**Found by** the fuzzer: 10 of the seeds 900000001-900008000 violated P4, and so did eight scenarios of commit 1cf4112, which was never
released. Its `journal/recovery_tail.md` has the traces. These fixes are ported from it.

| Cause | Fix | Test |
|---|---|---|
| A former owner's chunk lowered the base delay, so every probe seemed to meet a queue (7.2 s) | Link control measures only replies of the current epoch | `AFormerOwnersReplyDoesNotLowerTheBaseDelay` |
| Replies that had waited in a paused robot's socket passed for round trips | They are no samples | `pause_taken_for_round_trip_*`, `pause_before_first_probe_reply_*` |
| Round trips of a fault that had ended delayed the first chunks | In fallback, earlier samples count as at most 250 ms, and a chunk with a distant start is requested again | `start_delay_outlives_bad_wifi_*` |
| A change of the detector's state discarded replies on their way | A timely one counts | `standby_reply_discarded_*`, `*ATimelyReplyOfAnEarlierRound` |
| The idle period and link control's allowances grew with the horizon | `protocol/recovery_limit.h` bounds each | `slow_first_batch_after_restart`, `AShedRobotsPeriodLeavesTimeForItsRecovery` |
| Reference probes went to the silent owner and standby | They skip those | `ReferenceBrainIsNeitherOwnerNorStandby` |
| The copies of all idle arms overloaded a link on a long route (P5) | An idle arm gets copies there only if its coverage would end | `idle_rate_surge_*` |
| The simulated arm stayed active after it gave a task back | The simulator records the end at once | `hold_after_give_back_*` |
| Link control's gap delayed a failover or a scene change; a replayed reply ended a suspicion; a lost chunk or a restarted owner cost a long round trip | The gap does not apply; an overtaken reply is ignored; a long route has copies in fallback, and always carries the committed motion | Scenarios that passed before too: `request_gap_*`, `scene_change_of_a_shed_robot`, `replayed_replies_*` |

## Measurements

The 88 schedules of failures and of recoveries above 1.7 s were each rerun with 10 other values of `seed`. They were selected on the old code,
which favors any change. [The open failures](../../open/open_fuzzer_failures.md) have the rate on fresh seeds.

| Rules | Violations of P4 in 880 runs | Kept |
|---|---|---|
| None | 38 | |
| About those above, with shorter probe intervals on long routes, and the journal's boot count as a first guess | 18 | |
| The same with early probes beside each request, and no guess | 13, against 16 without them | No: within the noise, and more traffic |
| Probes of the boot as the first round trip, in place of the guess | 6 | No: in the power-on of sweep seed 83, late chunks rose from 4.4% to 5.6%, and 3 of 8 runs violated P5 |

The shorter intervals also raised those late chunks, to 5.0%, and were left out. The guess changes which request a ledger accepts from a
foreign journal, and showed no gain.

**Cost.** At horizons above 1 s, held and idle arms send more requests. Routes above 125 ms carry larger requests.

**A regression on the way.** Discounting old round trips also applied to camera arms at power-on, whose queue comes and goes. Sweep seed 83 then violated P5,
as did 3 of 8 reruns of its power-on, against none before. The rule now needs a reply of the owner and requests of one packet. Seed 83 passes P5 again, but 2 of those 8 reruns do not.

**Rules that were undone.** The port also bounded the overrun limit, a first batch and the failover deadline by 1 s. An independent tester (a model), failover,
showed that a healthy policy of 1.3 s at a horizon of 4 s then stopped all arms for 2.5-5 s, and that uneven batches made them change owners. Those timeouts
follow the horizon again, so a stall at a long horizon can still be detected too late for P4. The figures above were measured with these bounds.
The case is `tests/cases/control/slow_policy_flaps_owners.py`.
