#pragma once

#include <array>
#include <cstdlib>
#include <iostream>

#include "config/adapter_settings.h"
#include "policy/python/worker_process.h"
#include "support/common/check.h"

namespace fleetbrain {

// Runs openpi_stand_in.py, or the program that FLEETBRAIN_OPENPI_SERVER names, which lets the same
// tests check openpi's own server.
struct StandInServer {
  explicit StandInServer(const std::vector<std::string>& options = {}) {
    WorkerCommand command{{"/usr/bin/python3", "-B", "openpi_stand_in.py"},
                          FLEETBRAIN_SOURCE_DIRECTORY "/tests/policy/openpi"};
    if (const char* program = std::getenv("FLEETBRAIN_OPENPI_SERVER")) {
      command.arguments = {program};
    }
    command.arguments.insert(command.arguments.end(), options.begin(), options.end());
    process = std::make_unique<WorkerProcess>(/*cancel_descriptor=*/-1);
    CHECK(process->start_process(command, [](std::string_view text) { std::cerr << text; }));
    std::string port(5, '0');
    CHECK(process->receive_bytes(port, read_brain_clock() + 60s));
    const std::string host = "127.0.0.1:" + std::to_string(std::stoi(port));
    address = {"ws://" + host, host};
  }

  std::unique_ptr<WorkerProcess> process;
  OpenpiServer address;
};

// For the stand-in model, with two joints in the robot's order.
inline OpenpiSettings make_stand_in_settings(const std::vector<std::uint32_t>& image_shape) {
  return {.action_step = 125ms,
          .action_joints = {{0}, {1}},
          .inputs = {{.key = "state", .joints = {{0}, {1}}},
                     {"wrist", "images", {}, {"camera", ElementType::kUint8, image_shape}}},
          .joints = {{"a", JointType::kRevolute, -50, 50, 100, 1e4},
                     {"b", JointType::kRevolute, -50, 50, 100, 1e4}},
          .request_timeout = 60s};
}

}  // namespace fleetbrain
