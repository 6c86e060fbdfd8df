# `check-restart` approved a restart although the remaining members had no link

**Found by** an independent tester (a model), ledger. The case is `tests/cases/ledger/check_restart_ignores_follower_link.py`.

**Symptom.** Two followers reached only the leader. The command approved the leader's restart, and the site lost its quorum.

**Cause.** Followers exchange no messages before an election, so nothing knew about their link.

**Fix.** Each member sends an empty message to the others once a second, and `GET /v1/brain` lists in `connected_members` those whose data
has arrived within 3 s. The command requires a remaining member with a link in both directions to a quorum. The sender's own state
would not do: a proxy can accept data and discard it.

**Test.** `test_refuses_the_only_member_that_the_others_reach`.

**Cost.** A connection and one message a second between followers. The links of a brain before 0.4.0 are assumed to work.
