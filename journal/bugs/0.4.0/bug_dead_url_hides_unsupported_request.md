# A stopped brain turned a definite refusal into `UnavailableError`

- **Found by:** independent tester (a model), clients, from reading the code.
- **Symptom:** the Python client raised `UnavailableError` for a request that every running brain refused as unsupported (400 or 404).
- **Cause:** it waited for the refusal of every URL, and at its deadline reported the failed connection.
- **Fix:** at the deadline it raises the refusal, as the command line does, unless an attempt has had an unknown outcome.
- **Rejected:** raising at once. The stopped brain can be the only upgraded one, in a restart.
- **Test:** `test_unsupported_request_is_definite_beside_a_stopped_brain`.
- **Cost:** the refusal still takes `retry_timeout_s`.
