#pragma once

#include <filesystem>
#include <optional>
#include <string>

#include "sim/arm/simulated_arm.h"
#include "sim/real/arm_network.h"
#include "sim/real/control_channel.h"
#include "sim/real/journal_writer.h"

namespace fleetbrain::sim {

// What the arms of one robot host share. It and its referents outlive them.
struct HostContext {
  ArmContext arms;
  const ControlSubscriber& timeline;
  ArmNetwork& network;
  JournalWriter& journal_writer;
};

// A SimulatedArm with a real socket, a real journal file and the real clock.
class HostedArm final : private ArmEnvironment {
 public:
  struct Options {
    std::size_t arm_index = 0;  // In the ArmNetwork, and the tag of its journal writes.
    std::uint32_t robot = 0;
    RobotLocation location;
    RobotCredentials credentials;
    std::filesystem::path journal_path;
  };

  HostedArm(const HostContext& context, Options options);

  // The arm powers on in handle_timeout, once `time` has passed and its disk is idle.
  void schedule_power_on(Duration time, DiskState disk);
  void power_off();
  // Keeps the disk's present content for a later DiskState::kStale.
  void save_stale_disk();

  void run_tick(Duration scheduled_time);
  void handle_datagram(Radio radio, const Endpoint& source, std::string_view packet);
  void handle_timeout();
  void handle_journal_completion(bool is_synced);
  [[nodiscard]] Duration get_next_deadline() const { return deadline_; }
  SimulatedArm& get_arm() { return arm_; }
  // Empty unless the arm has been assigned a real task of a running cluster. It then runs no tick.
  [[nodiscard]] const std::string& get_real_task_id() const { return real_task_id_; }

 private:
  void observe_assignment(const std::string& task_id) override;
  void send_datagram(Radio radio, const Endpoint& destination, std::string_view packet) override;
  void write_journal(JournalWriteMode mode, std::string_view bytes) override;
  void power_on();
  void update_deadline();
  Duration read_time() { return now_ = context_.timeline.get_time(); }
  [[nodiscard]] std::string read_journal() const;

  Duration deadline_ = Duration::max();
  const HostContext& context_;
  Duration now_{};  // The time of the call into arm_ that is in progress.
  Duration first_tick_time_{};
  SimulatedArm arm_;
  std::size_t arm_index_;
  std::filesystem::path journal_path_;
  std::string stale_journal_;
  std::string real_task_id_;
  bool is_writing_ = false;
  Duration power_on_time_ = Duration::max();
  DiskState power_on_disk_ = DiskState::kKeep;
};

}  // namespace fleetbrain::sim
