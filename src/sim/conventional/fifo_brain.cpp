#include "sim/conventional/fifo_brain.h"

#include <algorithm>
#include <utility>

#include "policy/simulated/batch_delay.h"
#include "sim/world/random_streams.h"

namespace fleetbrain::sim::conventional {

FifoBrain::FifoBrain(ModelContext& context, std::uint32_t brain)
    : context_(context),
      random_(make_random(context.scenario.seed, RandomStream::kBrain, brain)),
      batch_delay_(context.scenario.policy.delay) {}

void FifoBrain::handle_request(const Request& request) {
  if (is_killed_) {
    return;
  }
  const bool is_resync = request.sequence == 0;
  const std::uint32_t slot_count = is_resync ? context_.settings.resync_slot_count : 1;
  const auto queued = std::ranges::find_if(queue_, [&](const Job& job) {
    return job.request.robot == request.robot && (job.request.sequence == 0) == is_resync;
  });
  if (queued == queue_.end()) {
    queue_.push_back({request, slot_count});
    start_batches();
  } else if (is_resync || context_.settings.replaces_queued_request) {
    queued->request = request;
  }
}

void FifoBrain::start_batches() {
  const Scenario& scenario = context_.scenario;
  while (!is_paused_ && !queue_.empty() && busy_worker_count_ < scenario.brains.worker_count) {
    std::vector<Request> requests;
    std::uint32_t batch_size = 0;
    while (!queue_.empty() && batch_size < scenario.policy.max_batch) {
      Job& job = queue_.front();
      const std::uint32_t slot_count =
          std::min(job.slot_count, scenario.policy.max_batch - batch_size);
      batch_size += slot_count;
      job.slot_count -= slot_count;
      if (job.slot_count == 0) {
        requests.push_back(job.request);
        queue_.pop_front();
      }
    }
    ++busy_worker_count_;
    const Duration delay =
        batch_size > 0 ? draw_batch_delay(batch_delay_, batch_size, random_) : Duration{};
    context_.schedule_event(delay,
                            [this, kill_count = kill_count_, requests = std::move(requests)] {
                              if (kill_count == kill_count_) {
                                finish_batch(requests);
                              }
                            });
  }
}

void FifoBrain::finish_batch(const std::vector<Request>& requests) {
  if (is_paused_) {
    paused_batches_.push_back(requests);
    return;
  }
  --busy_worker_count_;
  for (const Request& request : requests) {
    context_.send_reply(request);
  }
  start_batches();
}

void FifoBrain::set_killed(bool is_killed) {
  is_killed_ = is_killed;
  is_paused_ = false;
  ++kill_count_;
  queue_.clear();
  paused_batches_.clear();
  busy_worker_count_ = 0;
  update_silence();
}

void FifoBrain::set_paused(bool is_paused) {
  is_paused_ = is_paused;
  update_silence();
  for (const std::vector<Request>& requests : std::exchange(paused_batches_, {})) {
    finish_batch(requests);
  }
  start_batches();
}

void FifoBrain::set_batch_time_factor(double factor) {
  batch_delay_ = scale_batch_delay(context_.scenario.policy.delay, factor);
}

void FifoBrain::update_silence() {
  if (!is_killed_ && !is_paused_) {
    silence_start_.reset();
  } else if (!silence_start_) {
    silence_start_ = context_.now;
  }
}

bool FifoBrain::is_registered() const {
  // The last heartbeat precedes the fault, as a robot's last chunk does.
  const Duration heartbeat_interval = from_seconds(1 / context_.scenario.control.rate_hz);
  return !silence_start_ ||
         context_.now - *silence_start_ < context_.settings.lease_timeout - heartbeat_interval;
}

}  // namespace fleetbrain::sim::conventional
