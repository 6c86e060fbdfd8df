#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <string>

#include "brain/request_context.h"
#include "config/cluster_config.h"
#include "proto/load.pb.h"

namespace fleetbrain {

// What a ModelSwitch needs to know of its brain.
struct ModelUsage {
  std::size_t robot_count = 0;
  bool has_task = false;  // One of those robots has.
  bool has_running_batch = false;
  bool has_hung_batch = false;
  bool stalls_too_often = false;  // See CanaryMonitor.
  bool has_served = false;        // The process has sent a chunk.
  bool is_loaded = false;         // No worker is in its first warm-up.
};

struct ModelFault {
  std::string description;                 // Continues "version V ".
  std::vector<RequestContext> requests{};  // One of their inputs may be the cause.
  bool is_stall = false;                   // The batch was slow, and has not failed.
};

// A brain's side of a rollout. It relays the rollout between its sites, and changes the model
// version when a leader asks: it waits for the running attempts, drains, and has the workers load
// the other version. Performs no I/O and reads no clock.
class ModelSwitch {
 public:
  // As FaultIsolation::is_input_at_fault.
  using InputVerdict = std::function<bool(const RequestContext&)>;

  ModelSwitch(BrainId brain_id, InputVerdict is_input_at_fault)
      : brain_id_(brain_id), is_input_at_fault_(std::move(is_input_at_fault)) {}

  void update_config(const PolicyConfig& policy, Duration horizon);
  void handle_directive(BrainTime now, SiteId site_id, const proto::ModelDirective& directive);
  // Stops a rollout of the present version, unless an input or a rare stall explains the fault.
  void record_fault(BrainTime now, const ModelFault& fault);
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
  // A canary's fault whose robots now try their inputs on the old version.
  struct Suspicion {
    ModelFault fault;
    BrainTime deadline;
  };

  void enter_phase(BrainTime now, Phase phase);
  void follow_order(BrainTime now, const std::string& version);
  // The rollout's new version is, whether or not this brain has it.
  [[nodiscard]] bool is_on_trial() const;
  [[nodiscard]] std::string describe_fault(const std::string& description) const;
  void stop_rollout(const std::string& reason, bool aborts_attempts);
  void judge_suspicion(BrainTime now, const ModelUsage& usage);
  void end_suspicion();
  void finish_change(BrainTime now);

  BrainId brain_id_;
  InputVerdict is_input_at_fault_;
  Duration horizon_{};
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
  BrainTime task_time_;  // When a robot last had a task here, or the retirement began.
  std::optional<Suspicion> suspicion_;
};

}  // namespace fleetbrain
