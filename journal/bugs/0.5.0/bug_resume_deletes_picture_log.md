# `fleetsim run --resume` reported P7 for correct video

- **Symptom:** the first run with video and real power cuts had 87,319 violations of P7, "sent a chunk without decoding its frame", all for chunks from before a cut.
- **Cause:** each start emptied the brains' logs of pictures and of worker failures, a resumed one too.
- **Fix:** only a new run clears the log directory, which it already did.
- **Left:** those logs are not synced. If the cut drops writes under `--output`, the last pictures are missing, and P7 is reported. The run errs towards a violation.
- **Test:** `test_several_machines_record_an_external_kill_and_merge[video]`.
