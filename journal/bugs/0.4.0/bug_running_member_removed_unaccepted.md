# `set-members` removed a running member without its flag

**Found by** an independent tester (a model), ledger.

**Symptom.** With member 2 down, `set-members 0,2` was accepted.

**Cause.** The check compared the number of new members with the number of running ones. It also passed if no replica answered.

**Fix.** A list of fewer than 3 must contain every running member. Without any report the response is 503.

**Test.** `test_set_members_refuses_to_remove_a_running_member_of_two`, and the case.

**Cost.** None.
