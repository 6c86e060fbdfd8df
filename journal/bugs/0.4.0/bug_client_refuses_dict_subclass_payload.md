# The Python client refused a payload with a Counter or a defaultdict

**Found by** an independent tester (a model), libraries. `submit_task` raised `TypeError` for payloads that `json.dumps` encodes.

**Cause.** `dataclasses.asdict` rebuilds each nested dictionary by calling its type with pairs.

**Fix.** `vars(task)`, which copies nothing. It has no cost.

**Tests.** `test_payload_may_hold_a_dataclass_or_a_subclass_of_dict`, `tests/cases/libraries/client_refuses_dict_subclass_payload.py`.
