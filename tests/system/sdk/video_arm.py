"""An arm that sends the frames of video_policy.py: video_arm.py CREDENTIALS JOURNAL ROBOT_ID

Prints the encoding of the newest request whenever a chunk arrives.
"""

import sys
import time

import numpy as np

from fleetbrain.robot import ActivityMode, ImageEncoding, RobotRuntime, TickOutput, VideoOptions
from toy_arm import JOINTS, ToyArm
from video_policy import render_images

BUDGET_BYTES = 6000
CAMERA_RATE_HZ = 20
VIDEO_OPTIONS = VideoOptions(["wrist", "overhead"])


class VideoArm(ToyArm):
    def __init__(self, runtime: RobotRuntime, robot_id: int = 0) -> None:
        self.robot_id = robot_id
        self.frame_index = 0
        self.request_count = 0
        self.requests: list[tuple[ImageEncoding, int]] = []  # With their bytes.
        runtime.set_activity_mode(ActivityMode.FORCE_ACTIVE)
        super().__init__(runtime)

    def publish_observation(self) -> None:
        if (frame_index := int(time.monotonic() * CAMERA_RATE_HZ)) != self.frame_index:
            self.frame_index = frame_index
            self.runtime.set_observation({**render_images(self.robot_id, frame_index),
                                          "frame": np.array([self.robot_id, frame_index])})

    def run_tick(self) -> TickOutput:
        status = self.runtime.get_status()
        if status.counters.request_count != self.request_count:
            self.request_count = status.counters.request_count
            self.requests.append((status.image_encoding, status.observation_bytes))
        return super().run_tick()


def main() -> None:
    with RobotRuntime(JOINTS, sys.argv[1], sys.argv[2], observation_bytes=BUDGET_BYTES,
                      video=VIDEO_OPTIONS) as runtime:
        arm = VideoArm(runtime, int(sys.argv[3]))
        chunk_count = 0
        while True:
            arm.run_tick()
            if (status := runtime.get_status()).counters.accepted_chunk_count != chunk_count:
                chunk_count = status.counters.accepted_chunk_count
                print(status.image_encoding.name, flush=True)


if __name__ == "__main__":
    main()
