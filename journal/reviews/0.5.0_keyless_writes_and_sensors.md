# Review of keyless writes, takeovers through resets, repeated readings and CSV footers

Model-reviewed: commits cc109672 to 9843340c. The review read their product, checker and simulator changes, and the changed lines of existing tests.
It did not run a reinstatement, a member change or a group cancellation.

## On three real brains

| Run | Result |
|---|---|
| A keyless pause and resumption, and then a copy of the pause after a SIGKILL of the leader, and after a cold start | 409 both times |
| The same pause with the body `{}` instead of none | Accepted as another write |
| A keyless drain, resumption and drain; and the drain again after a restart of that brain | 409; then 200, because the record is in memory |
| A takeover, and then a restore of an earlier backup with a reboot of the arm, and a SIGKILL of the leader with another | It stayed taken over |
| A release while the arm is off; a release and then a reboot | It returned to its policy |
| A Python arm with a counter among its tensors that rises for 5 s from the start and then rests, as a conveyor's encoder does | **The arm stopped for good in its first pick.** That is documented and has an upgrade step, but the refusal gave only the tensor's age |
| Four files with a last row such as `Page 1` or `return-1` | Refused, with `--all-rows` as the remedy |
| `Page 1` and `Page 2` after each page of `Order N`, or two such rows at the end | **Both became tasks** |

## Tests and checks

| Change | Verdict |
|---|---|
| Two expected failures of `consumer_rereads_events_690.toml` are removed | Stricter |
| The audit, a case and the simulated operator add a `reason` or a key generation to repeated writes | As strict; an equal write is now refused by design |
| The known-issue test of a tensor that never ages covers only one that is frozen from its start | Follows the fix |
| The fuzzer combines takeovers with resets, with two new excuses | They apply only to that combination, which never ran before. `may_have_lost_takeover` needs only the possibility of a journal failure |
| A replaced operator's step may get any status in a scenario with a reset | **Wider than needed:** the reset can be of another site, or later |

The author was told of each.

## After 42650724

That commit replaces the keyless rule, limits the ageing to floats with noise, narrows the operator's step, and lists the CSV case as a known issue.
On a second run the arm with the counter completed its pick, the takeovers held as before, and every repeated keyless action was accepted, as the manual now says.
The new refusal of a request whose client has closed its connection was not run.
