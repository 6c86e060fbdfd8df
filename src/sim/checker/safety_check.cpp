#include <fmt/format.h>

#include <map>

#include "sim/checker/robot_checks.h"

namespace fleetbrain::sim {
namespace {

class SafetyCheck {
 public:
  SafetyCheck(const RobotHistory& robot, Totals& totals) : robot_(robot), totals_(totals) {
    // The robot measures the horizon on its own clock, which may drift from the run's timeline.
    const Scenario& scenario = *robot.context.scenario;
    const double drift = scenario.virtual_time.clock_drift_ppm * 1e-6;
    tolerance_ = drift > 0 ? scale_duration(scenario.control.horizon, 2 * drift) + 1us : 0s;
  }

  void check_owners() {
    for (const GrantEvent& grant : robot_.events.grants) {
      check_owner(grant);
    }
    for (const RequestEvent& request : robot_.events.requests) {
      check_owner(request);
      const RequestEvent& first = robot_.find_exchange(request.sequence)->request;
      if (request.brain != first.brain || request.epoch != first.epoch) {
        report_violation(request.time, "P6",
                         "sequence={} was sent under epoch={} and under epoch={}", request.sequence,
                         first.epoch, request.epoch);
      } else if (request.time > first.time + tolerance_) {
        report_violation(request.time, "P2", "sequence={} was used for two observations",
                         request.sequence);
      }
    }
    for (const ReplyEvent& reply : robot_.events.replies) {
      if (reply.is_chunk) {
        check_owner(reply);
      }
    }
  }

  void check_request_order() {
    for (std::size_t index = 1; index < robot_.exchanges.size(); ++index) {
      const RequestEvent& lower = robot_.exchanges[index - 1].request;
      const RequestEvent& higher = robot_.exchanges[index].request;
      if (lower.time > higher.time) {
        report_violation(lower.time, "P2", "sequence={} was issued after sequence={}",
                         lower.sequence, higher.sequence);
      }
    }
  }

  void check_ticks() {
    for (const Boot& boot : robot_.boots) {
      const TickRunEvent* previous_run = nullptr;
      for (const TickSpan& span : boot.spans) {
        if (span.run == nullptr) {
          continue;
        }
        if (span.run->epoch != 0 || span.run->sequence != 0) {
          check_order(boot, *span.run);
          // check_takeovers has the rules for an operator's chunks.
          if (!robot_.is_takeover_epoch(span.run->epoch)) {
            check_chunk(boot, *span.run, previous_run);
          }
        }
        previous_run = span.run;
      }
    }
  }

 private:
  template <typename... Arguments>
  void report_violation(Duration time, const char* promise, fmt::format_string<Arguments...> format,
                        Arguments&&... arguments) {
    robot_.report_violation(totals_, time, promise,
                            fmt::format(format, std::forward<Arguments>(arguments)...));
  }

  void check_owner(const auto& event) {
    const std::uint32_t brain = owners_.try_emplace(event.epoch, event.brain).first->second;
    if (brain != event.brain) {
      report_violation(event.time, "P6", "epoch={} names brain={} and brain={}", event.epoch, brain,
                       event.brain);
    }
  }

  void check_order(const Boot& boot, const TickRunEvent& run) {
    if (run.epoch < max_epoch_) {
      const bool is_same_boot = adoption_time_ >= boot.interval.start;
      report_violation(run.time, is_same_boot ? "P1" : "P2",
                       "a chunk of epoch={} ran after epoch={}", run.epoch, max_epoch_);
      if (is_same_boot && owners_[run.epoch] != owners_[max_epoch_]) {
        report_violation(run.time, "P6",
                         "brain={} steered the robot again after brain={} had taken over",
                         owners_[run.epoch], owners_[max_epoch_]);
      }
    } else {
      max_epoch_ = run.epoch;
      adoption_time_ = run.time;
    }
    if (run.sequence < max_sequence_) {
      report_violation(run.time, "P2", "sequence={} ran after sequence={}", run.sequence,
                       max_sequence_);
    }
    max_sequence_ = std::max(max_sequence_, run.sequence);
  }

  void check_chunk(const Boot& boot, const TickRunEvent& run, const TickRunEvent* previous_run) {
    const Duration first_time = run.time + run.first_lag;
    const Exchange* exchange = robot_.find_exchange(run.sequence);
    if (exchange == nullptr || exchange->request.time < boot.interval.start) {
      report_violation(first_time, "P1", "sequence={} ran, but this boot never requested it",
                       run.sequence);
    } else if (exchange->request.epoch != run.epoch) {
      report_violation(first_time, "P1",
                       "sequence={} ran under epoch={}, but was requested under epoch={}",
                       run.sequence, run.epoch, exchange->request.epoch);
    } else if (exchange->chunk == nullptr || exchange->chunk->time > first_time) {
      report_violation(first_time, "P1",
                       "sequence={} ran before a chunk of epoch={} had arrived for it",
                       run.sequence, run.epoch);
    } else {
      if (!robot_.context.is_pool_brain(exchange->chunk->brain)) {
        report_violation(first_time, "P6", "sequence={} ran, but brain={} is not in pool={}",
                         run.sequence, exchange->chunk->brain,
                         format_pool_name(robot_.context.pool));
      }
      check_times(*exchange, first_time, get_last_tick_time(run));
      if (previous_run != nullptr &&
          run.sequence > std::exchange(started_sequence_, run.sequence)) {
        check_first_tick(*exchange, get_last_tick_time(*previous_run), first_time);
      }
    }
  }

  static Duration get_last_tick_time(const TickRunEvent& run) {
    return run.time + (run.tick_count - 1) * kTickPeriod + run.last_lag;
  }

  // A chunk starts on time or never. One that arrived late is left to P7.
  void check_first_tick(const Exchange& exchange, Duration previous_tick_time,
                        Duration first_time) {
    const Duration start_time = exchange.get_start_time(*exchange.chunk);
    if (previous_tick_time >= start_time + tolerance_ &&
        exchange.chunk->time <= std::min(start_time, previous_tick_time - 1ns)) {
      report_violation(first_time, "P2",
                       "sequence={} first ran {:.3f} ms after its start time, and not at the first "
                       "tick after it",
                       exchange.request.sequence, to_milliseconds(first_time - start_time));
    }
  }

  void check_times(const Exchange& exchange, Duration first_time, Duration last_time) {
    const RequestEvent& request = exchange.request;
    const Duration start_time = exchange.get_start_time(*exchange.chunk);
    if (exchange.chunk->time > start_time + tolerance_) {
      report_violation(first_time, "P7",
                       "sequence={} ran although it arrived {:.3f} ms after its start time",
                       request.sequence, to_milliseconds(exchange.chunk->time - start_time));
    }
    if (first_time < start_time - tolerance_) {
      report_violation(first_time, "P2", "sequence={} ran {:.3f} ms before its start time",
                       request.sequence, to_milliseconds(start_time - first_time));
    }
    const Duration expiry = request.time + robot_.context.scenario->control.horizon;
    if (last_time > expiry + tolerance_) {
      report_violation(expiry, "P1", "sequence={} ran until {:.3f} ms after its expiry",
                       request.sequence, to_milliseconds(last_time - expiry));
    }
    if (const Duration scene_end = robot_.get_scene_end(request); last_time > scene_end) {
      report_violation(scene_end, "P7", "sequence={} ran until {:.3f} ms after a scene change",
                       request.sequence, to_milliseconds(last_time - scene_end));
    }
  }

  const RobotHistory& robot_;
  Totals& totals_;
  Duration tolerance_{};
  std::map<std::uint64_t, std::uint32_t> owners_;
  std::uint64_t max_epoch_ = 0;
  Duration adoption_time_{};  // Of the latest run under max_epoch_.
  std::uint64_t max_sequence_ = 0;
  std::uint64_t started_sequence_ = 0;  // Of the latest run of a chunk.
};

}  // namespace

void check_motion_safety(const RobotHistory& robot, Totals& totals) {
  SafetyCheck check(robot, totals);
  check.check_owners();
  check.check_request_order();
  check.check_ticks();
}

}  // namespace fleetbrain::sim
