# An input can fail more batches than P8 allows

**Open.** [Three rules](../decisions/brain/results_across_owners.md) have nearly halved the rate, and that record lists what remains. Before them, [two further rules](../decisions/brain/input_states.md#p8) were tried for release 0.5.0, and not kept. 17 of the seeds 830000001-830015000 showed it, against 33 of 30,000 on release 0.3.0: the rate is unchanged. The longer first
quarantine ([journal](../bugs/0.4.0/bug_quarantine_ends_before_restart.md)) then removed one of the six that were replayed.

- **Cause:** the robot moves before any reply has told it of the failure. In seed 1802 its downlink is down for 2 s, while its input hangs twice
  on a brain that is then paused. Its next two owners each run the input, 39 ms apart. Seeds 830001972 and 830003638 have two owners within 50 ms too.
- **Why no brain can fix it:** the next owner gets the same request, with the same state, as from a healthy robot whose owner has died, and P4 requires
  it to run that. Only the robot knows every process that has its input.
- **Real attempt:** commit 1cf4112 lets the robot collect each result, and name the one process that may run a trial. It changes the protocol on both
  sides, delayed the recovery of healthy robots, and still left 3 violations in 100,000 seeds. It was not ported.
- Seed 1856 passes since trials need a reference of their kind. No change was aimed at its cause, so that counts as open.

## A bystander's fallback

Seed 830021400's scenario exceeds the bystander's limit on 8 of 40 seeds on release 0.3.0, and on 5 now. In the two traced runs, the bystander has
a round trip of 150 ms, 5% loss and a horizon of 500 ms, and most failed batches cost a worker 54 ms. The link causes the fallback, not the input: on 20 seeds its mean is 9.0% with
the bad input and 9.9% without, where the checker allows 2% for the background.
Seed 9571859 is of an earlier commit, and was not traced.
