#pragma once

#include <deque>
#include <memory>
#include <string>

#include "policy/openpi/openpi_codec.h"
#include "policy/openpi/server_process.h"

namespace fleetbrain {

// The policy of one openpi websocket server. Any failure closes its connections.
class OpenpiPolicy final : public Policy {
 public:
  // Without a `process`, someone else runs the server.
  OpenpiPolicy(OpenpiSettings settings, OpenpiServer server, std::size_t joint_count,
               std::unique_ptr<ServerProcess> process = nullptr);

  Result<> warm_up() override;
  // A robot without a task gets a chunk that holds its position, because a model always acts on
  // its prompt. The server is still called, so that its measured cost and health stay valid.
  Result<> compute_chunks(std::span<const PolicyInput> inputs,
                          std::span<PolicyChunk> chunks) override;
  [[nodiscard]] std::span<const InputFault> get_input_faults() const override { return faults_; }
  Result<> check_health() override { return finish_call(connections_[0].refresh_connection()); }
  void cancel_calls() override;

 private:
  // Fails if the server answers neither the blank input nor reference_request_ with finite actions.
  Result<> run_blank_input(Duration timeout);
  // Sends request_.
  Result<ActionMatrix> request_actions(ServerConnection& connection, BrainTime deadline);
  Result<> run_warm_up();
  // Decides whether the server is at fault for actions that are not finite.
  Result<> check_divergence(const PolicyInput& input);
  Result<> compute_chunk(std::size_t input_index, const PolicyInput& input, PolicyChunk& chunk);
  // Passes a success through. After an Error it closes the connections and adds the server's URL.
  Result<> finish_call(const Result<>& result);

  OpenpiSettings settings_;
  ActionSettings action_settings_;
  OpenpiServer server_;
  std::size_t joint_count_;
  std::vector<InputFault> faults_;
  std::vector<OutputSeries> outputs_;  // Of the newest reply.
  std::unique_ptr<ServerProcess> process_;
  // The first is for the inputs without a cache. One for each slot of a cache follows.
  std::deque<ServerConnection> connections_;
  bool has_reply_ = false;  // The server has answered the newest request, if only with an error.
  std::string request_;
  // The newest request that got finite actions. A working model may give none for a blank input.
  std::string reference_request_;
  BrainTime last_finite_time_;
  // Without reference_request_, only a task can show that the model works. Each one that fails
  // delays the next by one more failed warm-up.
  int failed_task_count_ = 0;
  int refused_warm_up_count_ = 0;
  bool prefers_reference_ = false;  // It replaces the blank input.
};

}  // namespace fleetbrain
