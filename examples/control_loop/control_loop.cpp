// Drives an ideal toy arm until one pick is saved. Usage: control_loop CREDENTIALS JOURNAL
#include <fleetbrain/robot.h>

#include <atomic>
#include <iostream>

int main(int argc, char** argv) {
  using namespace fleetbrain;
  using enum JointType;
  if (argc != 3) {
    std::cerr << "usage: control_loop CREDENTIALS JOURNAL\n";
    return 2;
  }
  const RobotOptions options{.joints = {{"base_x", kPrismatic, -5, 5, 1.5, 8},
                                        {"base_y", kPrismatic, -5, 5, 1.5, 8},
                                        {"waist", kRevolute, -3, 3, 2.5, 15},
                                        {"shoulder", kRevolute, -1.5, 2, 2.5, 15},
                                        {"elbow", kRevolute, -2.8, 0, 2.5, 15},
                                        {"gripper", kGripper, 0, 0.1, 0.6, 12}}};
  std::atomic<bool> is_holding = false;
  const auto capture_observation = [&](std::vector<Tensor>& tensors) {  // On the session thread.
    const float scene[] = {1, 0.3F, 0.5F, 0.5F, 0, 0.6F, is_holding ? 1.0F : 0.0F, 0.8F};
    const std::string data(reinterpret_cast<const char*>(scene), sizeof(scene));
    tensors = {{"scene", ElementType::kFloat32, {8}, data}};  // Item, bin, is_holding, speed.
  };
  const auto result = RobotRuntime::start_runtime(options, {argv[1], argv[2], capture_observation});
  if (!result) {
    std::cerr << result.error().message << '\n';
    return 1;
  }
  RobotRuntime& runtime = **result;
  std::vector<double> positions = {0, 0, 0, 1, -2, 0.08};  // Read these from your arm.
  std::vector<double> velocities(positions.size());
  TickTimer timer(options.tick_period);
  std::uint64_t earlier_count = 0;  // Of the outcomes that were saved before the pick.
  for (bool is_picked = false; !is_picked; timer.wait_for_next_tick()) {
    const TickOutput output = runtime.compute_command(read_robot_clock(), {positions, velocities});
    positions.assign(output.command.positions.begin(), output.command.positions.end());
    velocities.assign(output.command.velocities.begin(), output.command.velocities.end());
    const bool was_holding = is_holding.exchange(positions.back() < 0.05);
    if (output.pick_state == PickState::kAssigned) {
      runtime.request_permit();  // After a long approach, call this near the item.
    } else if (was_holding && !is_holding) {
      runtime.set_accepting_tasks(false);
      earlier_count = runtime.get_status().counters.saved_outcome_count;
      is_picked = runtime.report_outcome(PickOutcome::kPicked);
    } else if (output.pick_state == PickState::kPermitSpent && !is_holding) {
      runtime.report_outcome(PickOutcome::kFailed);
    } else if (output.pick_state == PickState::kInterrupted && !is_holding) {
      runtime.settle_attempt(PickOutcome::kUnknown);
    }
  }
  for (RobotStatus status = runtime.get_status();
       status.counters.saved_outcome_count == earlier_count || status.unsaved_outcome_count > 0;
       status = runtime.get_status()) {
    timer.wait_for_next_tick();
  }
  std::cout << "pick saved\n";
}
