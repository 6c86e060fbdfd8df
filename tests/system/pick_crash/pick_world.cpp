#include "system/pick_crash/pick_world.h"

#include "brain/transport/packet_shard.h"
#include "policy/simulated/toy_planner.h"
#include "protocol/conversion.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

using enum PickStage;

constexpr Duration kStep = 1ms;
constexpr int kStepsPerTick = 5;
constexpr Duration kLinkDelay = 4ms;
// Shorter than the link's delay, so that an outcome is on disk before it reaches a brain.
constexpr Duration kJournalDelay = 2ms;
constexpr Duration kBatchDelay = 10ms;
constexpr std::uint32_t kBrainCount = 5;
constexpr std::uint16_t kFirstBrainPort = 7400;
constexpr SecretKey kClusterSecret{};

Endpoint make_endpoint(std::uint32_t port) {
  return make_ipv4_endpoint(0x0a000001, static_cast<std::uint16_t>(port));
}

}  // namespace

// The chunk service of one brain; TestCluster holds its LedgerNode.
class PickWorld::Brain : public BrainEnvironment, public DatagramSink {
 public:
  Brain(PickWorld& world, std::uint32_t index) : world_(world), index_(index) {}

  void start_core() {
    const SecretKey seed = {static_cast<std::uint8_t>(index_), ++start_count_};
    core.emplace(get_time(), world_.ledgers_.get_config(), BrainId{index_}, kClusterSecret, seed,
                 *this);
    shard.emplace(kClusterSecret, derive_key(seed, "shard"), *this);
    core->handle_worker_ready(get_time(), 0);
  }

  void send_datagram(const Endpoint& /*destination*/, std::string_view packet) override {
    world_.schedule_event(kLinkDelay, [this, bytes = std::string(packet)] {
      if (world_.robot_) {
        world_.robot_->handle_datagram(world_.get_robot_time(),
                                       make_endpoint(kFirstBrainPort + index_), bytes);
      }
    });
  }

  void send_message(BrainTime now, const OutgoingMessage& message) override {
    shard->send_message(now, message);
  }

  void start_batch(std::size_t worker_index, std::vector<PolicyInput> inputs) override {
    std::vector<PolicyChunk> chunks(inputs.size());
    for (std::size_t index = 0; index < inputs.size(); ++index) {
      toy_arm::plan_chunk(inputs[index], chunks[index]);
    }
    schedule_event(kBatchDelay,
                   [=, this] { core->handle_batch_completion(get_time(), worker_index, chunks); });
  }

  void submit_ledger_request(std::uint64_t request_id, proto::LedgerRequest request) override {
    world_.observe_sync(request.robot_call().sync_request(), kPermitRequestArrived,
                        kOutcomeArrived);
    world_.ledgers_.submit_request(
        index_, std::move(request), 1s, [=, this](const proto::LedgerResponse& response) {
          world_.observe_reply(response.sync_reply(), kAssignmentCommitted, kStartCommitted,
                               kOutcomeCommitted);
          schedule_event(
              kStep, [=, this] { core->handle_ledger_response(get_time(), request_id, response); });
        });
  }

  std::optional<BrainCore> core;
  std::optional<PacketShard> shard;

 private:
  [[nodiscard]] BrainTime get_time() const { return world_.ledgers_.get_time(); }
  // The event is dropped if the brain crashes first.
  void schedule_event(Duration delay, std::function<void()> event) {
    world_.schedule_event(delay, [this, start_count = start_count_, event = std::move(event)] {
      if (core && start_count == start_count_) {
        event();
      }
    });
  }

  PickWorld& world_;
  std::uint32_t index_;
  std::uint8_t start_count_ = 0;
};

PickWorld::PickWorld() : ledgers_({.replica_count = 3, .brain_count = kBrainCount, .ledger = {}}) {
  ClusterConfig& config = *ledgers_.get_config();
  config.policy.joints = toy_arm::get_joints();
  for (BrainConfig& brain : config.brains) {
    brain.robot_endpoint = make_endpoint(kFirstBrainPort + brain.id.value);
    brains_.push_back(std::make_unique<Brain>(*this, brain.id.value));
  }
  ledgers_.bootstrap_disks();
  for (std::uint32_t index = 0; index < kBrainCount; ++index) {
    start_brain(index);
  }
  start_robot();
  run_for(2s);
}

PickWorld::~PickWorld() = default;

void PickWorld::submit_task(const std::string& task_id) {
  CHECK(ledgers_.call_ledger(0, make_submit_request(task_id)).has_submit_reply());
  stage_ = kSubmitted;
}

proto::Task PickWorld::get_task(const std::string& task_id) {
  return ledgers_.call_ledger(get_leader(), make_get_request(task_id)).task();
}

proto::PickPage PickWorld::get_picks() {
  proto::LedgerRequest request;
  request.set_site_id(TestCluster::kSiteId.value);
  request.mutable_read_picks()->mutable_after();
  request.mutable_read_picks()->set_limit(100);
  return ledgers_.call_ledger(get_leader(), request).pick_page();
}

bool PickWorld::run_until(PickStage stage) {
  for (const BrainTime end = ledgers_.get_time() + 60s;
       stage_ < stage && ledgers_.get_time() < end;) {
    run_step();
  }
  return stage_ == stage;
}

void PickWorld::run_for(Duration duration) {
  for (const BrainTime end = ledgers_.get_time() + duration; ledgers_.get_time() < end;) {
    run_step();
  }
}

void PickWorld::crash_robot() {
  robot_.reset();
  ++robot_crash_count_;
  cell_.remove_item();
  cell_.stop_joints();
}

void PickWorld::start_robot() {
  RobotCredentials credentials{.identity = {TestCluster::kSiteId, RobotId{7}}};
  credentials.key = derive_robot_key(kClusterSecret, credentials.identity);
  for (const BrainConfig& brain : ledgers_.get_config()->brains) {
    credentials.seed_endpoints.push_back(brain.robot_endpoint);
  }
  robot_.emplace(std::make_shared<RobotOptions>(RobotOptions{.joints = toy_arm::get_joints()}),
                 credentials, journal, random_, static_cast<RobotEnvironment&>(*this));
}

void PickWorld::crash_brain(std::uint32_t index) {
  brains_[index]->core.reset();
  ledgers_.kill_brain(index);
}

void PickWorld::start_brain(std::uint32_t index) {
  ledgers_.start_brain(index);
  brains_[index]->start_core();
}

std::uint32_t PickWorld::get_owner() const {
  return robot_->get_status(get_robot_time()).owner_id.value;
}

bool PickWorld::is_robot_under_cloud_control() const {
  return robot_->get_status(get_robot_time()).state == SessionState::kCloud;
}

void PickWorld::send_datagram(const Endpoint& destination, std::string_view packet) {
  schedule_robot_event(kLinkDelay, [=, this, bytes = std::string(packet)] {
    if (Brain& brain = *brains_.at(destination.port - kFirstBrainPort); brain.core) {
      const BrainTime now = ledgers_.get_time();
      brain.core->handle_datagram(now, {now, make_endpoint(1), bytes}, *brain.shard);
    }
  });
}

void PickWorld::write_journal(JournalWriteMode mode, std::string_view bytes) {
  schedule_robot_event(kJournalDelay, [=, this, content = std::string(bytes)] {
    journal = mode == JournalWriteMode::kAppend ? journal + content : content;
    robot_->handle_journal_completion(get_robot_time(), true);
    if (stage_ == kPlaced) {
      reach_stage(kOutcomeJournaled);
    }
  });
}

Result<> PickWorld::capture_observation(
    RobotTime /*now*/, std::size_t /*byte_budget*/,
    google::protobuf::RepeatedPtrField<proto::Tensor>& tensors) {
  Tensor tensor;
  toy_arm::encode_scene(cell_.get_scene(), tensor);
  encode_tensor(tensor, *tensors.Add());
  return {};
}

void PickWorld::observe_uplink(RobotTime /*now*/, const Endpoint& /*destination*/,
                               const proto::UplinkMessage& message) {
  observe_sync(message.sync_request(), kPermitRequested, kPlaced);
}

void PickWorld::observe_downlink(RobotTime /*now*/, const Endpoint& /*source*/,
                                 const proto::DownlinkMessage& message) {
  observe_reply(message.sync_reply(), kAssignmentReceived, kPermitReceived, kOutcomeAcknowledged);
}

RobotTime PickWorld::get_robot_time() const {
  return RobotTime{ledgers_.get_time().time_since_epoch()};
}

void PickWorld::schedule_event(Duration delay, std::function<void()> event) {
  events_.emplace(ledgers_.get_time() + delay, std::move(event));
}

void PickWorld::schedule_robot_event(Duration delay, std::function<void()> event) {
  schedule_event(delay, [this, crash_count = robot_crash_count_, event = std::move(event)] {
    if (crash_count == robot_crash_count_) {
      event();
    }
  });
}

void PickWorld::run_step() {
  ledgers_.run_for(kStep);
  const BrainTime now = ledgers_.get_time();
  while (!events_.empty() && events_.begin()->first <= now) {
    events_.extract(events_.begin()).mapped()();
  }
  for (const auto& brain : brains_) {
    if (brain->core) {
      brain->core->handle_shard_timeout(now, now, *brain->shard);
    }
    if (brain->core && brain->core->get_next_deadline() <= now) {
      brain->core->handle_timeout(now);
    }
  }
  if (!robot_) {
    return;
  }
  if (++step_count_ % kStepsPerTick == 0) {
    run_tick();
  }
  if (robot_->has_pending_events() || robot_->get_next_deadline() <= get_robot_time()) {
    robot_->handle_timeout(get_robot_time());
  }
}

void PickWorld::run_tick() {
  const TickOutput output = robot_->compute_command(get_robot_time(), cell_.get_joint_state());
  cell_.set_command(output.command);
  const sim::WorkCell::Event event = cell_.advance_time(RobotOptions{}.tick_period);
  if (event == sim::WorkCell::Event::kGrasp) {
    ++grasp_counts[cell_.get_item_task().id];
    reach_stage(kGrasped);
  } else if (event == sim::WorkCell::Event::kPlace) {
    ++place_counts[cell_.get_item_task().id];
    robot_->report_outcome(PickOutcome::kPicked);
  } else if (output.task != nullptr && !cell_.get_scene().is_holding) {
    cell_.present_task_item(*output.task);
    if (output.pick_state == PickState::kAssigned && cell_.is_near_item(200ms)) {
      robot_->request_permit();
    }
  }
}

void PickWorld::observe_sync(const proto::SyncRequest& sync, PickStage permit_stage,
                             PickStage outcome_stage) {
  if (sync.requests_permit()) {
    reach_stage(permit_stage);
  } else if (sync.outcomes_size() > 0) {
    reach_stage(outcome_stage);
  }
}

void PickWorld::observe_reply(const proto::SyncReply& reply, PickStage assignment_stage,
                              PickStage permit_stage, PickStage outcome_stage) {
  if (reply.has_assignment()) {
    reach_stage(reply.permit_duration_ns() > 0 ? permit_stage : assignment_stage);
  } else if (reply.saved_outcomes_size() > 0) {
    reach_stage(outcome_stage);
  }
}

}  // namespace fleetbrain
