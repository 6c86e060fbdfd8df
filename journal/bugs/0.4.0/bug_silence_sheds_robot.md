# Link control shed a robot because its ledger was silent

**Found by** fuzzer seed 462 (P4: 2,175 ms).

**Symptom.** A robot booted for 14 s without a ledger. Its first owner was down, and it sent its second request 1.8 s after the first.

**Cause.** Each 250 ms without a reply raised the congestion level, up to the period of a shed robot, on a link without a queue.

**Fix.** Outages raise the level only to the minimum rate, unless the robot has an owner's limits and sends large requests.

**Test.** `LinkControllerTest.RepeatedSilencesShedNoRobotWithSmallRequests`.

**Cost.** Small requests that overload a link are shed only by their measured delay.
