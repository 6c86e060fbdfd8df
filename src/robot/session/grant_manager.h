#pragma once

#include <optional>

#include "robot/control/epoch_fence.h"
#include "robot/session/failover_detector.h"
#include "robot/session/message_sender.h"
#include "robot/session/probe_loss_record.h"

namespace fleetbrain {

struct HeldGrant {
  Lease lease;
  Endpoint endpoint;
  proto::Grant message;  // Without the address, as requests carry it.
};

// Holds the active and the standby grant, probes their brains, and moves from one to the other.
// The active epoch only increases, so a higher sequence never belongs to a lower epoch.
class GrantManager {
 public:
  // What the requests must react to.
  enum class Change : std::uint8_t { kNone, kOwnerReplied, kNewOwner, kNewOwnerAfterFailover };

  GrantManager(MessageSender& message_sender, std::uint64_t random_seed)
      : message_sender_(message_sender), detector_(random_seed) {}

  [[nodiscard]] BootCount get_boot_count() const { return boot_count_; }
  [[nodiscard]] const std::optional<HeldGrant>& get_active_grant() const { return active_; }
  [[nodiscard]] const std::optional<HeldGrant>& get_standby_grant() const { return standby_; }
  // Each is 0 without that grant.
  [[nodiscard]] Epoch get_active_epoch() const { return active_ ? active_->lease.epoch : Epoch{}; }
  [[nodiscard]] Epoch get_standby_epoch() const {
    return standby_ ? standby_->lease.epoch : Epoch{};
  }
  FailoverDetector& get_detector() { return detector_; }
  [[nodiscard]] const ProbeLossRecord& get_probe_losses() const { return probe_losses_; }

  // Drops the grants of the previous boot.
  void start_boot(BootCount boot_count);
  void drop_grants();
  // Forgets what the probes through the previous network interface have shown.
  void handle_interface_change();
  // Drops the grants, and accepts no other up to `epoch`. Returns false, and changes nothing,
  // unless `epoch` is above that of every earlier active grant and takeover.
  bool start_takeover(Epoch epoch);
  // 0 unless a takeover has begun since the newest active grant.
  [[nodiscard]] Epoch get_takeover_epoch() const { return takeover_epoch_; }
  // Ignores a grant that is absent, malformed, of another boot, or not newer than the held ones.
  Change accept_grants(const proto::Grant& active_grant, const proto::Grant& standby_grant);

  Change handle_probe_reply(RobotTime now, const proto::ProbeReply& reply);
  // Returns true if it started a round.
  bool send_due_probes(RobotTime now, Duration round_trip, PlanSequence awaited_sequence);
  [[nodiscard]] RobotTime get_next_deadline() const { return detector_.get_next_round_time(); }

 private:
  [[nodiscard]] std::optional<HeldGrant> parse_grant(const proto::Grant& grant) const;
  void activate_grant(HeldGrant grant);

  MessageSender& message_sender_;
  FailoverDetector detector_;
  ProbeLossRecord probe_losses_;
  BootCount boot_count_;
  Epoch highest_active_epoch_;  // Of all boots of this core.
  Epoch takeover_epoch_;
  std::optional<HeldGrant> active_;
  std::optional<HeldGrant> standby_;
};

}  // namespace fleetbrain
