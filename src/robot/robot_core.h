#pragma once

#include <memory>
#include <string_view>

#include "fleetbrain/robot_types.h"
#include "protocol/keys.h"
#include "robot/platform/robot_environment.h"
#include "robot/session/credentials.h"

namespace fleetbrain {

// One boot of one robot, without I/O, clock or threads. The tick half and the session half may run
// on two threads, or on one; neither ever waits for the other.
class RobotCore {
 public:
  // `options` must pass validate_robot_options, and may be shared by many cores. `journal` is the
  // content of the outcome journal, empty for a blank disk. `random` (session half only, may be
  // shared), `environment` and `fallback` (optional) must outlive the core. The constructor does
  // not call `environment`; the first deadline is due at once.
  RobotCore(std::shared_ptr<const RobotOptions> options, const RobotCredentials& credentials,
            std::string_view journal, SecureRandom& random, RobotEnvironment& environment,
            Fallback* fallback = nullptr);
  ~RobotCore();

  // The tick half: no lock, allocation or I/O. See RobotRuntime for each function's contract.
  TickOutput compute_command(RobotTime now, const JointState& measured_state,
                             Duration tick_time) noexcept;
  TickOutput compute_command(RobotTime now, const JointState& measured_state) noexcept {
    return compute_command(now, measured_state, now.time_since_epoch());
  }
  // Call it before compute_command if the CPU's caches are cold, as they are after a tick period.
  void prefetch_tick() const noexcept;
  void reset_motion() noexcept;
  bool set_holding_signal(std::size_t joint_index, bool is_holding) noexcept;
  bool request_permit() noexcept;
  bool use_permit(RobotTime now) noexcept;
  bool report_outcome(PickOutcome outcome, const OutcomeDetails& details = {}) noexcept;
  bool settle_attempt(PickOutcome outcome, const OutcomeDetails& details = {}) noexcept;
  // After a successful call of those two: the outcome that the ledger gets, once it is decided.
  [[nodiscard]] std::optional<PickOutcome> get_decided_outcome() const noexcept;
  // For an orderly shutdown: lets the ledger requeue a task whose gripper has not started to close.
  void return_unused_permit() noexcept;

  // Any thread.
  // Returns the new scene version, which requests carry from then on. The first version is 0.
  std::uint64_t notify_scene_change() noexcept;
  void set_accepting_tasks(bool is_accepting) noexcept;
  void set_activity_mode(ActivityMode mode) noexcept;
  // True if a function above has left work for the session half: call handle_timeout soon.
  [[nodiscard]] bool has_pending_events() const noexcept;
  // Completes a result of get_session_status with the tick half's current counters and stop cause.
  void add_tick_status(RobotStatus& status) const;

  // For a thread that runs both halves of many cores: starts to load this core's state into the
  // CPU's cache, so that the cache misses of the next calls overlap.
  void prefetch_state() const;

  // The session half. Each handler also does all work that is due, and can change the deadline.
  // `interface_index` is that of the receiving one in RobotOptions::interfaces.
  void handle_datagram(RobotTime now, const Endpoint& source, std::string_view packet,
                       std::size_t interface_index = 0);
  void handle_timeout(RobotTime now);
  void handle_journal_completion(RobotTime now, bool is_synced);
  // For an orderly shutdown: repeats a failed write without waiting for the retry interval.
  void retry_journal_write(RobotTime now);
  // See OutcomeJournal.
  [[nodiscard]] std::string list_unwritten_task_ids() const;
  // `endpoints` is not empty. The first call goes to `first_index` modulo their number.
  void replace_seed_endpoints(std::vector<Endpoint> endpoints, std::uint64_t first_index);
  // RobotTime::max() if there is none. Does not account for has_pending_events.
  [[nodiscard]] RobotTime get_next_deadline() const;
  // The open attempt has received its permit, so a tick can change a grip.
  [[nodiscard]] bool has_permit() const;
  [[nodiscard]] RobotStatus get_session_status(RobotTime now) const;
  [[nodiscard]] RobotStatus get_status(RobotTime now) const;

 private:
  struct Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace fleetbrain
