"""Runs a Python function as the policy of a brain's worker. See docs/guides/policies.md."""

from fleetbrain.policy.values import (
    ActionKind, Batch, Cache, Chunk, Joint, Observation, Output, PickState, Plan, Purpose, Task)
from fleetbrain.policy.worker import PolicyFunction, serve_policy

__all__ = ["ActionKind", "Batch", "Cache", "Chunk", "Joint", "Observation", "Output", "PickState",
           "Plan", "PolicyFunction", "Purpose", "Task", "serve_policy"]
