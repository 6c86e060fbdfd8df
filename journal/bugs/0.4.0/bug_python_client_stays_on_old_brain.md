# The Python client stayed on a brain that lacks the request

**Found by** the author (a model), by reading.

**Symptom.** During an upgrade, `cancel_group` raised 404 on a brain of 0.2.0, and every later call went to that brain too.

**Cause.** Each 404 and 400 counted as final.

**Fix.** As in the command line, an unknown path, parameter or field is final only once every brain has reported it.

**Test.** `test_request_that_an_earlier_release_lacks_goes_to_another_brain`.

**Cost.** If every running brain lacks the request and another is down, the call fails only after `retry_timeout_s`.
