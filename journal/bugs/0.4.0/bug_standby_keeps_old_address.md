# A grant kept a brain's old address for good

**Found by** independent testers (models), control, access and field: `standby_keeps_old_address`, `readdressed_brain_keeps_stale_grant`
and `restarted_standby_keeps_old_address`.

**Symptom.** After the documented change of address, arms could not fail over to that brain, and in a pool of one or two they stayed local.

**Cause.** A grant holds the address at its issue, and is sent only for an epoch that the robot lacks. Placement never chose the same brain again.

**Fix.** From ledger version 4 a lease stores a fingerprint of its grant's address and key. A leader that computes another gives the same brain
a new epoch: at once for a standby, and for an owner when the robot has no usable brain. Every released SDK accepts that.

**Rejected.** Granting a reported brain again whenever it looks healthy would repeat at each sync during a partition. Comparing addresses at
each reload misses a change across an election, and the moved brain is often the leader. A fingerprint in each sync would not help released SDKs.

**Tests.** `LeaseTest.StandbyIsRenewedOnceAfterItsAddressHasChanged`, `LeaseTest.OnlyBrainIsGrantedAgainOnceAfterItsAddressHasChanged`, and the cases.

**Cost.** 5 bytes for each lease. Each standby is renewed once after the upgrade, and after a change of the leader's active secret.
