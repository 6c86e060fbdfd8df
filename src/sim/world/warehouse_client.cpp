#include "sim/world/warehouse_client.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "sim/world/random_streams.h"

namespace fleetbrain::sim {
namespace {

// A late report of a failed grasp, even a replayed one of an earlier boot, requeues a task in
// doubt. A run that must finish every task therefore waits until no such report can be on its way.
Duration get_late_outcome_timeout(const Scenario& scenario) {
  if (scenario.virtual_time.resolves_doubts) {
    return scenario.drain;  // The operator can requeue such a task at any time.
  }
  return scenario.virtual_time.requires_full_recovery
             ? std::min<Duration>(kMaxReplayDelay + kMaxOutlierDelay + 1s, scenario.drain / 2)
             : Duration{};
}

}  // namespace

WarehouseClient::WarehouseClient(const Scenario& scenario, std::uint32_t site, std::string token,
                                 HttpTransport& transport, HistoryWriter& history)
    : site_(site),
      history_(history),
      feed_(scenario, site),
      caller_({site, scenario.sites[site].name, std::move(token),
               get_zone_brains(scenario, scenario.sites[site].home_zone)},
              make_random(scenario.seed, RandomStream::kWarehouse, 2 * site), transport),
      submitter_(scenario, site, caller_, history),
      reader_(scenario, site, make_random(scenario.seed, RandomStream::kWarehouse, 2 * site + 1),
              caller_, history),
      rollouts_(scenario, site, caller_, history),
      late_outcome_timeout_(get_late_outcome_timeout(scenario)) {}

void WarehouseClient::start_phase(Duration now, Phase phase) {
  rollouts_.start_phase(now, phase);
  has_arrivals_ = phase == Phase::kWarmup || phase == Phase::kMeasurement;
  if (phase == Phase::kWarmup) {
    reader_.start_polling(now);
  } else if (phase == Phase::kDrain) {
    next_status_time_ = now;
    burst_times_.erase(burst_times_.upper_bound(now), burst_times_.end());
    late_outcome_deadline_ = now + late_outcome_timeout_;
  } else if (phase == Phase::kFinalRead) {
    submitter_.stop_submitting();
    is_final_read_due_ = true;
  }
  if (phase != Phase::kMeasurement) {
    schedule_arrival(now);
  }
}

void WarehouseClient::start_fault(Duration now, const Fault& fault) {
  if (fault.site == site_ && fault.kind == FaultKind::kBadTasks) {
    for (std::uint32_t index = 0; index < fault.count; ++index) {
      add_task(now, fault.defect);
    }
  } else if (fault.site == site_ && fault.kind == FaultKind::kTaskBurst) {
    for (std::uint32_t index = 0; index < fault.count; ++index) {
      burst_times_.insert(now + fault.duration / fault.count * index);
    }
  } else if (fault.site == site_ && fault.kind == FaultKind::kRobotJoin) {
    feed_.add_robots(fault.count);
    schedule_arrival(now);
  } else if (feed_.get_load().apply_fault(now, fault, site_)) {
    schedule_arrival(now);
  }
}

void WarehouseClient::read_demand(Duration now, PoolController& pool) {
  caller_.call_api(now, "/status", {}, [this, &pool](const ApiReply& reply) {
    if (reply.status != 200) {
      return;
    }
    std::map<std::string, double> brain_counts;
    for (const nlohmann::json& zone : reply.body.at("zones")) {
      if (const auto name = zone.at("name").get<std::string>();
          zone.at("pool") == pool.get_pool_name(name)) {
        brain_counts[name] = zone.at("desired_brains").get<double>();
      }
    }
    pool.set_site_demand(reply.get_time(), site_, brain_counts);
  });
}

void WarehouseClient::handle_response(Duration now, std::uint64_t request_id,
                                      const std::optional<HttpResponse>& response) {
  try {
    caller_.handle_response(now, request_id, response);
  } catch (const nlohmann::json::exception& error) {
    history_.record_event(
        RunErrorEvent{now, std::string("an API response is malformed: ") + error.what()});
    has_failed_ = true;
  }
}

void WarehouseClient::handle_timeout(Duration now) {
  caller_.handle_timeout(now);
  while (!burst_times_.empty() && *burst_times_.begin() <= now) {
    add_task(now);
    burst_times_.erase(burst_times_.begin());
  }
  while (next_arrival_time_ <= now) {
    add_task(now);
    schedule_arrival(next_arrival_time_);
  }
  submitter_.handle_timeout(now);
  if (is_final_read_due_ && !submitter_.has_requests_in_flight()) {
    is_final_read_due_ = false;
    reader_.start_final_read(now);
  }
  reader_.handle_timeout(now);
  rollouts_.handle_timeout(now);
  if (next_status_time_ <= now) {
    poll_open_tasks(now);
  }
}

Duration WarehouseClient::get_next_deadline() const {
  if (is_final_read_due_ && !submitter_.has_requests_in_flight()) {
    return Duration{};
  }
  const Duration next_burst_time = burst_times_.empty() ? Duration::max() : *burst_times_.begin();
  return std::min({next_burst_time, next_arrival_time_, next_status_time_,
                   caller_.get_next_deadline(), submitter_.get_next_deadline(),
                   reader_.get_next_deadline(), rollouts_.get_next_deadline()});
}

void WarehouseClient::poll_open_tasks(Duration now) {
  constexpr Duration kStatusInterval = 200ms;
  if (submitter_.has_unaccepted_tasks()) {
    next_status_time_ = now + kStatusInterval;
    return;
  }
  next_status_time_ = Duration::max();
  caller_.call_api(now, "/status", {}, [this, kStatusInterval](const ApiReply& reply) {
    if (reply.status == 200) {
      const nlohmann::json& counts = reply.body.at("tasks");
      status_request_time_ = reply.request_time;
      is_drained_ = counts.at("queued") == 0 && counts.at("assigned") == 0 &&
                    counts.at("started") == 0 &&
                    (reply.request_time >= late_outcome_deadline_ || counts.at("in_doubt") == 0);
    }
    next_status_time_ = reply.get_time() + kStatusInterval;
  });
}

void WarehouseClient::add_task(Duration now, std::optional<TaskDefect> defect) {
  FeedTask task = feed_.draw_task();
  task.defect = defect;
  submitter_.add_task(now, task);
  reader_.set_task_count(submitter_.get_task_count());
}

void WarehouseClient::schedule_arrival(Duration previous_time) {
  const auto interval = has_arrivals_ ? feed_.draw_interval(previous_time) : std::nullopt;
  next_arrival_time_ = interval ? previous_time + *interval : Duration::max();
}

}  // namespace fleetbrain::sim
