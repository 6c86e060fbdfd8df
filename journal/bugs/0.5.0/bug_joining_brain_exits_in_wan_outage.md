# A brain that started during a WAN outage never joined

`limits/edge_cloud`, cut to 300 arms and run with real processes, ended with `brain=12 ended unexpectedly with exit status 1`.
The autoscaler had started that brain in a cloud region whose WAN was down for 30 s. The brain gave up after its join timeout of 10 s (18 s with six silent hosts).
Only Kubernetes would have restarted it. No promise was violated, but the region stayed one brain short.

| Option | Result |
|---|---|
| Document that the brain needs a supervisor | The default stays wrong, and the packages have no unit for a joining brain |
| A longer timeout | Any outage can be longer |
| Retry until a host answers or refuses | Chosen. A joined brain already polls silent hosts without a timeout |

The delay between rounds doubles from 250 ms to 2 s. A mistyped `--join` now waits too, so each new error is logged once, as `join_unanswered`.
SIGTERM and SIGINT get a handler for the wait, because process 1 of a container ignores them otherwise.

`test_brain_that_starts_while_no_host_answers_joins_later` fails without the change.
