#pragma once

#include "sim/history/history.h"
#include "sim/scenario/scenario.h"
#include "sim/world/api_caller.h"

namespace fleetbrain::sim {

// The operator's part in the scenario's rollouts at one site. It starts each, rolls it back if the
// scenario says so, and records what the site reports. It repeats a request until it succeeds.
class RolloutClient {
 public:
  RolloutClient(const Scenario& scenario, std::uint32_t site, ApiCaller& caller,
                HistoryWriter& history);

  void start_phase(Duration now, Phase phase);
  void handle_timeout(Duration now);
  [[nodiscard]] Duration get_next_deadline() const;

 private:
  struct Progress {
    RolloutEvent account;  // The newest one; its state is empty until the site knows the rollout.
    Duration next_request_time = Duration::max();
  };

  [[nodiscard]] bool has_unstarted_predecessor(std::uint32_t index) const;
  void send_request(Duration now, std::uint32_t index);
  void record_status(const ApiReply& reply, std::uint32_t index);

  const Scenario& scenario_;
  ApiCaller& caller_;
  HistoryWriter& history_;
  Duration measurement_start_{};
  bool is_finished_ = false;
  std::vector<Progress> rollouts_;
};

}  // namespace fleetbrain::sim
