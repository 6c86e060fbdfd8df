#pragma once

#include <functional>
#include <string>

#include "openpi_policy/openpi_codec.h"
#include "openpi_policy/websocket_client.h"

namespace fleetbrain {

// The policy of one openpi websocket server. The protocol matches replies to requests by order, so
// one request is in flight at a time, and any failure closes the connection.
class OpenpiPolicy final : public Policy {
 public:
  // Receives the reason for refusing one robot's request.
  using RefusalHandler = std::function<void(const PolicyInput& input, const Error& error)>;

  OpenpiPolicy(OpenpiSettings settings, OpenpiServer server, std::size_t joint_count,
               RefusalHandler handle_refusal);

  Result<> warm_up() override;
  // A robot without a task gets a chunk that holds its position, because a model always acts on
  // its prompt. The server is still called, so that its measured cost and health stay valid.
  Result<> compute_chunks(std::span<const PolicyInput> inputs,
                          std::span<Trajectory> chunks) override;
  void cancel_calls() override { client_.cancel_calls(); }

 private:
  Result<> connect_server(BrainTime deadline);
  // Sends request_.
  Result<ActionMatrix> request_actions(BrainTime deadline);
  Result<> run_warm_up();
  Result<> compute_chunk(const PolicyInput& input, Trajectory& chunk);
  // Passes a success through. After an Error it closes the connection and adds the server's URL.
  Result<> finish_call(const Result<>& result);

  OpenpiSettings settings_;
  OpenpiServer server_;
  std::size_t joint_count_;
  RefusalHandler handle_refusal_;
  WebsocketClient client_;
  std::optional<BrainTime> last_reply_time_;  // Absent without a connection.
  std::string request_;
};

}  // namespace fleetbrain
