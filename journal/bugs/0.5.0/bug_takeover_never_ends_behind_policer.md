# A takeover never ended behind a policer

- **Found by:** fuzzer seeds 23345 (116 s, to the end of the run) and 26149 (8.4 s).
- **Cause:** a taken-over arm sends a frame with each sync. Link control does not see those frames, so a policer dropped every sync, and the arm never learned of its release (P4).
- **Fix:** after 500 ms without a reply, syncs carry no observation until one is answered.
- **Not fixed:** the operator gets few or no frames on such a path, because their size does not adapt.
- **Test:** `takeover_behind_a_policer.toml`. Without the fix, 2 of its seeds 1-6 fail.
