# A second radio

**Problem.** The reboot of an access point stopped all of its arms, even beside a working modem. `second_radio` without a usable
cellular path (`loss = 1`) costs working arms 64,000 to 73,000 ppm; the target is 25, with under 10% of the bytes on the second path.

All runs are in virtual time. *Small* is `second_radio` at a third of its size: 200 arms, 5 brains, 67 Mbit/s. There 25 ppm are 41 ticks,
so single events move the figure.

## Design

| Question | Choice | Not chosen |
|---|---|---|
| What is per interface? | A whole `LinkController`, and so one `PathState` for each pair of interface and brain. `MessageSender` swaps them, so references stay valid | One controller: an outage would leave its level, loss rate and burst limit on the modem |
| One `Channel` or several? | One. Fragments in flight continue on the new interface | One each: a brain deduplicates message ids for one sender only |
| What starts a diagnosis? | The `FailoverDetector`'s suspicion, a failed request, or an unanswered ledger call | Keepalives on both radios: a probe every 100 ms is 180 MB a day |
| What is evidence? | The reply to a probe with a random id, once, on the probe's own interface | Any authentic packet: a replay would hold an arm on a dead link |
| Path before owner? | The failover waits for one round trip of the backup, at most 250 ms, and never beyond the coverage | No wait: the detector needs about 60 ms, and wins against a modem |
| Send on both? | No | It doubles the load of a link that may be the scarce one |
| The budget | A token bucket of one day, which first costs size, then rate, and then stops the interface | A rate cap, which saves nothing in a short outage and limits nothing in a long one |

The brain needed no change for chunks: it answers the source of the highest sequence. So brains of 0.4.0 work. Prompts went to the source of
the *last* call, which a replay or the old path's delay could set; they now follow the highest sync id.

## Steps

| Change | Run | Before | After |
|---|---|---|---|
| First version: a backup starts at the minimum size and the full rate, and grows as on Wi-Fi | Full, seed 1 | | 164 ppm |
| Sizes grow at 0.05 units a second on a metered link (0.32), and it is never "at risk of collapse"; measured together | Full, seed 1 | 164 | 6.4 |
| A probe's jitter counts half; no video slowdown of probes; a floor on the probe interval; a change without a reply near the deadline; together | Small, seed 11: video; owner and access point die together; horizon 500 | 155; 131; 1,462 | 27; 14; 1,029 |
| A backup starts at the minimum rate too | Small with 35 Mbit/s, seeds 11 and 12 | 1,545; 974 | 109; 271 |
| The same, its cost | Small, chunk rate | 9.84; 9.96 Hz | 9.73; 9.83 Hz |
| The backoff of probes in a silence ends at 100 ms (400) | Small, both paths out for 1 s, seed 31 | 1,177 | 335 |
| A probe follows each request if its chunk would be too late as a signal | Small, horizon 500, seed 31 | 764 | 516 |
| A return keeps Wi-Fi's own round trips | `lossy_link` with `[cellular]`, seed 21 | 340 | 201 |

In the first version the sizes doubled within 3 s, filled the modem's queue just before the brain died, and start delays of 350 ms left no
coverage for the failover.

For the rate's recovery on a backup, 0.85, 0.32 and 0.15 units a second gave 432 and 274, 109 and 271, and 114 and 96 ppm at 35 Mbit/s. The slowest
costs another 0.05 Hz and a constant of its own, so Wi-Fi's 0.32 stayed.

## Wrong guesses

- **"A hold-down is always safe."** With `[cellular]` in every fuzzer seed, 92 of about 2,900 failed. Most arms had moved to a modem with a round trip
  of 800 ms, and sat out their hold-down there. A hold-down now ends when the backup delivers nothing. That alone left 10 of the 92.
- **"Probing the owner is enough for a return."** It is not while the owner is dead and the ledger has no quorum.
- **"The likely round trip says whether a backup is usable."** It has a sample every 5 s, so one pause of a brain spoils it. The minimum does.
- **"A modem cannot collapse."** At 25 Mbit/s, just about the sum of the minimum demands, late chunks cause probes, which fill the queue: 35,000 to
  54,000 ppm with every variant but one, whose rate took 10 s to recover (1,873). Treating a standing queue as a risk gained only 7%.
- A P2 violation in one seed was the checker's: a replayed chunk from before a rollout hid the next change of version.

## The checker

With `[cellular]`, only the overlap with a `cellular_outage` excuses fallback. P4's clock starts *with* a Wi-Fi gap if the cellular path can carry the site:
no budget, at most 20% loss, a turnaround within P4's, and a rate for all arms at their minimum plus 24 kbit/s each. That last term was added after
seeds with 0.2 Mbit/s had failed: there the probes of a few arms fill the link. Otherwise P4 is as without the path.

## What remains

| Small, seed 31 | Working arms, ppm | Cause |
|---|---|---|
| Horizon 800; 2,000; video | 9; 0; 0 | |
| Horizon 500 | 516 | Nearly 60% is the brain that dies while its arms are on the modem: the detection and a new chunk take longer than the coverage |
| Modem with 35 ms, 15 ms of jitter and 5% loss | 352 | The same |
| `idle = "run"` | 36; 71 on seed 11 | An idle arm on a metered link requests at its lowest rate, and gets a task just after a loss |
| Wi-Fi loses 30%, then has an MTU of 1,000 | 180 | Each trial of the bad path |
| An outage of 45 s, and a second access point meanwhile | 893 | Both together exceed the modem's rate at the minimum size |

- With 20% loss on Wi-Fi (`lossy_link`), arms alternate, and 15% of the bytes take the modem. The total fallback is about that without it: 1,520 and 1,807 against 1,561 and 1,619 ppm.
- The budget is not journaled, so a restart refills it.
- Three seeds of an intermediate version failed for causes outside the radios, and were not traced further. In two, `position_jump_ratio` was 1.3 and 1.5
  within 4 s of a boot. In one, both arms of a site gave back bad tasks at intervals of 300 s, and 11 tasks stayed queued.
- With `[cellular]` in every seed that can have it, 3 of 1,500 new fuzzer seeds violate P4; earlier versions had 19, 6 and 10 failures in 2,000. The last causes were timeouts that a pause of
  the owner had inflated, and probes that went only to a dead owner. Most of the others had a modem with 0.2 Mbit/s or 50% loss.

## After the review

| Finding | Change |
|---|---|
| With all brains stopped, an arm moved to the modem and spent 227 MB a day there | After 10 s of silence it waits on the first interface. After 30 s more, the modem gets two probes every 750 ms |
| Below half of its budget a backup got no probe, so a dead one stayed *ready* | It gets one for each 1,000 bytes of refill |
| Any `cellular_outage` restarted P4's clock | Only for an arm whose traffic took that path |
| A metered first interface, such as a hotspot, lost the rules against a collapse | Only a metered backup counts as cellular |

Afterwards none of 1,500 further seeds with `[cellular]` failed. On seed 41, Small gave 4 ppm with video, 30 at a horizon of 2,000 ms (not traced), and 593 at 500 ms.
