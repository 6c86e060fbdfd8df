#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "fixtures/site/scripted_robot.h"

namespace fleetbrain {

using enum proto::TaskState;
using proto::LedgerResponse;
using proto::Outcome;
using proto::SubmitResult;
using testing::ElementsAre;
using testing::IsEmpty;

// Long enough for every attempt timeout, and for any permit to expire.
inline constexpr Duration kSilenceDuration = 9s;

// After it, a permit of the default max_permit_duration has expired.
inline constexpr Duration kMaxPermitLifetime = 73s;

struct TaskOptions {
  std::optional<std::uint32_t> robot_id;
  int priority = 0;
  std::string payload;
};

inline proto::LedgerRequest make_submit_request(const std::string& id,
                                                const TaskOptions& options = {}) {
  proto::LedgerRequest request;
  proto::Task& task = *request.mutable_submit_tasks()->add_tasks();
  task.set_id(id);
  task.set_priority(options.priority);
  task.set_payload(options.payload);
  if (options.robot_id) {
    task.set_pinned_robot_id(*options.robot_id);
  }
  return request;
}

// A site with two booted robots, 1 and 2. Each test ends by checking that a replica which restarts
// at every command reaches the leader's state.
class LedgerFixture : public testing::Test {
 protected:
  explicit LedgerFixture(std::uint32_t ledger_version = kMaxLedgerVersion)
      : site(make_site_config(), ledger_version) {}

  void SetUp() override {
    robot.boot_robot();
    other_robot.boot_robot();
  }
  void TearDown() override {
    if (checks_replay) {
      EXPECT_EQ(site.replay_log(1), site.store.values);
    }
  }

  SubmitResult submit_task(const std::string& id, const TaskOptions& options = {}) {
    return site.call_ledger(make_submit_request(id, options)).submit_reply().results(0);
  }
  proto::Task get_task(const std::string& id) {
    proto::LedgerRequest request;
    request.mutable_get_task()->set_id(id);
    const LedgerResponse response = site.call_ledger(request);
    EXPECT_TRUE(response.has_task()) << id;
    return response.task();
  }
  LedgerResponse::Status cancel_task(const std::string& id) {
    proto::LedgerRequest request;
    request.mutable_cancel_task()->set_id(id);
    return site.call_ledger(request).status();
  }
  LedgerResponse::Status resolve_task(const std::string& id, std::uint64_t attempt,
                                      proto::TaskState resolution) {
    proto::LedgerRequest request;
    request.mutable_resolve_task()->set_id(id);
    request.mutable_resolve_task()->set_attempt(attempt);
    request.mutable_resolve_task()->set_resolution(resolution);
    return site.call_ledger(request).status();
  }
  LedgerResponse read_picks(std::uint32_t generation, std::uint64_t sequence) {
    proto::LedgerRequest request;
    request.mutable_read_picks()->mutable_after()->set_generation(generation);
    request.mutable_read_picks()->mutable_after()->set_sequence(sequence);
    request.mutable_read_picks()->set_limit(10'000);
    return site.call_ledger(request);
  }
  std::vector<std::string> get_picked_ids(std::uint32_t generation = 0,
                                          std::uint64_t sequence = 0) {
    const LedgerResponse response = read_picks(generation, sequence);
    std::vector<std::string> ids;
    for (const proto::Pick& pick : response.pick_page().picks()) {
      ids.push_back(pick.task_id());
    }
    return ids;
  }
  proto::RobotStatus get_robot(std::uint32_t robot_id) {
    proto::LedgerRequest request;
    request.mutable_get_robot()->set_robot_id(robot_id);
    return site.call_ledger(request).robot();
  }
  void resume_without_reports() {
    site.advance_time(kMaxPermitLifetime);
    ASSERT_EQ(site.resume_site({1, 2}).status(), LedgerResponse::STATUS_OK);
  }
  void set_task_config(const TaskConfig& tasks) {
    ClusterConfig config = *site.config;
    config.tasks = tasks;
    site.update_config(config);
  }
  // The response appears in the returned object.
  std::shared_ptr<std::optional<LedgerResponse>> start_request(proto::LedgerRequest request) {
    auto result = std::make_shared<std::optional<LedgerResponse>>();
    site.submit_request(site.now, std::move(request), 1s,
                        [result](BrainTime, LedgerResponse response) {
                          EXPECT_FALSE(result->has_value());
                          *result = std::move(response);
                        });
    site.run_due_work();
    return result;
  }

  TestSite site;
  ScriptedRobot robot{site, 1};
  ScriptedRobot other_robot{site, 2};
  bool checks_replay = true;
};

}  // namespace fleetbrain
