#include "sim/real/hosted_arm.h"

#include <fstream>

#include "sim/real/site_guard.h"

namespace fleetbrain::sim {

HostedArm::HostedArm(const HostContext& context, Options options)
    : context_(context),
      arm_(context.arms, options.robot, options.location,
           make_robot_options(context.arms.scenario, options.location),
           std::move(options.credentials), *this),
      arm_index_(options.arm_index),
      journal_path_(std::move(options.journal_path)) {}

void HostedArm::schedule_power_on(Duration time, DiskState disk) {
  if (!arm_.is_powered_on()) {
    power_on_time_ = time;
    power_on_disk_ = disk;
    update_deadline();
  }
}

void HostedArm::power_on() {
  if (power_on_disk_ != DiskState::kKeep) {
    std::ofstream(journal_path_, std::ios::binary | std::ios::trunc)
        << (power_on_disk_ == DiskState::kStale ? stale_journal_ : "");
  }
  const std::string journal = read_journal();
  power_on_time_ = Duration::max();
  // As on a real machine, the monotonic clock starts again at each boot.
  constexpr Duration kBootDuration = 10s;
  const Duration now = read_time();
  first_tick_time_ = now;
  arm_.power_on(now, journal, {.offset = kBootDuration - now});
}

void HostedArm::power_off() {
  arm_.power_off(read_time());
  power_on_time_ = Duration::max();
  update_deadline();
}

void HostedArm::save_stale_disk() { stale_journal_ = read_journal(); }

std::string HostedArm::read_journal() const {
  Result<std::string> content = read_file(journal_path_);
  return content ? *std::move(content) : "";
}

void HostedArm::run_tick(Duration scheduled_time) {
  if (real_task_id_.empty() && scheduled_time >= first_tick_time_ &&
      arm_.run_tick(scheduled_time, read_time())) {
    if (!arm_.is_powered_on()) {
      schedule_power_on(read_time() + kCrashRestartDelay, DiskState::kKeep);
    }
    update_deadline();
  }
}

void HostedArm::handle_datagram(Radio radio, const Endpoint& source, std::string_view packet) {
  arm_.handle_datagram(read_time(), source, packet, radio);
  update_deadline();
}

void HostedArm::handle_timeout() {
  if (!arm_.is_powered_on()) {
    power_on();
  }
  arm_.handle_timeout(read_time());
  update_deadline();
}

void HostedArm::handle_journal_completion(bool is_synced) {
  is_writing_ = false;
  arm_.handle_journal_completion(read_time(), is_synced);
  update_deadline();
}

void HostedArm::update_deadline() {
  deadline_ = arm_.is_powered_on() || is_writing_ ? arm_.get_next_deadline() : power_on_time_;
}

void HostedArm::observe_assignment(const std::string& task_id) {
  if (context_.arms.scenario.tasks.run_id != 0 && !check_simulated_task(task_id)) {
    real_task_id_ = task_id;
  }
}

void HostedArm::send_datagram(Radio radio, const Endpoint& destination, std::string_view packet) {
  context_.network.send_packet(now_, arm_index_, radio, destination, packet);
}

void HostedArm::write_journal(JournalWriteMode mode, std::string_view bytes) {
  is_writing_ = true;
  context_.journal_writer.start_write({arm_index_, journal_path_, mode, std::string(bytes)});
}

}  // namespace fleetbrain::sim
