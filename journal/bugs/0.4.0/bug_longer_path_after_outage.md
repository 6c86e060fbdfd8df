# Camera arms sent no request for 8 s if a link returned with a longer round trip

**Found by** an independent tester (a model), control.

**Cause.** After an outage, large requests waited for a probe within 80 ms of the old minimum, which only replies to requests could renew.

**Fix.** A queue drains while its senders wait. Round trips that stay within a quarter of each other for 250 ms are therefore the path's, and
become the minimum. The case's arms return in 0.6-0.9 s.

**Rejected.** Ending every stall after a fixed time would release a whole cell into a queue that is still draining.

**Tests.** `LinkRecoveryTest.SteadyProbesOnALongerPathEndAStall`, `tests/cases/control/longer_path_after_outage.py`.

**Cost.** None seen: 65 runs of the 13 Wi-Fi and camera scenarios miss the same limits by the same amounts as before. A round trip of half the
horizon or more still stalls for 8 s.
