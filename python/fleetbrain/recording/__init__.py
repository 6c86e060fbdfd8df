"""Reads a robot's recordings, and replays a policy on them. See docs/guides/recording.md."""

from fleetbrain.recording.mcap import RecordingError
from fleetbrain.recording.messages import Message, read_messages, read_metadata
from fleetbrain.recording.replay import Comparison, Exchange, read_exchanges, replay_policy

__all__ = ["Comparison", "Exchange", "Message", "RecordingError", "read_exchanges", "read_messages",
           "read_metadata", "replay_policy"]
