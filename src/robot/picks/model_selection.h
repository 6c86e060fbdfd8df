#pragma once

#include <string>

#include "proto/robot_ledger.pb.h"

namespace fleetbrain {

// The model version that a robot's requests name. The ledger fixes it for each attempt, and it
// changes within one only after the version has failed.
class ModelSelection {
 public:
  // Call it for each boot or sync reply that finds the robot without an attempt.
  void adopt_version(const auto& reply) { version_ = ledger_version_ = reply.model_version(); }
  // For a reply that confirms the open attempt. The ledger can learn of a failure after the robot.
  void confirm_version(const proto::SyncReply& reply) {
    if (reply.model_version() != ledger_version_) {
      adopt_version(reply);
    }
  }
  void handle_chunk(const proto::Chunk& chunk) {
    if (chunk.is_version_aborted()) {
      version_ = chunk.model_version();
    }
  }
  [[nodiscard]] const std::string& get_version() const { return version_; }

 private:
  std::string version_;
  std::string ledger_version_;
};

}  // namespace fleetbrain
