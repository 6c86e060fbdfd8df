# Over 0.1% of the chunks were late on a lossy link

**Found by** `scenarios/extra/bad_wifi.toml`: 0.104-0.115% on seeds 1-5.

**Cause.** Copies halve the mean jitter, but not the tail of a packet whose copy is lost.

**Fix.** Above a loss rate of 2.5%, the margin is nine mean jitters, not eight. Commit 1cf4112 used nine on every link, which would age the plans of
fleets without loss.

**Test.** The scenario. **Cost.** On such links, a chunk can start one mean jitter later.
