# A replayed boot request ended a takeover after a restore

- **Symptom:** fuzzer seed 20068178 (P6). The policy steered an arm that an operator had taken over, 2 s after the second of two restores from one backup.
- **Cause:** a restored ledger believed a robot's statement of its takeover only in the robot's first boot of the generation. A replayed request from before
  the takeover expected the backup's boot count too, and became that first boot.
- **Fix:** the statement counts until the robot has reported in the generation. Only a robot that has accepted a boot of that generation can report.
- **Cost:** an arm that restarts between its boot and its report, without having learned of a release, is taken over again. It stands still until the next release.
- **Not built:** the statement could name the takeover's generation. An old copy of a journal would then restart a takeover that ended long ago.
- **Test:** `TakeoverTest.RobotKeepsItsTakeoverIfAReplayedBootReachesTheRestoredLedgerFirst`.
