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
