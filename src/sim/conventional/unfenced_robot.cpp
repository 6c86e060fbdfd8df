#include "sim/conventional/unfenced_robot.h"

#include <algorithm>

#include "sim/world/random_streams.h"

namespace fleetbrain::sim::conventional {

UnfencedRobot::UnfencedRobot(ModelContext& context, std::uint32_t robot,
                             const RobotLocation& location)
    : context_(context),
      robot_(robot),
      location_(location),
      random_(make_random(context.scenario.seed, RandomStream::kRobotHost, robot)),
      tick_recorder_(context.history, robot) {}

void UnfencedRobot::power_on() {
  state_ = State::kAcquiring;
  context_.history.record_event(PowerOnEvent{context_.now, robot_, location_.site,
                                             location_.robot_id, location_.access_point});
  context_.schedule_event(from_seconds(random_.draw_fraction() / context_.scenario.control.rate_hz),
                          [this] { run_period(); });
  schedule_scene_change();
}

void UnfencedRobot::power_off() {
  if (state_ != State::kOff) {
    state_ = State::kOff;
    tick_recorder_.flush_run();
    context_.history.record_event(PowerOffEvent{context_.now, robot_});
  }
}

// Also repeats the lease or resync request that is unanswered.
void UnfencedRobot::run_period() {
  context_.schedule_event(from_seconds(1 / context_.scenario.control.rate_hz),
                          [this] { run_period(); });
  if (context_.now - contact_time_ >= context_.settings.lease_timeout) {
    state_ = State::kAcquiring;
  }
  if (state_ == State::kAcquiring) {
    context_.request_lease(robot_);
  } else if (state_ == State::kResyncing) {
    context_.send_request({robot_, lease_});
  } else {
    request_chunk();
  }
}

void UnfencedRobot::request_chunk() {
  plans_.push_back({++sequence_, context_.now});
  context_.history.record_event(RequestEvent{
      context_.now, robot_, sequence_, lease_.epoch, lease_.brain, context_.settings.start_delay,
      scene_version_, context_.scenario.control.observation_bytes});
  context_.send_request({robot_, lease_, sequence_});
}

void UnfencedRobot::handle_lease(const Lease& lease) {
  if (state_ != State::kAcquiring || lease.epoch <= lease_.epoch) {
    return;
  }
  state_ = State::kResyncing;
  lease_ = lease;
  contact_time_ = context_.now;
  context_.history.record_event(GrantEvent{context_.now, robot_, lease.epoch, lease.brain});
  context_.send_request({robot_, lease_});
}

void UnfencedRobot::handle_reply(const Request& reply) {
  const bool is_from_owner = reply.lease.epoch == lease_.epoch;
  if (is_from_owner) {
    contact_time_ = context_.now;
  }
  if (reply.sequence == 0) {
    if (is_from_owner && state_ != State::kRunning) {
      state_ = State::kRunning;
      request_chunk();
    }
    return;
  }
  context_.history.record_event(
      ReplyEvent{context_.now, robot_, reply.sequence, reply.lease.epoch, reply.lease.brain});
  const auto plan = std::ranges::find(plans_, reply.sequence, &Plan::sequence);
  if (plan != plans_.end() && plan->chunk_epoch == 0 &&
      context_.now <= plan->observation_time + context_.settings.start_delay) {
    plan->chunk_epoch = reply.lease.epoch;
  }
}

void UnfencedRobot::run_tick() {
  if (state_ == State::kOff) {
    return;
  }
  const Duration now = context_.now;
  auto running = plans_.end();
  for (auto plan = plans_.begin();
       plan != plans_.end() && plan->observation_time + context_.settings.start_delay <= now;
       ++plan) {
    running = plan->chunk_epoch != 0 ? plan : running;
  }
  if (running != plans_.end() &&
      now < running->observation_time + context_.scenario.control.horizon) {
    tick_recorder_.record_tick(now, now, running->chunk_epoch, running->sequence);
    plans_.erase(plans_.begin(), running);
    return;
  }
  tick_recorder_.record_tick(now, now, 0, 0);
  while (!plans_.empty() &&
         plans_.front().observation_time + context_.settings.start_delay <= now) {
    plans_.pop_front();
  }
}

void UnfencedRobot::schedule_scene_change() {
  const double rate = context_.scenario.tasks.scene_changes_per_robot_hour;
  const double hours = rate > 0 ? random_.draw_exponential(1 / rate) : HUGE_VAL;
  if (hours > to_seconds(context_.scenario.warmup + context_.scenario.duration) / 3600) {
    return;
  }
  context_.schedule_event(scale_duration(1h, hours), [this] {
    plans_.clear();
    context_.history.record_event(SceneChangeEvent{context_.now, robot_, ++scene_version_});
    if (state_ == State::kRunning) {
      request_chunk();
    }
    schedule_scene_change();
  });
}

}  // namespace fleetbrain::sim::conventional
