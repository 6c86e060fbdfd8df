# A robot whose first owner was removed never gets another

Fuzzer seed 9005030: an arm stayed in its fallback for 170 s, until the run ended, and synced five times a second.

## Cause

Its boot's lease named an ephemeral brain that can have no grant once it is removed, so the robot received only the standby's.
Placement replaces a failed owner only together with its standby, because a robot fails over by itself. A robot without an owner does not.

## Fix

A sync from a robot that lacks its owner's grant, and cannot be given it, is placed like a boot. The robot could instead have adopted the standby,
but the ledger's rule also covers released SDKs.

`LeaseTest.RobotWhoseOwnerWasRemovedBeforeItsGrantArrivedGetsANewOne` is the test. Before the fix, 2 of 8 other values of `seed` took over 14 s; now none violates P4.
