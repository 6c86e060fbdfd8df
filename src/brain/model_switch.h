#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "config/cluster_config.h"
#include "proto/load.pb.h"

namespace fleetbrain {

// What a ModelSwitch needs to know of its brain.
struct ModelUsage {
  std::size_t robot_count = 0;
  bool has_task = false;  // One of those robots has.
  bool has_running_batch = false;
  bool has_served = false;  // The process has sent a chunk.
  bool is_loaded = false;   // No worker is in its first warm-up.
};

// A brain's side of a rollout. It relays the rollout between its sites, and changes the model
// version when a leader asks: it waits for the running attempts, drains, and has the workers load
// the other version. Performs no I/O and reads no clock.
class ModelSwitch {
 public:
  explicit ModelSwitch(BrainId brain_id) : brain_id_(brain_id) {}

  void update_config(const PolicyConfig& policy);
  void handle_directive(BrainTime now, SiteId site_id, const proto::ModelDirective& directive);
  // `description` continues "version V ". It stops a rollout of the present version.
  void record_fault(BrainTime now, const std::string& description);
  // For a worker without a batch.
  void record_worker_failure(BrainTime now, const std::string& error);
  void set_slowdown(std::uint64_t batch_count, double log_slowdown_sum);
  // Call it before each load report. If it returns true, the workers must load get_version().
  [[nodiscard]] bool advance_phase(BrainTime now, const ModelUsage& usage);
  void annotate_report(BrainTime now, SiteId site_id, proto::LoadReport& report) const;

  // That the workers have, or are loading.
  [[nodiscard]] const std::string& get_version() const { return version_; }
  [[nodiscard]] bool has_rollout() const { return report_.rollout().id() != 0; }
  [[nodiscard]] bool is_draining() const { return phase_ >= Phase::kDraining; }
  // The version is on trial, so a failure is its fault and no robot's.
  [[nodiscard]] bool is_canary() const;

 private:
  enum class Phase : std::uint8_t {
    kServing,
    kRetiring,  // The leaders move each robot away between two attempts.
    kDraining,
    kUnloading,  // The running batches must end.
    kLoading,
  };
  struct SiteDirective {
    proto::ModelDirective directive;
    BrainTime time;
  };

  void enter_phase(BrainTime now, Phase phase);
  void follow_order(BrainTime now, const std::string& version);
  void stop_rollout(const std::string& description, bool aborts_attempts);
  void finish_change(BrainTime now);

  BrainId brain_id_;
  std::set<std::string> declared_versions_;
  std::string version_;
  std::string fallback_version_;  // Replaces version_ if that does not load.
  proto::ModelReport report_;
  std::map<SiteId, SiteDirective> directives_;
  Phase phase_ = Phase::kServing;
  BrainTime phase_time_;
  BrainTime order_expiry_;  // BrainTime::max() for a change that needs no order.
  bool has_checked_start_version_ = false;
  std::string failed_version_;
  BrainTime failure_expiry_;
};

}  // namespace fleetbrain
