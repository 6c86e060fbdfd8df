# A resubmission with another number in its payload counted as a duplicate

**Found by** an independent tester (a model), clients. `340123450000000018` matched `3.4012345e17`, and `-1` matched `2^64 - 1`: the
response was 200 in place of 409.

**Cause.** nlohmann::json compares numbers of different types after converting one to a double or to the other signedness.

**Fix.** Numbers are compared as `long double`, which holds all three types exactly. `2` still equals `2.0`. Only the response depends
on the comparison, so replicas of different releases keep equal states.

**Tests.** `QueueTest.PayloadNumbersAreComparedExactly`, `tests/cases/api/different_payload_numbers_match.py`.

**Cost.** None known.
