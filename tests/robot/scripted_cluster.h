#pragma once

#include <functional>
#include <map>
#include <vector>

#include "motion/motion_plan.h"
#include "protocol/channel.h"
#include "robot/recording/message_buffer.h"
#include "robot/robot_core.h"

namespace fleetbrain {

inline constexpr std::size_t kArmJoint = 0;
inline constexpr std::size_t kGripperJoint = 1;
inline constexpr double kOpenWidth = 0.08;

// One revolute joint and a gripper, with a 500 ms horizon.
RobotOptions make_test_options();

MotionPlan decode_committed_motion(const proto::ChunkRequest& request);

struct ScriptedBrain {
  bool is_silent = false;
  bool replies_to_requests = true;
  // The path loses a request or a chunk if the predicate holds for it. Probes pass.
  std::function<bool(const proto::ChunkRequest&)> loses_request;
  std::function<bool(const proto::ChunkRequest&)> loses_chunk;
  std::function<bool()> loses_probe;
  Duration route_delay{};  // Added to the cluster's link_delay, each way.
  bool has_capacity = true;
  bool is_outdated = false;  // Its probe replies are those of release 0.2.0.
  bool is_stalled = false;
  Duration hold_time = 30ms;
  Duration min_delay{};  // Of the stamped start.
  proto::RequestSchedule schedule;
  // Applied to the reply of each chunk request, which is a valid chunk on entry.
  std::function<void(const proto::ChunkRequest&, proto::DownlinkMessage&)> modify_reply;
  // Of the newest request.
  std::uint64_t sequence = 0;
  std::uint64_t sent_sequence = 0;
  RobotTime reply_time;
  MotionPlan plan;
  Duration motion_lag{};
};

// One of RobotOptions::interfaces, or the only path of a robot without any.
struct ScriptedInterface {
  bool is_up = true;
  bool loses_requests = false;
  std::optional<std::uint32_t> unreachable_brain_index;
  Duration delay{};  // Added to the cluster's link_delay, each way.
};

using MessageFilter = bool (proto::UplinkMessage::*)() const;

struct SentMessage {
  RobotTime time;
  std::uint32_t brain_index = 0;
  proto::UplinkMessage message;
};

struct TickRecord {
  RobotTime time;
  CommandSource source = CommandSource::kFallback;
  Epoch epoch;
  PlanSequence sequence;
  RobotTime observation_time;
  double arm_position = 0;
  double gripper_width = 0;
  PickState pick_state = PickState::kIdle;
  double arm_velocity = 0;
  StopCause stop_cause = StopCause::kNone;
  std::map<std::string, double> outputs{};
};

// A RobotCore with an ideal arm, four scripted brains and a scripted ledger, in virtual time. A
// boot gives brain 0 the active grant and brain 1 the standby grant.
class ScriptedCluster final : private RobotEnvironment {
 public:
  explicit ScriptedCluster(RobotOptions options = make_test_options(),
                           Fallback* fallback = nullptr);

  // Replaces the core, keeping `journal`.
  void reboot_robot();
  void run_for(Duration duration);
  // Returns false if `predicate` is still false after `timeout`.
  bool run_until(const std::function<bool()>& predicate, Duration timeout = 3s);
  // Runs until a tick has `state`.
  bool run_until(PickState state);

  // Seals `message` and delivers it from a brain after `delay`.
  void send_to_robot(std::uint32_t brain_index, const proto::DownlinkMessage& message,
                     Duration delay = {});
  proto::Grant issue_grant(std::uint32_t brain_index);
  void assign_task(const std::string& task_id);

  RobotCore& get_core() { return *core_; }
  [[nodiscard]] RobotTime get_time() const { return now_; }
  [[nodiscard]] RobotStatus get_status() const { return core_->get_status(now_); }
  [[nodiscard]] std::size_t count_fallback_ticks(RobotTime start_time) const;
  [[nodiscard]] std::vector<SentMessage> find_messages(MessageFilter has_body,
                                                       RobotTime start_time = {}) const;

  // The script.
  std::array<ScriptedBrain, 4> brains;
  std::array<ScriptedInterface, 2> interfaces;
  bool runs_ticks = true;  // False pauses the tick thread, or leaves it to the test.
  std::uint64_t ledger_id = 0;
  bool is_link_up = true;
  bool is_ledger_available = true;
  bool is_disk_working = true;
  Duration link_delay = 3ms;
  std::size_t observation_bytes = 0;
  RobotTime capture_time = RobotTime::max();  // Of the tensor "camera".
  // Turns a copy of the previous command into each tick's measured state.
  std::function<void(const JointTarget&)> measure_joints;
  // Each chunk moves the joints toward these positions.
  double arm_goal = 1000;
  double gripper_goal = kOpenWidth;
  Duration permit_duration = 2s;  // 0 withholds the permit.
  std::optional<proto::Assignment> assignment;
  std::function<void(const proto::SyncRequest&, proto::SyncReply&)> modify_sync_reply;

  // The record.
  std::string journal;
  std::vector<SentMessage> sent_messages;
  std::vector<TickRecord> ticks;
  std::vector<proto::Outcome> saved_outcomes;
  std::size_t uplink_bytes = 0;
  std::size_t tick_allocation_count = 0;

 private:
  struct Downlink final : DatagramSink {
    explicit Downlink(ScriptedCluster& owner) : cluster(owner) {}
    void send_datagram(const Endpoint& destination, std::string_view packet) override;

    ScriptedCluster& cluster;
    std::uint32_t brain_index = 0;
    Duration delay{};
  };

  void select_interface(std::size_t interface_index) override { uplink_index_ = interface_index; }
  void send_datagram(const Endpoint& /*destination*/, std::string_view packet) override {
    uplink_bytes += packet.size();
  }
  void write_journal(JournalWriteMode mode, std::string_view bytes) override;
  Result<> capture_observation(RobotTime now, std::size_t byte_budget,
                               google::protobuf::RepeatedPtrField<proto::Tensor>& tensors) override;
  [[nodiscard]] SensorFrame get_oldest_frame() const override { return {"camera", capture_time}; }
  void observe_uplink(RobotTime now, const Endpoint& destination,
                      const proto::UplinkMessage& message) override;

  void run_next_event();
  void run_tick();
  void reply_to_message(std::uint32_t brain_index, const proto::UplinkMessage& message);
  void reply_to_request(std::uint32_t brain_index, const proto::ChunkRequest& request);
  void reply_to_boot(const proto::BootRequest& request, proto::BootReply& reply);
  void reply_to_sync(const proto::SyncRequest& request, proto::SyncReply& reply);

  std::shared_ptr<const RobotOptions> options_;
  Fallback* fallback_;
  SecureRandom random_{SecretKey{1}};
  Downlink downlink_{*this};
  Channel brain_channel_;
  std::size_t uplink_index_ = 0;            // Of the selected interface.
  std::optional<std::size_t> reply_index_;  // Of the message that a brain is handling.
  bool has_write_failed_ = false;
  std::optional<RobotCore> core_;
  // So that tick_allocation_count covers recording.
  MessageBuffer recorded_ticks_{*options_, /*max_session_bytes=*/0};
  RobotTime now_{1h};
  RobotTime next_tick_time_ = now_;
  std::multimap<RobotTime, std::function<void()>> events_;
  std::array<double, 2> positions_{0, kOpenWidth};
  std::array<double, 2> velocities_{};
  std::uint32_t boot_count_ = 0;
  std::uint64_t epoch_ = 0;
  std::uint64_t attempt_ = 0;
  proto::BootReply accepted_boot_;
};

}  // namespace fleetbrain
