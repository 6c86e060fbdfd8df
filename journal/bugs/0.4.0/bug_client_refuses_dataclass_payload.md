# The Python client refused a dataclass in a payload

**Found by** an independent tester (a model), clients.

[Replacing `dataclasses.asdict`](bug_client_refuses_dict_subclass_payload.md) had also removed its conversion of nested dataclasses; no release has this bug.

**Fix.** The JSON encoder converts them. It has no cost.

**Tests.** `test_payload_may_hold_a_dataclass_or_a_subclass_of_dict`, `tests/cases/api/client_refuses_dataclass_payload.py`.
