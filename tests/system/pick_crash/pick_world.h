#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>

#include "brain/brain_core.h"
#include "ledger/replica/test_cluster.h"
#include "robot/robot_core.h"
#include "sim/arm/work_cell.h"

namespace fleetbrain {

// The steps of one pick, in order.
enum class PickStage {
  kSubmitted,
  kAssignmentCommitted,
  kAssignmentReceived,
  kPermitRequested,       // The request is on the link.
  kPermitRequestArrived,  // At a brain.
  kStartCommitted,
  kPermitReceived,
  kGrasped,
  kPlaced,  // The outcome is being written to the journal.
  kOutcomeJournaled,
  kOutcomeArrived,  // At a brain.
  kOutcomeCommitted,
  kOutcomeAcknowledged,
};

// One toy arm, five brains and three replicas, all on the production cores, in virtual time. It can
// stop at any PickStage, so that a test crashes a part exactly there.
class PickWorld : private RobotEnvironment {
 public:
  PickWorld();
  ~PickWorld() override;

  void submit_task(const std::string& task_id);
  proto::Task get_task(const std::string& task_id);
  proto::PickPage get_picks();
  // Returns false unless the newest task reaches `stage` within a minute.
  [[nodiscard]] bool run_until(PickStage stage);
  void run_for(Duration duration);

  // Packets that the robot has sent and that have not arrived are lost, as are unsynced writes.
  void crash_robot();
  void start_robot();
  void crash_brain(std::uint32_t index);
  void start_brain(std::uint32_t index);
  [[nodiscard]] std::uint32_t get_owner() const;
  [[nodiscard]] std::uint32_t get_leader() const { return ledgers_.find_leader().value(); }
  [[nodiscard]] bool is_robot_under_cloud_control() const;

  std::string journal;                      // The robot's disk.
  std::map<std::string, int> grasp_counts;  // By task.
  std::map<std::string, int> place_counts;

 private:
  class Brain;

  void send_datagram(const Endpoint& destination, std::string_view packet) override;
  void write_journal(JournalWriteMode mode, std::string_view bytes) override;
  Result<> capture_observation(RobotTime now, std::size_t byte_budget,
                               google::protobuf::RepeatedPtrField<proto::Tensor>& tensors) override;
  void observe_uplink(RobotTime now, const Endpoint& destination,
                      const proto::UplinkMessage& message) override;
  void observe_downlink(RobotTime now, const Endpoint& source,
                        const proto::DownlinkMessage& message) override;

  [[nodiscard]] RobotTime get_robot_time() const;
  void schedule_event(Duration delay, std::function<void()> event);
  // The event is dropped if the robot crashes first.
  void schedule_robot_event(Duration delay, std::function<void()> event);
  void run_step();
  void run_tick();
  void reach_stage(PickStage stage) { stage_ = std::max(stage_, stage); }
  void observe_sync(const proto::SyncRequest& sync, PickStage permit_stage,
                    PickStage outcome_stage);
  void observe_reply(const proto::SyncReply& reply, PickStage assignment_stage,
                     PickStage permit_stage, PickStage outcome_stage);

  TestCluster ledgers_;
  std::vector<std::unique_ptr<Brain>> brains_;
  std::multimap<BrainTime, std::function<void()>> events_;
  SecureRandom random_{SecretKey{1}};
  std::optional<RobotCore> robot_;
  int robot_crash_count_ = 0;
  sim::WorkCell cell_{1s, 0, Random(1)};
  int step_count_ = 0;
  PickStage stage_ = PickStage::kSubmitted;
};

}  // namespace fleetbrain
