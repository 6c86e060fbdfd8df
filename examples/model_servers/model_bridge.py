"""What the bridges to model servers share: their options, and the conversion of a batch."""

import argparse
import os
from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fleetbrain.policy import ActionKind, Batch, Chunk, Observation, Task, serve_policy

# Returns the actions of a batch, of shape (batch_size, row_count, column_count), in SI units.
ActionFunction = Callable[[Batch], NDArray[Any]]


def create_parser(description: str | None) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--servers", nargs="+", required=True, help="one URL for each worker")
    parser.add_argument("--rate-hz", type=float, required=True, help="rows of actions a second")
    parser.add_argument("--camera", nargs=3, action="append", required=True,
                        metavar=("NAME", "HEIGHT", "WIDTH"),
                        help="an RGB tensor that robots send, under the server's name for it")
    parser.add_argument("--prompt", default="pick up the item",
                        help="unless the task's payload has one")
    return parser


def select_server(arguments: argparse.Namespace) -> str:
    worker_index = int(os.environ.get("FLEETBRAIN_WORKER_INDEX", 0))
    if worker_index >= len(arguments.servers):
        raise ValueError(f"--servers has {len(arguments.servers)} URLs, and none for "
                         f"worker {worker_index}")
    return str(arguments.servers[worker_index])


def get_prompt(entry: Observation, default_prompt: str) -> str:
    payload = entry.task.parse_payload() if entry.task else None
    return str(isinstance(payload, dict) and payload.get("prompt") or default_prompt)


def stack_positions(batch: Batch, joint_names: list[str]) -> NDArray[np.float32]:
    all_names = [joint.name for joint in batch[0].joints]
    indices = [all_names.index(name) for name in joint_names]
    return np.stack([entry.joint_positions[indices] for entry in batch])


def serve_actions(arguments: argparse.Namespace, joint_names: list[str],
                  request_actions: ActionFunction) -> None:
    """The actions are the positions of `joint_names`. Arms without a task cost no call."""
    columns: dict[str, ActionKind] = {name: "position" for name in joint_names}

    def compute_chunks(batch: Batch) -> list[Chunk]:
        working = Batch(entry for entry in batch if entry.task)
        actions = request_actions(working) if working else np.empty(0)
        if len(actions) != len(working):
            raise ValueError(f"the server returned {len(actions)} plans for {len(working)} robots")
        plans = iter(actions)
        return [Chunk.from_actions(next(plans), arguments.rate_hz, columns) if entry.task
                else Chunk.hold_position() for entry in batch]

    serve_policy(compute_chunks,
                 example_tensors={name: np.zeros((int(height), int(width), 3), np.uint8)
                                  for name, height, width in arguments.camera},
                 example_task=Task("example", "", has_permit=False))
