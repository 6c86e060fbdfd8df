# Review of the rewritten manual

A model that did not write the pages reviewed them at b1304127. No person has.

**Read:** 45 pages and the guarantees, each beside its version before the rewrite. **Not read:** the pages of figures, and the former
pages on the audit, CI and planted bugs. The guides were compared, but their examples were not run in this review.

**Compared by a script:** each identifier of an old page with the new manual, and each identifier of the new manual with the source. The scenario
defaults were compared with the `scenario.toml` of a run, and the report's keys with their page; those agree. Constants of the API, consensus, retries and
logs were sampled from the source. The checker's rules were compared with the old page, not with the checker.

## Procedures

Each brain had its own address and copy of the files, in a network namespace, with HTTPS. Two toy arms ran beside them.
Signals replaced systemd, and `tar` replaced `ssh`. Each procedure ran once, and a task was picked after each group.

| Group | Steps that ran |
|---|---|
| Brains | Add, `ledger replace`, remove, drain and resume, a new IP address, four rolling restarts |
| Sites | Add, bootstrap, remove |
| Access | Create and revoke a token, replace the admin token, renew the certificate, disable and enroll a robot, rotate the secret |
| Recovery | Backup, `verify`, restore with the checklist, `declare-lost`, `force-recover`, `choose`, `reinstate` |
| Retention | An archive of three tasks with the clocks 100 days ahead, resubmissions, the restore of an older backup |
| Upgrade | SDK 0.5.0 and its command line on brains of 0.4.0, and then a rolling upgrade |

**Not run:** a change of a DNS record, the dashboard, and the runbook's remedies.

## Wrong statements

| Page | Said | Is |
|---|---|---|
| operations | `--accept-outage` overrides every refusal of `check-restart` | It never overrides a lost quorum of three or more replicas |
| ledger_operations | After a reinstatement, the other replicas yield | They wait for `ledger choose` if they have other entries |
| access | A leaked secret ends with `secret retire` | It ends with the restarts after that |
| storage | A hung sync is unhealthy after 3 s | After 1.5 s |
| monitoring | A list of all log events | It lacked `joined`, `model_loading` and the warning `id_conflict` |
| upgrades | Nothing about a new robot with an old brain | SDK 0.5.0 works with brains of 0.4.0, and leaves one before 0.3.0 |
| The old protocol page | A robot needs a brain of its release; 131,072 source addresses | As above; 262,144 |
| picks | A gripper may open in every state | It delays an item's release while the arm is off its plan |

## Promises

The rewrite had widened two assumptions, and both are restored. The disk assumption had lost its scope: P3, P5's tasks, and P2 across reboots.
The assumption about an old journal had lost its exception for a gap that another robot's pick reveals.
The bound "at most" on the cost of a lost robot disk is back too.

## Terms

*Sync*, *recovery*, *journal*, *suspended*, *start delay* and *zone* each had two meanings. The glossary now separates the first two and the start delay.
Pages say *decision record* for a file of this directory, *exception* for P4, and *zone label* for a task's label.
The product's messages still call a store that is set aside *quarantined*, and a site that awaits resume a *hold*.

## A product bug

1. Force a recovery on brain 0, start brains 1 and 2, and choose the new history.
2. Stop all, reinstate the old stores on 1 and 2, declare 0 lost, and resume.
3. Start brain 0, which waits for `ledger choose`.

The site serves, but `ledger status` showed no leader, and the generation and members of the waiting history. `brain check-restart 1` succeeded,
although brain 1 was one of two members. `force-recover` was not refused, and timed out without displacing the quorum. No task was lost.
`ReplicaQueryResult::find_newest_report` ranked the reports by term, and a reinstated history has the lower terms.

Since d200e071 a healthy leader ranks first. The same steps then gave the right status, and both commands were refused.
