#pragma once

#include <algorithm>
#include <cstdint>
#include <limits>
#include <memory>
#include <mutex>
#include <optional>
#include <utility>

#include "brain/attachment_chain.h"
#include "brain/picture_store.h"
#include "brain/plan_chain.h"

namespace fleetbrain {

// Maps a robot's time to the arrival of a packet that it sent then, without any queueing. A wrong
// mapping costs time; safety never depends on it.
class ClockMapping {
 public:
  void record_sample(BootCount boot_count, RobotTime send_time, BrainTime arrival_time) {
    if (boot_count < boot_count_) {
      return;
    }
    if (std::exchange(boot_count_, boot_count) != boot_count ||
        arrival_time >= window_end_ + kWindow) {
      minimum_ = Duration::max();
      window_end_ = arrival_time;
    }
    if (arrival_time >= window_end_) {
      previous_offset_ = minimum_ == Duration::max() ? minimum_ : offset_;
      previous_minimum_ = std::exchange(minimum_, Duration::max());
      window_end_ = arrival_time + kWindow;
    }
    minimum_ = std::min(minimum_, arrival_time.time_since_epoch() - send_time.time_since_epoch());
    offset_ = std::min(minimum_, previous_minimum_);
  }
  // How much the expiry of samples has delayed the mapping since `time`, which is within a window.
  [[nodiscard]] Duration get_step_since(BrainTime time) const {
    const bool has_stepped = time < window_end_ - kWindow && offset_ > previous_offset_;
    return has_stepped ? offset_ - previous_offset_ : 0ns;
  }
  [[nodiscard]] BrainTime to_brain_time(RobotTime time) const {
    return BrainTime{time.time_since_epoch() + offset_};
  }
  [[nodiscard]] RobotTime to_robot_time(BrainTime time) const {
    return RobotTime{time.time_since_epoch() - offset_};
  }

 private:
  static constexpr Duration kWindow = 4s;  // A sample expires after one or two of these.

  BootCount boot_count_;
  BrainTime window_end_ = BrainTime::min();
  Duration minimum_ = Duration::max();
  Duration previous_minimum_ = Duration::max();
  Duration offset_{};
  Duration previous_offset_ = Duration::max();  // At the end of the previous window.
};

enum class ServiceState : std::uint8_t {
  kAbsent,  // No recent request.
  kServed,
  kShed,
};

// A lower rank is shed first.
enum class ShedRank : std::uint8_t { kIdle, kActive, kTask };

// What a robot's newest request asks of the brain.
struct RobotDemand {
  bool is_active = true;
  bool is_held = false;     // It needs no worker.
  bool is_refused = false;  // The policy has refused its input, or it awaits a trial.
  ShedRank shed_rank = ShedRank::kIdle;
  std::size_t layout_hash = 0;                                   // See QueuedRequest.
  double max_rate_hz = std::numeric_limits<double>::infinity();  // What its link allows.
  // RequestContext::min_margin and margin.
  Duration round_trip{};
  Duration margin{};

  [[nodiscard]] bool is_working() const { return is_active && !is_held; }
  // From a reply that asks the robot to move until its standby has answered.
  [[nodiscard]] Duration get_move_time() const { return 2 * margin; }
};

// When a served robot sends, which RequestPlanner decides.
struct RobotTiming {
  PlanSequence sequence;  // Of its newest request.
  Endpoint source;
  std::uint32_t extra_reply_count = 0;
  BrainTime due_time = BrainTime::min();     // The origin_time of the next request.
  BrainTime coverage_deadline;               // As in RequestContext, for the newest chunk.
  BrainTime finish_time = BrainTime::min();  // Of its newest computation, or a prediction.
  BrainTime ready_time;                      // The earliest start of its next computation.
  int invitation_count = 0;                  // Since its newest request.
  Duration phase_error{};                    // See compute_phase_errors.
  // Means over its recent requests.
  Duration uplink_jitter{};
  Duration reassembly_time{};
};

// A robot's part in select_layouts.
struct LayoutState {
  bool is_excluded = false;              // It is shed because its layout's batches do not fit.
  std::optional<std::size_t> task_hash;  // The layout_hash of its newest request with a task.
  std::optional<BrainTime> fit_time;     // Since when its excluded layout would fit.
};

// A robot's allocation of a brain's capacity, which Admission decides.
struct RobotService {
  RobotKey key = 0;
  SiteId site_id;
  ServiceState state = ServiceState::kAbsent;
  BrainTime state_time;
  BrainTime last_request_time;
  BrainTime evacuation_end_time = BrainTime::min();  // See LoadReportReply.requests_evacuation.
  BrainTime departure_time = BrainTime::min();       // See Admission::record_eviction.
  RobotDemand demand;
  RobotTiming timing;
  // From the observation of its newest chunk to the expiry, which a short trajectory advances.
  Duration chunk_horizon = Duration::max();
  // The length of that chunk if it ends before the horizon, and the rate that then covers the
  // robot.
  Duration short_chunk_duration = Duration::max();
  double covering_hz = 0;
  LayoutState layout;
  std::uint32_t chunk_count = 0;  // Since the newest sample of ChunkRateMeter.
};

// Whether the policy accepts the layout of a robot's observations.
enum class InputCheck : std::uint8_t { kUnchecked, kPending, kPassed, kRefused };

// The part of a RobotEntry that each message needs on its arrival.
struct RobotHeader {
  BrainTime last_message_time;
  PlanSequence last_sequence;
  std::uint64_t scene_version = 0;
  Epoch verified_epoch;          // The newest grant whose MAC was checked.
  Epoch complete_request_epoch;  // Of the newest request that was not dropped.
  // A previous owner may have run its input since its newest chunk, and this one has not.
  bool has_unknown_result = false;
  InputCheck input_check = InputCheck::kUnchecked;
  Duration decoding_time{};  // Of its newest job; see DecodingStage.
  ClockMapping clock;
  int batch_count = 0;  // The BatchPlans that refer to it.
  // Allocated apart, so that the passes of a plan over all robots read compact memory.
  const std::unique_ptr<RobotService> service_storage = std::make_unique<RobotService>();
  RobotService& service = *service_storage;
};

// What the scheduler keeps about a robot. All of it can be rebuilt from the next request.
struct RobotEntry : RobotHeader {
  // Guards `plan` and `attachments` while batch_count is above 0.
  std::mutex plan_mutex;
  PlanChain plan;
  AttachmentChain attachments;
  PictureStore pictures;

  // For the core, which alone changes batch_count. Without a batch no other thread uses the entry,
  // and an atomic instruction would wait for all earlier cache misses.
  [[nodiscard]] std::unique_lock<std::mutex> lock_plan() {
    return batch_count > 0 ? std::unique_lock(plan_mutex) : std::unique_lock<std::mutex>();
  }
};

}  // namespace fleetbrain
