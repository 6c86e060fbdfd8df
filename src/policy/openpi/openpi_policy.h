#pragma once

#include <string>

#include "policy/openpi/openpi_codec.h"
#include "policy/openpi/websocket_client.h"

namespace fleetbrain {

// The policy of one openpi websocket server. The protocol matches replies to requests by order, so
// one request is in flight at a time, and any failure closes the connection.
class OpenpiPolicy final : public Policy {
 public:
  OpenpiPolicy(OpenpiSettings settings, OpenpiServer server, std::size_t joint_count);

  Result<> warm_up() override;
  // A robot without a task gets a chunk that holds its position, because a model always acts on
  // its prompt. The server is still called, so that its measured cost and health stay valid.
  Result<> compute_chunks(std::span<const PolicyInput> inputs,
                          std::span<PolicyChunk> chunks) override;
  [[nodiscard]] std::span<const InputFault> get_input_faults() const override { return faults_; }
  Result<> check_health() override { return finish_call(refresh_connection()); }
  void cancel_calls() override { client_.cancel_calls(); }

 private:
  Result<> connect_server(BrainTime deadline);
  // Replaces a connection that is closed or idle.
  Result<> refresh_connection();
  // Fails if the server answers neither the blank input nor reference_request_ with finite actions.
  Result<> run_blank_input(Duration timeout);
  // Sends request_.
  Result<ActionMatrix> request_actions(BrainTime deadline);
  Result<> run_warm_up();
  // Decides whether the server is at fault for actions that are not finite.
  Result<> check_divergence(const PolicyInput& input);
  Result<> compute_chunk(std::size_t input_index, const PolicyInput& input, PolicyChunk& chunk);
  // Passes a success through. After an Error it closes the connection and adds the server's URL.
  Result<> finish_call(const Result<>& result);

  OpenpiSettings settings_;
  ActionSettings action_settings_;
  OpenpiServer server_;
  std::size_t joint_count_;
  std::vector<InputFault> faults_;
  std::vector<OutputSeries> outputs_;  // Of the newest reply.
  WebsocketClient client_;
  std::optional<BrainTime> last_reply_time_;  // Absent without a connection.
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
