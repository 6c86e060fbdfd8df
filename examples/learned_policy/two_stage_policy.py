#!/usr/bin/python3
"""The model of learned_policy.py in two stages: two_stage_policy.py WEIGHTS_FILE

The pose network stands for a large perception model, and runs only when a cache is refreshed.
"""

import sys
from pathlib import Path

import numpy as np

from arm_model import ArmModel, make_pose_features
from fleetbrain.policy import Batch, Chunk, serve_policy
from learned_policy import EXAMPLE_TENSORS, plan_chunks


def main() -> None:
    model = ArmModel.load_weights(Path(sys.argv[1]))

    def refresh_caches(batch: Batch) -> None:
        targets = batch.stack_tensor("scene")[:, :6].reshape(-1, 3)
        poses = model.pose.compute_outputs(make_pose_features(targets)).reshape(len(batch), 2, -1)
        for entry, item_and_bin_poses in zip(batch, poses):
            entry.cache["poses"] = item_and_bin_poses.copy()

    def compute_chunks(batch: Batch) -> list[Chunk]:
        is_holding = batch.stack_tensor("scene")[:, 6] != 0
        poses = np.array([entry.cache["poses"] for entry in batch])
        return plan_chunks(model, batch, np.where(is_holding[:, None], poses[:, 1], poses[:, 0]))

    serve_policy(compute_chunks, EXAMPLE_TENSORS, refresh_caches=refresh_caches)


if __name__ == "__main__":
    main()
