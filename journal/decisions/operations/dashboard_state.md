# What the dashboard knows after a leader change

A site's leader kept every fact about arms and brains in memory. After a leader change, a dead brain vanished, and an
offline arm lost its access point and got a new offline time. An online arm repeats its state each second, so only silent
arms and brains need another source.

| Option | Result |
|---|---|
| Remember in the browser | Not built: a page that is opened during the outage would still be wrong |
| Replicate each change of mode | Not built: overload changes modes, so the writes would peak when the ledger can least afford them |
| Replicate each arm's access point | Not built: it adds a write to each boot and each roam, to cover only a leader that fails within 4 s of the outage |
| Replicate when an arm goes offline and when it returns | Chosen. A healthy fleet writes nothing, and a site's outage at most 200 operations a second. The remaining case reads "unknown" |

A dead brain needs no record: the configuration says which brains report to the site.

The fallback chart showed 0% during an outage and 93% after it, because an arm's counters arrived at its return and went
into one sample. Those ticks are now omitted, and a second line shows the share of arms that are local or offline.
Spreading them over past samples would still have shown 0% during the outage.

Picks per hour come from the quarter-hour snapshots that time zones need, so they cost no write and survive a leader change.

The page links to other brains and does not fail over by itself. That would need cross-origin requests, and a browser
refuses those to a host whose self-signed certificate the user has not accepted.

## The thresholds of 0.5.0

| Question | Where | Answer |
|---|---|---|
| Which arms are the slowest? | Slowest arms | The ten with the highest p99 latency in their last minute, each with its main cause |
| Why was this arm slow? | Open the arm | Each part of its chunks, beside that of its pool's median arm. It is slow if its p99 is a quarter above that arm's, and the part with the largest excess is the cause |
| How busy are the accelerators? | Accelerators, Brains | The share of the workers' time that goes to robots' batches. It rises faster than the load, because batches stay small while there is room |
| Is the pool too large or too small? | Pool size, Demand and capacity | For each pool, the brains that today's tightest 10 s needed to stay within 80% load and lose the largest. Any of the others can go. They include the demand of other sites on the same brains. A brain with a replica must stay or be replaced |
| What happened to this pick? | Open the task | Its trace |

| Colour | Problems |
|---|---|
| Red | No leader; no arm under cloud control, unless all are disabled and no task waits; no arm at work for 10 s while tasks wait; 10% of the online arms' ticks in fallback over 10 s; a restored site on hold; a lost brain; a policy that is too slow; an access point whose arms are all offline, or that gives some no airtime; a quarantined or suspended arm, or one that needs help; an alarm, for 24 hours |
| Amber | 2% of the ticks in fallback; a replica that is not ready; a brain that is overloaded, draining or not ready; an arm that is paused, local, offline, or enrolled and never online; a congested access point; a task that is in doubt, has failed today, or that no arm can take |
| Grey | The state is unknown: the data is old, or the leader is new |

If the serving brain is silent for 2 s, the page says so and links to the other brains at their `api_address`. A read token
is passed on. With any other, sign in again, because an address can stay in the browser's history. The page that you leave signs out, as does one that you
return to with the Back button.

After a leader change, a lost brain stays listed, and an offline arm keeps its access point, its offline
time and its last changes of mode. What the new leader cannot know reads "unknown". The line charts cover up to 10 minutes, and
that of the pool size a day. They restart then; use Grafana for a lasting record.
