# Trial tokens, renewed requests and the warm-up check

A review of commits f1b1c8c9 to 181bb302, by reading, and on three real brains with a Python policy, once each on a busy host. It found no fault.

## Runs

One of 12 moving arms sends a bad input, and its owner then meets a second fault. The horizon is 800 ms.

| Input | Second fault | Batches with that input | Stops of the other arms, longest |
|---|---|---|---|
| Takes 1 s | None | 3 | None |
| | Killed after 0.4 s | 3 | None |
| | Killed after 1.3 s | 3 | 3, 240 ms |
| | Paused for 1.5 s after 1.3 s | 3 | 4, 290 ms |
| Ends the worker | Killed after 0.3 s | 2 | None |
| | Paused for 1.5 s after 0.2 s | 2 | None |

With batches of 1 s and a horizon of 3.2 s, 7 arms never stopped in 53 s, through a pause of 0.3 s and the loss of a brain. The restart of that brain was cut off by the
case runner's timeout. No partition and no brain of 0.4.0 was run.

## Reading

| Change | Verdict |
|---|---|
| The token shares its bits with the remaining time | A brain of 0.4.0 reads a token as at most 51 ms of quarantine, and ignores that without a duration. In the other direction, a remainder below 51 ms reads as a token, which at worst repeats a trial |
| `KeepsTrialCountsAndRoundsTimesUp` checks 330 ms in place of 33 | Looser: 33 ms keeps only its lower bound, because it is now rounded up to 51 ms |
| Two tests give their robot coverage before its request | They keep their assertions. A robot without coverage now waits for a token, which `TrialWaitsUntilTheRobotHasReturnedItsToken` checks |
| `packet_limit_starves_active_arm` searches for its load | The same precondition and verdict |
| The warm-up fails on a chunk far outside the limits | It can stop a policy that ran on 0.4.0 and answers its example with a dummy. The changelog has the step |
| Brains with the same time for one robot count as equal | Brains that differ only in their time for each further robot get equal shares until they run full batches. That is at a low load |
| Four expected failures are removed | Stricter |
