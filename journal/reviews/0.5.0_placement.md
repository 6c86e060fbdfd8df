# Review of zones, joining and autoscaling (model-reviewed)

**Read:** the placement rules, `BrainDirectory`, `SiteSelector`, `ScalingAdvisor`, the join and its peer query, and the choice of a grant's address, up to 7937a881.
Not read: `zone_balancer`, `zone_view`, the configuration parser and the robot's seed selection.

**Changed tests.** No released test or check is weaker. Two released tests have other constructor arguments. Commit 7937a881 changed two
expectations of the new `scaling_advisor_test` together with the rule that they describe.

**Tried,** with real processes on one busy host: three listed brains and four joined ones in two zones, each with a Python worker, and 60 camera arms.

| Action | Result |
|---|---|
| A listed id, a zone name with a quote or of 5,000 bytes, 0 or 100,000 workers, `--data-directory`, port 0 | Each ends the start with an error that names it |
| A joined brain is killed, paused for 12 s, or gets SIGTERM; a listed one is killed | Its arms move. The paused one is forgotten, and takes arms again 3 s after it resumes. The drained one exits with 0 |
| A second brain with a running brain's `--id` | It gets no arms, and takes over the id after the first is killed |
| The status is read each second while arms' leases outlive their killed brains | No brain fails |

At the lowest priority on a saturated host the arms had 27% of fallback. A second run at normal priority had none. No checker read either history.

**Findings,** none of them a wrong answer, and both now stated in `docs/zones.md`:

1. A brain whose `--id` is in use logs only `started`, and idles.
2. From the code, not run: a joined brain stores no key generations. If it restarts with a fixed `--id`, it serves a revoked robot that still holds a grant for that id, until a leader answers.
