#pragma once

#include <boost/describe.hpp>
#include <cstdint>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "fleetbrain/time.h"
#include "sim/history/cellular_events.h"
#include "sim/history/rollout_events.h"
#include "sim/history/takeover_events.h"
#include "sim/history/timing_events.h"
#include "sim/history/video_events.h"

// The raw facts of a run; docs/reference/history_format.md is the reference. Every time is on the
// run's timeline, which all writers share and whose origin is arbitrary. Events may be recorded in
// any order, by any writer. `robot` is an index into list_robots() (a clone takes an unused index);
// `site`, `brain` and `fault` are indices in the scenario.
namespace fleetbrain::sim {

inline constexpr Duration kTickPeriod = 5ms;
// Version 1 lacks ActivityEvent and RequestEvent::observation_bytes. Versions 1 and 2 lack
// WorkerFailureEvent, TrackingEvent, ReplyEvent::delay and ReplyEvent::is_hold.
inline constexpr std::uint32_t kHistoryVersion = 4;

// Events of one robot.

struct PowerOnEvent {
  Duration time{};
  std::uint32_t robot = 0;
  std::uint32_t site = 0;
  std::uint32_t robot_id = 0;
  std::uint32_t access_point = 0;
};
BOOST_DESCRIBE_STRUCT(PowerOnEvent, (), (time, robot, site, robot_id, access_point))

// Also recorded when a robot stops at the end of the run.
struct PowerOffEvent {
  Duration time{};
  std::uint32_t robot = 0;
};
BOOST_DESCRIBE_STRUCT(PowerOffEvent, (), (time, robot))

// Consecutive executed ticks with one source; see TickRecorder. Skipped ticks are not recorded.
struct TickRunEvent {
  Duration time{};  // Scheduled time of the first tick; the others follow at kTickPeriod.
  std::uint32_t robot = 0;
  std::uint32_t tick_count = 0;
  std::uint64_t epoch = 0;     // As written in the running chunk; 0 for the fallback.
  std::uint64_t sequence = 0;  // 0 for the fallback.
  Duration first_lag{};        // Clock reading - scheduled time, of the first tick.
  Duration last_lag{};
  std::uint32_t late_count = 0;  // Ticks whose lag exceeds kTickPeriod.
};
BOOST_DESCRIBE_STRUCT(TickRunEvent, (),
                      (time, robot, tick_count, epoch, sequence, first_lag, last_lag, late_count))

// One transmission of a chunk request.
struct RequestEvent {
  Duration time{};  // observation_time.
  std::uint32_t robot = 0;
  std::uint64_t sequence = 0;
  std::uint64_t epoch = 0;
  std::uint32_t brain = 0;
  Duration delay{};  // start_time - observation_time.
  std::uint64_t scene_version = 0;
  std::uint32_t observation_bytes = 0;  // The data of all tensors.
};
BOOST_DESCRIBE_STRUCT(RequestEvent, (),
                      (time, robot, sequence, epoch, brain, delay, scene_version,
                       observation_bytes))

inline std::uint64_t get_boot_count(const RequestEvent& request) { return request.sequence >> 32; }

// Values of proto::GoLocal::Reason.
inline constexpr std::uint32_t kShedReason = 2;
inline constexpr std::uint32_t kInputRefusedReason = 8;
inline constexpr std::uint32_t kQuarantinedReason = 9;

// An authentic Chunk or GoLocal, before any validation: late, fenced and duplicate ones too.
struct ReplyEvent {
  Duration time{};  // The clock reading that the robot was given with the packet.
  std::uint32_t robot = 0;
  std::uint64_t sequence = 0;
  std::uint64_t epoch = 0;
  std::uint32_t brain = 0;
  bool is_chunk = true;
  std::uint32_t go_local_reason = 0;  // A value of proto::GoLocal::Reason.
  // A chunk's stamped start time - the request's observation time. If absent, the request's delay.
  std::optional<Duration> delay;
  bool is_hold = false;
};
BOOST_DESCRIBE_STRUCT(ReplyEvent, (),
                      (time, robot, sequence, epoch, brain, is_chunk, go_local_reason, delay,
                       is_hold))

// Marks the chunk's ReplyEvent of the same time as a copy that the simulator injected.
struct ChunkReplayEvent {
  Duration time{};
  std::uint32_t robot = 0;
  std::uint64_t sequence = 0;
};
BOOST_DESCRIBE_STRUCT(ChunkReplayEvent, (), (time, robot, sequence))

// An active or standby grant in a BootReply or SyncReply.
struct GrantEvent {
  Duration time{};
  std::uint32_t robot = 0;
  std::uint64_t epoch = 0;
  std::uint32_t brain = 0;
};
BOOST_DESCRIBE_STRUCT(GrantEvent, (), (time, robot, epoch, brain))

struct SceneChangeEvent {
  Duration time{};
  std::uint32_t robot = 0;
  std::uint64_t scene_version = 0;  // The new one.
};
BOOST_DESCRIBE_STRUCT(SceneChangeEvent, (), (time, robot, scene_version))

// The arm is active with this task from `time` on.
struct ActivityEvent {
  Duration time{};
  std::uint32_t robot = 0;
  std::string task_id;  // Empty for idle.
};
BOOST_DESCRIBE_STRUCT(ActivityEvent, (), (time, robot, task_id))

// Outages are not recorded per robot: they follow from FaultStartEvent and PowerOnEvent.
struct RoamingGapEvent {
  Duration time{};
  std::uint32_t robot = 0;
  Duration duration{};
};
BOOST_DESCRIBE_STRUCT(RoamingGapEvent, (), (time, robot, duration))

// UDP payload bytes that entered the link, lost ones included, in [time, time + duration].
struct TrafficEvent {
  Duration time{};
  std::uint32_t robot = 0;
  Duration duration{};  // About 1 s.
  std::uint64_t uplink_bytes = 0;
  std::uint64_t downlink_bytes = 0;
};
BOOST_DESCRIBE_STRUCT(TrafficEvent, (), (time, robot, duration, uplink_bytes, downlink_bytes))

// The change of source at a tick.
enum class Transition : std::uint8_t { kNone, kChunk, kHandover, kFallbackEntry, kFallbackExit };
BOOST_DESCRIBE_ENUM(Transition, kNone, kChunk, kHandover, kFallbackEntry, kFallbackExit)

// Maxima over all joints, and over the ticks with `transition` since its previous event.
struct MotionEvent {
  Duration time{};
  std::uint32_t robot = 0;
  Transition transition = Transition::kNone;
  double position_jump_ratio = 0;  // |position step| / (max_velocity * time step).
  double acceleration_ratio = 0;   // |velocity step| / (max_acceleration * time step).
};
BOOST_DESCRIBE_STRUCT(MotionEvent, (),
                      (time, robot, transition, position_jump_ratio, acceleration_ratio))

// The ticks in [time, time + duration] that ran a chunk and moved a joint other than the gripper.
struct TrackingEvent {
  Duration time{};
  std::uint32_t robot = 0;
  Duration duration{};
  std::uint32_t moving_tick_count = 0;
  // Those at which such a joint's command was further from the chunk than 10 ms at max_velocity.
  std::uint32_t off_plan_tick_count = 0;
};
BOOST_DESCRIBE_STRUCT(TrackingEvent, (),
                      (time, robot, duration, moving_tick_count, off_plan_tick_count))

// Events of one site's tasks.

enum class PickStep : std::uint8_t {
  kPermit,       // A SyncReply with a permit arrived.
  kGrasp,        // The gripper closed and moved the item.
  kFailedGrasp,  // The gripper closed and moved nothing.
  kPlace,        // The physical pick is complete.
  kSaved,        // A SyncReply listed the attempt's outcome, of any kind, as saved.
  kDrop,         // The item left the gripper outside the bin.
  kAssigned,     // The first tick with the attempt.
  kGiveBack,     // The arm gave the task back without a permit.
  kSpent,        // The permit ended during the closing, and the arm reported a failure.
};
BOOST_DESCRIBE_ENUM(PickStep, kPermit, kGrasp, kFailedGrasp, kPlace, kSaved, kDrop, kAssigned,
                    kGiveBack, kSpent)

struct PickEvent {
  Duration time{};
  std::uint32_t site = 0;
  std::uint32_t robot_id = 0;  // Within the site.
  std::string task_id;
  std::uint64_t attempt = 0;
  PickStep step = PickStep::kPermit;
};
BOOST_DESCRIBE_STRUCT(PickEvent, (), (time, site, robot_id, task_id, attempt, step))

enum class SubmitResult : std::uint8_t {
  kCreated,
  kDuplicate,  // Accepted before.
  kRefused,    // 429: certainly not stored.
  kUnknown,    // 503, a timeout or a failed connection.
  kRejected,   // 409 or another 4xx, which the feed's valid requests must never get.
};
BOOST_DESCRIBE_ENUM(SubmitResult, kCreated, kDuplicate, kRefused, kUnknown, kRejected)

// One task of one POST.
struct SubmitEvent {
  Duration time{};  // Of the request.
  std::uint32_t site = 0;
  Duration latency{};
  std::string task_id;
  std::int64_t pinned_robot_id = -1;  // -1 for none.
  SubmitResult result = SubmitResult::kUnknown;
};
BOOST_DESCRIBE_STRUCT(SubmitEvent, (), (time, site, latency, task_id, pinned_robot_id, result))

enum class TaskState : std::uint8_t {
  kMissing,  // 404.
  kQueued,
  kAssigned,
  kStarted,
  kPicked,
  kFailed,
  kInDoubt,
  kCancelled,
};
BOOST_DESCRIBE_ENUM(TaskState, kMissing, kQueued, kAssigned, kStarted, kPicked, kFailed, kInDoubt,
                    kCancelled)

// One task of one successful GET.
struct TaskReadEvent {
  Duration time{};  // Of the request.
  std::uint32_t site = 0;
  Duration latency{};
  std::string task_id;
  TaskState state = TaskState::kMissing;
  bool is_final = false;
};
BOOST_DESCRIBE_STRUCT(TaskReadEvent, (), (time, site, latency, task_id, state, is_final))

// The low bits of a feed position are the pick's sequence, from 1. The high bits are the low
// 30 bits of its generation, which order the generations of the years 2005 to 2037.
inline constexpr int kFeedSequenceBits = 34;

struct FeedEntry {
  std::uint64_t position = 0;
  std::string task_id;
  std::uint64_t attempt = 0;
  std::uint32_t robot_id = 0;
  friend bool operator==(const FeedEntry&, const FeedEntry&) = default;
};
BOOST_DESCRIBE_STRUCT(FeedEntry, (), (position, task_id, attempt, robot_id))

// One successful GET of the pick feed. The final read starts again after the preloaded picks, once
// it has read the tasks, and ends with an empty page.
struct FeedPageEvent {
  Duration time{};  // Of the request.
  std::uint32_t site = 0;
  Duration latency{};
  std::uint64_t after_position = 0;
  std::vector<FeedEntry> entries;
  bool is_final = false;
};
BOOST_DESCRIBE_STRUCT(FeedPageEvent, (), (time, site, latency, after_position, entries, is_final))

struct EventFeedEntry {
  std::uint64_t sequence = 0;
  std::string type;
  std::string task_id;
};
BOOST_DESCRIBE_STRUCT(EventFeedEntry, (), (sequence, type, task_id))

// One successful GET of the event feed by its one consumer, which has read to the end after the
// final read of the tasks if `is_final`.
struct EventPageEvent {
  Duration time{};  // Of the request.
  std::uint32_t site = 0;
  std::vector<EventFeedEntry> entries;
  bool is_final = false;
};
BOOST_DESCRIBE_STRUCT(EventPageEvent, (), (time, site, entries, is_final))

// The ResolveEvent::resolution of the retry of a failed task.
inline constexpr TaskState kRetryResolution = TaskState::kAssigned;

// One POST that resolves a task in doubt.
struct ResolveEvent {
  Duration time{};  // Of the request, and of the operator's inspection of the item.
  std::uint32_t site = 0;
  Duration latency{};
  std::string task_id;
  std::uint64_t attempt = 0;
  TaskState resolution = TaskState::kQueued;
  std::uint32_t status = 0;  // Of HTTP; 0 without a response.
};
BOOST_DESCRIBE_STRUCT(ResolveEvent, (), (time, site, latency, task_id, attempt, resolution, status))

// One task of one POST that purges tasks, unless it was refused.
struct PurgeEvent {
  Duration time{};  // Of the request.
  std::uint32_t site = 0;
  Duration latency{};
  std::string task_id;
  std::uint64_t attempt = 0;  // That of the pick, if the archived `state` is kPicked.
  TaskState state = TaskState::kPicked;
  Duration expiry_time{};  // Only a task that closed before this is older than the retention.
};
BOOST_DESCRIBE_STRUCT(PurgeEvent, (), (time, site, latency, task_id, attempt, state, expiry_time))

// The final read showed the task with an alarm. Only runs with a retention period record it.
struct AlarmEvent {
  Duration time{};
  std::uint32_t site = 0;
  std::string task_id;
  std::string alarm;
};
BOOST_DESCRIBE_STRUCT(AlarmEvent, (), (time, site, task_id, alarm))

// The final read showed the task as picked by `attempt`. Only runs with a retention period record
// it.
struct FinalPickEvent {
  Duration time{};
  std::uint32_t site = 0;
  std::string task_id;
  std::uint64_t attempt = 0;
};
BOOST_DESCRIBE_STRUCT(FinalPickEvent, (), (time, site, task_id, attempt))

// The client submits a picked and purged task again. Before history version 4 it was a new task.
struct IdReuseEvent {
  Duration time{};
  std::uint32_t site = 0;
  std::string task_id;
  Duration release_time{};        // Of the purge.
  std::uint64_t max_attempt = 0;  // That of the pick.
};
BOOST_DESCRIBE_STRUCT(IdReuseEvent, (), (time, site, task_id, release_time, max_attempt))

// The ledger stopped for a restore, a forced recovery or a reinstatement.
struct LedgerResetEvent {
  Duration time{};
  std::uint32_t site = 0;
  Duration retained_time{};  // The next generation must hold all that was confirmed before this.
};
BOOST_DESCRIBE_STRUCT(LedgerResetEvent, (), (time, site, retained_time))

// One POST that resumes a site, unless it was refused.
struct ResumeEvent {
  Duration time{};  // Of the response or the timeout.
  std::uint32_t site = 0;
  std::uint32_t generation = 0;
  std::vector<std::uint32_t> accepted_robot_ids;  // Their erased picks may run again.
};
BOOST_DESCRIBE_STRUCT(ResumeEvent, (), (time, site, generation, accepted_robot_ids))

// Events of the whole run. Each machine may record its own copy, or its own brains' share.

enum class Phase : std::uint8_t { kWarmup, kMeasurement, kDrain, kFinalRead };
BOOST_DESCRIBE_ENUM(Phase, kWarmup, kMeasurement, kDrain, kFinalRead)

// The start of a phase.
struct PhaseEvent {
  Duration time{};
  Phase phase = Phase::kWarmup;
};
BOOST_DESCRIBE_STRUCT(PhaseEvent, (), (time, phase))

// The members of a site's ledger from `time` on.
struct ReplicasEvent {
  Duration time{};
  std::uint32_t site = 0;
  std::vector<std::uint32_t> brains;
};
BOOST_DESCRIBE_STRUCT(ReplicasEvent, (), (time, site, brains))

// A replica stopped until its brain's next start, because the brain's build is too old for the
// ledger.
struct ReplicaOutdatedEvent {
  Duration time{};
  std::uint32_t site = 0;
  std::uint32_t brain = 0;
};
BOOST_DESCRIBE_STRUCT(ReplicaOutdatedEvent, (), (time, site, brain))

struct FaultStartEvent {
  Duration time{};
  std::uint32_t fault = 0;
  std::vector<std::uint32_t> brains;  // The resolved target.
  std::vector<std::uint32_t> robots;  // Those of a robot_ fault.
};
BOOST_DESCRIBE_STRUCT(FaultStartEvent, (), (time, fault, brains, robots))

// For a kill or a drain, the restart. A fault without this event lasts to the end of the run.
struct FaultEndEvent {
  Duration time{};
  std::uint32_t fault = 0;
};
BOOST_DESCRIBE_STRUCT(FaultEndEvent, (), (time, fault))

// A further brain starts. Its model is warm after its zone's start delay.
struct BrainStartEvent {
  Duration time{};
  std::uint32_t brain = 0;  // The next unused index.
  std::uint32_t zone = 0;
  std::uint32_t rack = 0;
};
BOOST_DESCRIBE_STRUCT(BrainStartEvent, (), (time, brain, zone, rack))

// The autoscaler sends SIGTERM to the brain, which never returns.
struct BrainTerminationEvent {
  Duration time{};
  std::uint32_t brain = 0;
};
BOOST_DESCRIBE_STRUCT(BrainTerminationEvent, (), (time, brain))

// A brain that has had a SIGTERM has ended, by itself or by the SIGKILL after its notice.
struct BrainExitEvent {
  Duration time{};
  std::uint32_t brain = 0;
};
BOOST_DESCRIBE_STRUCT(BrainExitEvent, (), (time, brain))

// The run uses real processes and real time.
struct RealTimeEvent {
  Duration time{};
};
BOOST_DESCRIBE_STRUCT(RealTimeEvent, (), (time))

// One brain process, from the operating system.
struct BrainUsageEvent {
  Duration time{};
  std::uint32_t brain = 0;
  Duration cpu_time{};  // Within the measured time; the checker adds all events.
  std::uint64_t max_rss_bytes = 0;
};
BOOST_DESCRIBE_STRUCT(BrainUsageEvent, (), (time, brain, cpu_time, max_rss_bytes))

// A batch that raised, overran, crashed or hung.
struct WorkerFailureEvent {
  Duration time{};  // The start of the batch.
  std::uint32_t brain = 0;
  Duration duration{};                // Until the worker can run another batch.
  std::vector<std::uint32_t> robots;  // Those whose inputs caused it.
};
BOOST_DESCRIBE_STRUCT(WorkerFailureEvent, (), (time, brain, duration, robots))

// A breach that only the simulator can see, such as an acknowledgement before a majority's sync.
struct ViolationEvent {
  Duration time{};
  std::string promise;  // "P1" to "P8".
  std::string message;
};
BOOST_DESCRIBE_STRUCT(ViolationEvent, (), (time, promise, message))

// The run could not be made as specified, such as a fault that could not be applied.
struct RunErrorEvent {
  Duration time{};
  std::string message;
};
BOOST_DESCRIBE_STRUCT(RunErrorEvent, (), (time, message))

// Events about a site's brains belong to the run.
template <typename T>
concept SiteEvent = requires(T event) {
  event.site;
}
&&!std::is_same_v<T, ReplicasEvent> && !std::is_same_v<T, ReplicaOutdatedEvent> &&
    !std::is_same_v<T, RolloutEvent>;

// An alternative's index is its type code in the file, so new ones go last.
using Event =
    std::variant<PowerOnEvent, PowerOffEvent, TickRunEvent, RequestEvent, ReplyEvent, GrantEvent,
                 SceneChangeEvent, RoamingGapEvent, TrafficEvent, MotionEvent, PickEvent,
                 SubmitEvent, TaskReadEvent, FeedPageEvent, PhaseEvent, ReplicasEvent,
                 FaultStartEvent, FaultEndEvent, BrainUsageEvent, ViolationEvent, RunErrorEvent,
                 ResolveEvent, LedgerResetEvent, ActivityEvent, RealTimeEvent, ChunkReplayEvent,
                 WorkerFailureEvent, TrackingEvent, ReplicaOutdatedEvent, ResumeEvent,
                 EventPageEvent, PurgeEvent, IdReuseEvent, AlarmEvent, FinalPickEvent,
                 BrainStartEvent, BrainTerminationEvent, BrainExitEvent, ChunkTimingEvent,
                 FrameEvent, PictureEvent, TraceReadEvent, RolloutEvent, TakeoverEvent,
                 CellularTrafficEvent, JournalLossEvent>;

}  // namespace fleetbrain::sim
