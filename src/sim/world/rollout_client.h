#pragma once

#include <map>
#include <string>

#include "sim/history/history.h"
#include "sim/scenario/scenario.h"
#include "sim/world/api_caller.h"

namespace fleetbrain::sim {

// The operator who applies a scenario's [[rollouts]] to one site, and records each state that the
// API shows.
class RolloutClient {
 public:
  RolloutClient(const Scenario& scenario, std::uint32_t site, ApiCaller& caller,
                HistoryWriter& history)
      : scenario_(scenario), site_(site), caller_(caller), history_(history) {}

  // `now` is the start of the measured time.
  void schedule_rollouts(Duration now);
  void handle_timeout(Duration now);
  [[nodiscard]] Duration get_next_deadline() const { return next_call_time_; }

 private:
  struct Command {
    std::uint32_t pool = 0;
    std::string path;
    std::string body;
  };

  void record_status(std::uint32_t pool, const ApiReply& reply);

  const Scenario& scenario_;
  std::uint32_t site_;
  ApiCaller& caller_;
  HistoryWriter& history_;
  std::map<std::uint32_t, RolloutEvent> newest_events_;  // By pool.
  std::size_t poll_count_ = 0;
  std::multimap<Duration, Command> commands_;
  Duration next_call_time_ = Duration::max();  // Also while a call is in flight.
};

}  // namespace fleetbrain::sim
