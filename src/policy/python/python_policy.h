#pragma once

#include <memory>
#include <optional>
#include <string>

#include "config/adapter_settings.h"
#include "fleetbrain/policy.h"
#include "policy/python/batch_stager.h"
#include "policy/python/reference_inputs.h"
#include "policy/python/worker_process.h"

namespace fleetbrain {

// A policy in a process that runs fleetbrain.policy. Any failure kills the process, so no late
// reply can be read, and the next warm_up starts a new one.
class PythonPolicy final : public Policy {
 public:
  // The command of `settings` runs in `working_directory`. config.policy.joints must not be empty.
  // The program's main function must call run_supervisor_if_requested.
  PythonPolicy(const PythonSettings& settings, const ClusterConfig& config,
               const std::filesystem::path& working_directory, BrainId brain_id,
               std::size_t worker_index, OutputHandler handle_output,
               IsolationSettings isolation = {}, std::size_t max_batch_bytes = SIZE_MAX);

  Result<> warm_up() override;
  Result<> compute_chunks(std::span<const PolicyInput> inputs,
                          std::span<PolicyChunk> chunks) override;
  void predict_batch(std::span<const SharedTensors> tensors, bool is_final) override {
    stager_.predict_batch(tensors, is_final);
  }
  void transfer_predicted_inputs() override { stager_.copy_predicted_inputs(); }
  void submit_batch(std::span<const PolicyInput> inputs) override;
  [[nodiscard]] std::span<const InputFault> get_input_faults() const override { return faults_; }
  Result<> check_health() override;
  void cancel_calls() override;
  [[nodiscard]] bool was_terminated() const override { return was_terminated_; }

 private:
  // A batch that has been sent to the process.
  struct Submission {
    BrainTime start_time;
    Duration timeout{};
    std::vector<std::size_t> input_indices;  // In the order of the message.
    Result<> result;
  };

  Submission send_batch(std::span<const PolicyInput> inputs, Duration timeout,
                        const std::optional<StagedBatch>& staged_batch = {});
  Result<> receive_chunks(const Submission& submission, std::span<const PolicyInput> inputs,
                          std::span<PolicyChunk> chunks);
  // Returns the fault of `input`, if it has raised. Leaves faults_ unchanged.
  Result<std::optional<InputFault>> run_reference(const PolicyInput& input, Duration timeout);
  // Passes a success through. After an Error it stops the process, and adds how that ended.
  Result<> finish_call(const Result<>& result, BrainTime start_time, Duration timeout);
  // Fills reply_ and reply_data_bytes_.
  Result<> receive_message(BrainTime deadline);
  // The reply to a warm-up. Fails if no robot could use the chunk for the policy's example.
  Result<> check_warm_up_reply();
  Result<> decode_reply(std::span<const PolicyInput> inputs,
                        std::span<const std::size_t> input_indices, std::span<PolicyChunk> chunks);

  PythonSettings settings_;
  WorkerCommand command_;
  OutputHandler handle_output_;
  std::vector<JointSpecification> joints_;
  Duration horizon_;
  std::string warm_up_request_;
  std::string request_;
  std::string reply_;
  std::size_t reply_data_bytes_ = 0;
  BatchStager stager_;
  std::optional<Submission> submission_;  // Between submit_batch and compute_chunks.
  std::vector<InputFault> faults_;
  ReferenceInputs references_;
  // The previous process failed on it. It is a reference again only if the next process passes it.
  std::optional<PolicyInput> failed_reference_;
  FileDescriptor cancel_event_;
  std::unique_ptr<WorkerProcess> process_;
  bool was_terminated_ = false;
};

}  // namespace fleetbrain
