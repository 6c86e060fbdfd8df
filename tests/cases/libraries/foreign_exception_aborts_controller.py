"""An exception of any type in capture_observation must skip the request, and appear in `refusal`.

SDK-13; include/fleetbrain/robot.h. A C++ arm's camera throws an exception class that does not
derive from std::exception, for 1 s. The control loop must continue, and return to cloud control.
Control input: std::runtime_error. The SDK's static libraries are taken from build/release, or from
the installation in CMAKE_PREFIX_PATH if that is set.
"""

import os
import subprocess
from pathlib import Path

from case_harness import IS_CONTROL, PROJECT, finish_case, require_condition
from cluster_harness import Cluster

ARM_SOURCE = r"""
#include <fleetbrain/robot.h>

#include <atomic>
#include <iostream>

struct CameraTimeout {
  const char* message;
};

int main(int, char** arguments) {
  using namespace fleetbrain;
  using enum JointType;
  const RobotOptions options{.joints = {{"base_x", kPrismatic, -5, 5, 1.5, 8}, {"base_y",
      kPrismatic, -5, 5, 1.5, 8},
                                        {"waist", kRevolute, -3, 3, 2.5, 15}, {"shoulder",
                                            kRevolute, -1.5, 2, 2.5, 15},
                                        {"elbow", kRevolute, -2.8, 0, 2.5, 15}, {"gripper",
                                            kGripper, 0, 0.1, 0.6, 12}}};
  std::atomic<bool> has_camera_failed = false;
  const auto capture_observation = [&](std::vector<Tensor>&) {
    if (has_camera_failed) {
      throw EXCEPTION_TYPE{"no frame within 100 ms"};
    }
  };
  const auto runtime = RobotRuntime::start_runtime(options, {arguments[1], arguments[2],
      capture_observation});
  const std::vector<double> positions = {0, 0, 0, 1, -2, 0.08}, velocities(6);
  TickTimer timer(options.tick_period);
  for (const std::string phase : {"before", "during", "after"}) {
    has_camera_failed = phase == "during";
    for (int tick = 0; tick < (has_camera_failed ? 200 : 800); ++tick, timer.wait_for_next_tick()) {
      (*runtime)->compute_command(read_robot_clock(), {positions, velocities});
    }
    const RobotStatus status = (*runtime)->get_status();
    std::cout << phase << (!status.refusal.empty() ? "=refusal"
                           : status.state == SessionState::kCloud ? "=cloud" : "=local")
              << std::endl;
  }
}
"""

cluster = Cluster(1)
library_directory = Path(os.environ.get("CMAKE_PREFIX_PATH", PROJECT.directory / "build/release"))
# Deeper copies in a build directory are installations, which can be of earlier code.
libraries = [
    min(library_directory.rglob(f"libfleetbrain_{name}.a"), key=lambda path: len(path.parts),
        default=None)
    for name in ("robot", "video", "protocol", "robot_proto", "motion", "common")
]
require_condition(all(libraries), f"{library_directory} lacks a static library of the SDK")
subprocess.run(
    [
        "g++",
        "-std=c++20",
        f"-DEXCEPTION_TYPE={'std::runtime_error' if IS_CONTROL else 'CameraTimeout'}",
        "-I",
        PROJECT.directory / "include",
        "-o",
        cluster.directory / "arm",
        "-x",
        "c++",
        "-",
        "-x",
        "none",
        "-Wl,--start-group",
        *libraries,
        "-Wl,--end-group",
        "-lprotobuf-lite",
        "-lsodium",
        "-lturbojpeg",
        "-lvpx",
        "-lz",
    ],
    input=ARM_SOURCE,
    text=True,
    check=True,
)
cluster.start_brains()
exit_status = cluster.start_process(
    "arm-0", cluster.directory / "arm", *cluster.enroll_robot(0)
).wait(30)
output = cluster.read_arm_output(0)
require_condition("before=cloud" in output, f"the arm did not reach cloud control: {output}")
finish_case(
    exit_status == 0 and "during=refusal" in output and "after=cloud" in output,
    f"the control process ended with status {exit_status}: {output}",
)
