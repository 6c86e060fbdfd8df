# Review: machines that stall, and draining a joined brain

A model that did not write them read 03ec373a, 201a7906 and ad04fb45, and ran real processes on one host. It found no fault. No limit or checker excuse was changed.

## Stalls

Three brains served 15 moving arms. No step caused fallback.

| Step | Result |
|---|---|
| The leader is stopped for 120 of every 320 ms | Its leadership and its five arms moved within 4 s |
| A sound brain is killed meanwhile, and restarted | The stalling brain took one or two arms, and lost them again |
| Another brain is stopped four times for 100 ms | It was marked too, which moved 12 arms |
| The only unmarked brain is killed | The others took its arms |

| Finding | Outcome |
|---|---|
| Seven arms kept the stalling brain as their standby | Fixed in 201a7906 |
| A brain in a lossy zone kept an old mark | Fixed in 201a7906 |
| One incident of 2.4 s marks a healthy brain for over 15 s | Accepted |
| By reading: a core thread that is busy for over 20 ms counts as a stall of the machine | Accepted |

## The guide to zones

Six listed brains and a joined one were started from `docs/zones.md` and the page that it links, without robots. Every step worked. So did `brain drain` and `brain resume` of the
joined brain, also repeated, and after a leader was killed.

- Before any brain has run a batch, `status` shows a placeholder of 1,000 Hz for each worker as `CAPACITY_HZ`.
- The guide does not say that ids follow the order of `--hosts`, or how to see robots overflow.
- A drain of a paused or killed joined brain retries, and then ends with a message that starts with the missing `[[brains]]` table. The paused brain was ready afterwards.
