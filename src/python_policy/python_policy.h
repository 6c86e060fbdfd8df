#pragma once

#include <memory>
#include <string>

#include "config/adapter_settings.h"
#include "fleetbrain/policy.h"
#include "python_policy/worker_process.h"

namespace fleetbrain {

// A policy in a process that runs fleetbrain.policy. Any failure kills the process, so no late
// reply can be read, and the next warm_up starts a new one.
class PythonPolicy final : public Policy {
 public:
  // The command of `settings` runs in `working_directory`. config.policy.joints must not be empty.
  PythonPolicy(const PythonSettings& settings, const ClusterConfig& config,
               const std::filesystem::path& working_directory, BrainId brain_id,
               std::size_t worker_index);

  Result<> warm_up() override;
  Result<> compute_chunks(std::span<const PolicyInput> inputs,
                          std::span<Trajectory> chunks) override;
  void cancel_calls() override;

 private:
  Result<> call_worker(std::string_view request, Duration timeout, std::span<Trajectory> chunks);
  Result<> exchange_messages(std::string_view request, BrainTime deadline,
                             std::span<Trajectory> chunks);

  PythonSettings settings_;
  WorkerCommand command_;
  std::size_t joint_count_;
  std::string warm_up_request_;
  std::string request_;
  std::string reply_;
  FileDescriptor cancel_event_;
  std::unique_ptr<WorkerProcess> process_;
};

}  // namespace fleetbrain
