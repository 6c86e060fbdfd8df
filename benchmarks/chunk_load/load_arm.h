#pragma once

#include <array>
#include <random>

#include "config/cluster_config.h"
#include "fleet_socket.h"
#include "fleetbrain/policy.h"
#include "motion/motion_plan.h"
#include "policy/simulated/toy_arm.h"
#include "proto/robot_packet.pb.h"
#include "protocol/channel.h"
#include "protocol/conversion.h"

namespace fleetbrain {

struct LoadCounts {
  std::uint64_t request_count = 0;
  std::uint64_t chunk_count = 0;     // Correct, and in time for their start.
  std::uint64_t unusable_count = 0;  // Late, or after a chunk that the arm does not run.
  std::uint64_t wrong_count = 0;
  std::uint64_t refusal_count = 0;
  std::uint64_t probe_count = 0;
};

// What the arms of one thread share.
struct LoadGroup {
  const ClusterConfig& config;
  SecretKey cluster_secret;
  Endpoint brain;
  FleetSocket& socket;
  std::uint32_t copy_count = 0;  // Of each request and chunk, beyond the first.
  Tensor padding;                // It brings an observation to its size.
  std::uint64_t joint_fingerprint = compute_joint_fingerprint(toy_arm::get_joints());
  LoadCounts counts;
  SecureRandom secure_random{generate_secret_key()};
  std::minstd_rand random{static_cast<std::uint32_t>(secure_random.draw_integer())};
  // Reused for their memory.
  proto::UplinkMessage uplink;
  proto::DownlinkMessage downlink;
  PolicyInput input{.tensors = {Tensor{}}};
  Trajectory chunk;
  Trajectory expected_chunk;
  JointSample state{toy_arm::kJointCount};
};

// A toy arm without ticks. It boots, syncs every second, follows the
// brain's schedule and probes while a reply is overdue. It checks that each chunk continues its
// motion, and equals what the simulated policy plans for the scene of that request.
class LoadArm final : private DatagramSink {
 public:
  // It sends requests from `start_time` to `end_time`.
  LoadArm(LoadGroup& group, RobotId robot_id, RobotTime boot_time, RobotTime start_time,
          RobotTime end_time);

  // Starts to load its buffers into the CPU's cache.
  void prefetch_buffers() const;
  void receive_packet(RobotTime now, std::string_view packet);
  void handle_timeout(RobotTime now);
  [[nodiscard]] RobotTime get_next_deadline() const;

 private:
  struct Request {
    std::uint64_t sequence = 0;
    RobotTime observation_time;
    bool is_answered = false;
  };

  void send_datagram(const Endpoint& destination, std::string_view packet) override;
  void send_ledger_call(RobotTime now);
  void send_request(RobotTime now);
  void encode_committed_motion(RobotTime now, proto::Trajectory& motion) const;
  void send_probe(RobotTime now);
  void accept_grant(const proto::Grant& grant);
  // Returns nullptr for a copy, or for the reply to a request that is too old.
  const Request* record_reply(std::uint64_t sequence, const proto::RequestSchedule& schedule);
  void handle_chunk(RobotTime now, const proto::Chunk& chunk, const Request& request);
  void report_wrong_chunk(const proto::Chunk& chunk, std::string_view cause) const;
  [[nodiscard]] bool is_planned_chunk(const Request& request);
  void encode_request_scene(const Request& request, Tensor& tensor) const;

  LoadGroup& group_;
  RobotIdentity identity_;
  Channel channel_;
  proto::UplinkMessage call_;  // The next boot or sync request.
  proto::Grant grant_;
  std::array<Request, 8> requests_;  // By sequence.
  std::uint64_t sequence_ = 0;
  std::uint64_t accepted_sequence_ = 0;
  std::uint64_t dropped_sequence_ = 0;
  MotionPlan plan_;
  RobotTime expiry_time_;
  Duration period_;
  Duration reply_timeout_;
  RobotTime call_time_;
  RobotTime request_time_;
  RobotTime probe_time_ = RobotTime::max();
  RobotTime end_time_;
};

}  // namespace fleetbrain
