# The ledger waits although a majority runs

With three replicas, a restart while another is down stops the site. After a power cut, the site waits for every member.
No rule can avoid that while a disk may be old. Take two runs of the members A, B and C:

1. A and C commit a pick while B is cut off. C goes down, and A restarts with its disk from before the pick.
2. B is cut off for as long, and no pick happens. C goes down, and A restarts with its intact disk.

A and B have the same disks, memory and messages in both, so they decide alike. If they continue in run 2, they lose a
confirmed pick in run 1, which has only one bad disk. A marker of an orderly stop does not help, because an old disk has it too.

Only knowledge from outside separates the runs, and `ledger declare-lost` supplies it. Five replicas tolerate a restart while
another is down. See [the recovery rule](../decisions/ledger/recovery_rule.md).

A stale `replicas` list can also block a full restart. This argument does not cover that, and no fix was attempted.
