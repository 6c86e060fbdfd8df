"""Runs a Python function as the policy of a brain's worker. See docs/policies.md."""

from fleetbrain.policy.values import Batch, Chunk, Joint, Observation, Plan, Task
from fleetbrain.policy.worker import PolicyFunction, serve_policy

__all__ = ["Batch", "Chunk", "Joint", "Observation", "Plan", "PolicyFunction", "Task",
           "serve_policy"]
