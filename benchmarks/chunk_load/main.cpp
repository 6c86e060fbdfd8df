// Runs LoadArms on one thread, and prints a line of totals for each 100 ms from START_S.
#include <fmt/format.h>

#include <CLI/App.hpp>
#include <CLI/Config.hpp>
#include <CLI/Formatter.hpp>
#include <ctime>
#include <deque>
#include <queue>
#include <thread>

#include "config/config_file.h"
#include "config/secrets.h"
#include "load_arm.h"
#include "support/common/check.h"
#include "support/common/prefetch.h"

namespace fleetbrain {
namespace {

// The thread sleeps instead of waiting for packets, so that the brain does not pay for waking it.
constexpr Duration kPollInterval = 2ms;
constexpr Duration kReportInterval = 100ms;

// Times are on the boot clock.
struct Arguments {
  std::string config_path;
  std::uint32_t brain_id = 0;
  std::uint32_t first_robot_id = 0;
  std::uint32_t robot_count = 0;
  double boot_end_s = 0;
  double start_s = 0;
  double end_s = 0;
  std::uint32_t copy_count = 0;
  std::uint32_t observation_bytes = 256;
};

class ArmLoop {
 public:
  explicit ArmLoop(LoadGroup& group) : group_(group) {}

  void add_arms(const Arguments& arguments) {
    first_robot_id_ = arguments.first_robot_id;
    const RobotTime now = read_robot_clock();
    const RobotTime start_time{from_seconds(arguments.start_s)};
    const Duration boot_duration = RobotTime{from_seconds(arguments.boot_end_s)} - now;
    const Duration period = from_seconds(1 / group_.config.control.rate_hz);
    for (std::uint32_t index = 0; index < arguments.robot_count; ++index) {
      const RobotId robot_id{arguments.first_robot_id + index};
      arms_.emplace_back(group_, robot_id, now + boot_duration * index / arguments.robot_count,
                         start_time + period * index / arguments.robot_count,
                         RobotTime{from_seconds(arguments.end_s)});
      deadlines_.push_back(RobotTime::max());
      schedule_arm(index);
    }
  }

  void run_until(RobotTime end_time) {
    for (RobotTime now; (now = read_robot_clock()) < end_time;) {
      receive_packets();
      run_timers(now);
      if (timers_.empty() || timers_.top().first > now) {
        std::this_thread::sleep_for(now + kPollInterval - read_robot_clock());
      }
    }
  }

 private:
  using Timer = std::pair<RobotTime, std::uint32_t>;

  // Two passes, because the second reads what the first loads.
  void prefetch_arms() const {
    for (const std::uint32_t index : indices_) {
      prefetch_object(arms_.at(index));
    }
    for (const std::uint32_t index : indices_) {
      arms_[index].prefetch_buffers();
    }
  }

  void receive_packets() {
    do {
      const std::span<const std::string_view> packets = group_.socket.receive_batch();
      indices_.clear();
      for (const std::string_view packet : packets) {
        indices_.push_back(parse_packet_identity(packet).value().robot_id.value - first_robot_id_);
      }
      prefetch_arms();
      const RobotTime now = read_robot_clock();
      for (std::size_t position = 0; position < packets.size(); ++position) {
        arms_[indices_[position]].receive_packet(now, packets[position]);
        schedule_arm(indices_[position]);
      }
    } while (indices_.size() == FleetSocket::kBatchSize);
  }

  void run_timers(RobotTime end_time) {
    indices_.clear();
    for (; indices_.size() < FleetSocket::kBatchSize && !timers_.empty() &&
           timers_.top().first <= end_time;
         timers_.pop()) {
      if (const auto [deadline, index] = timers_.top(); deadlines_[index] == deadline) {
        deadlines_[index] = RobotTime::max();
        indices_.push_back(index);
      }
    }
    prefetch_arms();
    const RobotTime now = read_robot_clock();
    for (const std::uint32_t index : indices_) {
      arms_[index].handle_timeout(now);
      schedule_arm(index);
    }
    group_.socket.flush_batch();
  }

  // A timer that has become too early stays, and finds nothing to do.
  void schedule_arm(std::uint32_t index) {
    if (const RobotTime deadline = arms_[index].get_next_deadline(); deadline < deadlines_[index]) {
      timers_.emplace(deadlines_[index] = deadline, index);
    }
  }

  LoadGroup& group_;
  std::uint32_t first_robot_id_ = 0;
  std::vector<std::uint32_t> indices_;  // Of the arms of one batch.
  std::deque<LoadArm> arms_;
  std::vector<RobotTime> deadlines_;  // Of each arm's valid timer.
  std::priority_queue<Timer, std::vector<Timer>, std::greater<>> timers_;
};

Result<> run_program(const Arguments& arguments) {
  const Result<ConfigFile> config = load_config_file(arguments.config_path);
  RETURN_IF_ERROR(config);
  const Result<SecretKey> secret = load_cluster_secret(config->get_secrets_directory());
  RETURN_IF_ERROR(secret);
  const BrainConfig* brain = config->cluster.find_brain(BrainId{arguments.brain_id});
  if (brain == nullptr || !is_loopback(brain->robot_endpoint)) {
    return Error{fmt::format("brain_id={} is not a brain on loopback", arguments.brain_id)};
  }
  const auto socket = FleetSocket::open_socket(brain->robot_endpoint);
  RETURN_IF_ERROR(socket);
  LoadGroup group{config->cluster,
                  *secret,
                  brain->robot_endpoint,
                  **socket,
                  arguments.copy_count,
                  Tensor{"padding",
                         ElementType::kUint8,
                         {arguments.observation_bytes},
                         std::string(arguments.observation_bytes, 'x')}};
  ArmLoop loop(group);
  loop.add_arms(arguments);
  fmt::print("time_s cpu_s requests chunks unusable wrong refusals probes\n");
  for (RobotTime time{from_seconds(arguments.start_s)};
       time < RobotTime{from_seconds(arguments.end_s)}; time += kReportInterval) {
    loop.run_until(time);
    const LoadCounts& counts = group.counts;
    fmt::print("{:.4f} {:.6f} {} {} {} {} {} {}\n",
               to_seconds(read_robot_clock().time_since_epoch()),
               static_cast<double>(std::clock()) / CLOCKS_PER_SEC, counts.request_count,
               counts.chunk_count, counts.unusable_count, counts.wrong_count, counts.refusal_count,
               counts.probe_count);
  }
  return {};
}

}  // namespace
}  // namespace fleetbrain

int main(int argument_count, char** argument_values) {
  fleetbrain::Arguments arguments;
  CLI::App app("Request and check the chunks of many arms");
  app.add_option("config", arguments.config_path)->required();
  app.add_option("brain_id", arguments.brain_id)->required();
  app.add_option("first_robot_id", arguments.first_robot_id)->required();
  app.add_option("robot_count", arguments.robot_count)->required();
  app.add_option("boot_end_s", arguments.boot_end_s, "The arms boot one by one until then")
      ->required();
  app.add_option("start_s", arguments.start_s, "Of their requests")->required();
  app.add_option("end_s", arguments.end_s)->required();
  app.add_option("--copies", arguments.copy_count, "Extra copies of each request and chunk");
  app.add_option("--observation-bytes", arguments.observation_bytes);
  CLI11_PARSE(app, argument_count, argument_values);
  const auto result = fleetbrain::run_program(arguments);
  if (!result) {
    fmt::print(stderr, "error: {}\n", result.error().message);
  }
  return result ? 0 : 1;
}
