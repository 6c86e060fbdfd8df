#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "sim/real/director_context.h"

namespace fleetbrain::sim {

// Learns from GET /v1/brain which brains are ready and which lead.
class ClusterMonitor {
 public:
  explicit ClusterMonitor(const DirectorContext& context);

  // Each skips a brain that has not answered its last request.
  void poll_unready_brains();
  void poll_replicas(std::uint32_t site);

  // Empty once every brain that the run started has been ready and every site has had a leader.
  [[nodiscard]] std::string describe_unready_part() const;
  // Per site: the leader of the highest term heard.
  [[nodiscard]] const std::vector<std::optional<std::uint32_t>>& get_leaders() const {
    return leaders_;
  }
  // Per site: the members at bootstrap.
  [[nodiscard]] const std::vector<std::vector<std::uint32_t>>& get_members() const {
    return members_;
  }

 private:
  void poll_brain(std::uint32_t brain);
  void handle_status(std::uint32_t brain, const std::string& body);

  const DirectorContext& context_;
  std::vector<std::vector<std::uint32_t>> members_;
  std::vector<std::optional<std::uint32_t>> leaders_;
  std::vector<std::uint64_t> leader_terms_;
  std::set<std::uint32_t> unready_brains_;
  std::set<std::uint32_t> polled_brains_;  // With a request in progress.
};

}  // namespace fleetbrain::sim
