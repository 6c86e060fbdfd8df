#include "sim/virtual/robot_takeover.h"

#include <fmt/core.h>

#include "policy/simulated/toy_arm.h"

namespace fleetbrain::sim {
namespace {

using nlohmann::json;

constexpr int kTakeoverPhaseCount = 3;

// 404: the robot has never booted. 409: its SDK or the site's ledger version is too old.
bool is_definite_status(int status) { return status == 200 || status == 404 || status == 409; }

// The fingers are around an item that they no longer press, so moving the arm would drop it.
bool is_releasing_item(const WorkCell& cell) {
  return cell.get_scene().is_holding &&
         (!cell.has_gripping_force() || cell.get_command().velocities[toy_arm::kGripper] > 0);
}

class TakeoverPlanner {
 public:
  TakeoverPlanner(OperatorContext& context, std::uint32_t fault_index)
      : context_(context),
        fault_index_(fault_index),
        robot_(context.fleet.get_fault_robots(fault_index).front()),
        location_(context.fleet.get_location(robot_)) {}

  Procedure plan_procedure() {
    const Duration duration = context_.scenario.faults[fault_index_].duration / kTakeoverPhaseCount;
    Procedure procedure{start_session(), steer_robot(duration)};
    for (int phase = 1; phase < kTakeoverPhaseCount; ++phase) {
      const std::size_t choice = context_.random.draw_index(4);
      if (choice == 0) {
        procedure.push_back(context_.wait_for(duration));
        continue;
      }
      if (choice == 1) {
        procedure.emplace_back([&context = context_, robot = robot_] {
          context.fleet.restart_robot(context.get_time(), robot);
          return true;
        });
      } else if (choice == 2) {
        ProcedureStep previous_operator = expect_refusal();
        procedure.insert(procedure.end(), {start_session(), std::move(previous_operator)});
      }
      procedure.push_back(steer_robot(duration));
    }
    procedure.emplace_back([&context = context_, robot = robot_] {
      context.history.record_event(
          TakeoverEvent{context.get_time(), robot, TakeoverStep::kRelease});
      return true;
    });
    procedure.push_back(post_until("/end", {{"session", get_session()}}, is_definite_status));
    return procedure;
  }

 private:
  [[nodiscard]] std::string get_session() const {
    return fmt::format("operator-session-{}-{}", fault_index_, session_count_);
  }
  [[nodiscard]] std::string get_path(std::string_view action) const {
    return fmt::format("/robots/{}/takeover{}", location_.robot_id, action);
  }
  ProcedureStep post_until(std::string_view action, const json& body,
                           std::function<bool(int status)> is_final) {
    return context_.repeat_request(
        location_.site, [request = OperatorRequest{get_path(action), body}] { return request; },
        [is_final = std::move(is_final)](const HttpResponse& response) {
          return is_final(response.status);
        });
  }

  ProcedureStep start_session() {
    ++session_count_;
    return post_until("", {{"session", get_session()}, {"force", session_count_ > 1}},
                      is_definite_status);
  }

  // For a session that another one has replaced. A deposed leader can accept its step, but has no
  // observation for it. A reset can erase the robot (404), and one during the takeover can erase
  // the replacement (200).
  ProcedureStep expect_refusal() {
    return post_until(
        "/step", {{"session", get_session()}},
        [&context = context_, site = location_.site, start_time = context_.get_time()](int status) {
          const auto reset = context.reset_end_times.find(site);
          return status == 409 ||
                 (reset != context.reset_end_times.end() &&
                  (status == 404 || (status == 200 && reset->second >= start_time)));
        });
  }

  // The gripper only closes, because the arm must not drop an item.
  ProcedureStep steer_robot(Duration duration) {
    const auto request = std::make_shared<OperatorRequest>(
        OperatorRequest{get_path("/step"), {{"session", get_session()}}});
    return context_.repeat_request(
        location_.site, [request] { return *request; },
        [request, &context = context_, robot = robot_,
         has_elapsed = context_.wait_for(duration)](const HttpResponse& response) {
          const json observation =
              response.status == 200 ? json::parse(response.body).at("observation") : json();
          if (!observation.is_null()) {
            Random& random = context.random;
            const std::size_t index =
                is_releasing_item(context.fleet.get_arm(context.get_time(), robot).get_cell())
                    ? std::size_t{toy_arm::kGripper}
                    : random.draw_index(observation.at("joints").size());
            const json& joint = observation.at("joints").at(index);
            const double position =
                index == toy_arm::kGripper
                    ? toy_arm::kClosedWidth
                    : joint.at("position").get<double>() + random.draw_uniform(-1, 1);
            request->body.update(
                {{"sequence", observation.at("sequence")},
                 {"speed", random.draw_uniform(0.05, 1)},
                 {"positions", json::object({{joint.at("name").get<std::string>(), position}})}});
          }
          return has_elapsed();
        });
  }

  OperatorContext& context_;
  std::uint32_t fault_index_;
  std::uint32_t robot_;
  RobotLocation location_;
  int session_count_ = 0;
};

}  // namespace

Procedure plan_takeover(OperatorContext& context, std::uint32_t fault_index) {
  return TakeoverPlanner(context, fault_index).plan_procedure();
}

Procedure plan_late_release(OperatorContext& context, std::uint32_t fault_index) {
  const std::uint32_t robot = context.fleet.get_fault_robots(fault_index).front();
  const RobotLocation location = context.fleet.get_location(robot);
  const OperatorRequest read{fmt::format("/robots/{}", location.robot_id), nullptr};
  const auto request = std::make_shared<OperatorRequest>(read);
  return {context.repeat_request(
      location.site, [request] { return *request; },
      [=, &context](const HttpResponse& response) {
        if (!std::exchange(*request, read).body.is_null()) {
          context.history.record_event(
              TakeoverEvent{context.get_time(), robot, TakeoverStep::kLateRelease});
        } else if (response.status == 200 && !json::parse(response.body).at("takeover").is_null()) {
          *request = {read.path + "/takeover/end", json::object()};
        }
        return false;
      })};
}

}  // namespace fleetbrain::sim
