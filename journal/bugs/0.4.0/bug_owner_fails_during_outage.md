# An owner that failed during an outage prolonged the fallback after it

**Found by** `scenarios/extra/overlapping_faults.toml`, which had 29-50 ppm of avoidable fallback on seeds 1-5, against a limit of 25.

**Cause.** In an outage a robot probes every 125-375 ms, because its requests show the outage's end. They do not if the owner has failed meanwhile.

**Fix,** from commit 1cf4112. From the second second on, a robot with spare airtime probes its standby three times as often.

**Test.** `FailoverDetectorTest.ALongOutageProbesTheStandbyMoreOftenOnlyWithSpareAirtime`, and the scenario.

**Cost.** Twice as many probes meet an access point when it returns.
