#include "brain/scheduler/model_table.h"

#include <gmock/gmock.h>

namespace fleetbrain {
namespace {

class ModelLoadRecorder : public BrainEnvironment {
 public:
  void send_datagram(const Endpoint&, std::string_view) override {}
  void start_batch(std::size_t, std::vector<PolicyInput>) override {}
  void submit_ledger_request(std::uint64_t, proto::LedgerRequest) override {}
  void load_model(const std::string& version) override { versions.push_back(version); }

  std::vector<std::string> versions;
};

ClusterConfig make_versioned_config() {
  ClusterConfig config;
  config.policy.other_versions = {{"v1", {}}, {"v2", {}}, {"v3", {}}};
  return config;
}

proto::ChunkRequest make_task_request(const std::string& version) {
  proto::ChunkRequest request;
  request.set_max_delay_ns(1);
  request.mutable_task();
  request.set_model_version(version);
  return request;
}

class ModelTableTest : public testing::Test {
 protected:
  ModelTableTest() { table.mark_ready(now, 0, "", 0s); }

  void start_rollout(const std::string& version) {
    directive.clear_stop();
    directive.set_rollout_id(directive.rollout_id() + 1);
    directive.set_other_version(version);
    directive.set_is_candidate(true);
    directive.set_is_serving(true);
    table.apply_directive(now, SiteId{0}, directive);
    table.mark_ready(now, 0, version, 0s);
  }

  BrainTime now{100s};
  ModelLoadRecorder environment;
  ModelTable table{make_versioned_config(), /*worker_count=*/1, environment};
  proto::ModelDirective directive;
};

// As after a restart of all brains during rollouts: no site has sent a directive yet.
TEST_F(ModelTableTest, ServesNoTaskWithAnotherVersionBeforeADirective) {
  const auto find_outcome = [&](const std::string& version) -> std::string {
    const proto::ChunkRequest request = make_task_request(version);
    RobotModelState robot;
    RequestContext context;
    if (!table.select_model(now, request, robot, context)) {
      return "refused";
    }
    return context.model == context.named_model ? "served" : "replaced";
  };

  for (const char* version : {"v1", "v2", "v3"}) {
    EXPECT_EQ(find_outcome(version), "refused") << version;
  }
  EXPECT_THAT(environment.versions, testing::ElementsAre("v1", "v2"));

  table.mark_ready(now, 0, "v1", 0s);
  table.mark_ready(now, 0, "v2", 0s);
  EXPECT_EQ(find_outcome("v1"), "served");
  EXPECT_EQ(find_outcome("v2"), "served");
  EXPECT_EQ(find_outcome("v3"), "refused");
  EXPECT_EQ(find_outcome("undeclared"), "replaced");
}

TEST_F(ModelTableTest, CanaryFailsForTheTaskOfARobotThatWasRefusedEarlier) {
  start_rollout("v1");
  RobotModelState robot;
  table.record_result(table.find_stable_model(SiteId{0}), /*has_chunk=*/false, nullptr, robot);

  const proto::ChunkRequest request = make_task_request("v1");
  for (int count = 0; count < 3; ++count) {
    RequestContext context{.task_hash = 1};
    ASSERT_TRUE(table.select_model(now, request, robot, context));
    table.record_result(context.model, /*has_chunk=*/false, nullptr, robot);
  }
  proto::ModelReport report;
  table.fill_report(SiteId{0}, report);
  EXPECT_TRUE(report.stop().aborts_tasks());
}

TEST_F(ModelTableTest, StableVersionServesAnIdleRobotBetweenTheRefusalsOfACanary) {
  start_rollout("v1");
  proto::ChunkRequest request = make_task_request("v1");
  request.clear_task();
  RobotModelState robot;
  for (const bool is_canary : {true, false, true, false, true}) {
    RequestContext context;
    ASSERT_TRUE(table.select_model(now, request, robot, context));
    ASSERT_EQ(table.is_canary(context.model), is_canary);
    table.record_result(context.model, /*has_chunk=*/!is_canary, nullptr, robot);
  }
  proto::ModelReport report;
  table.fill_report(SiteId{0}, report);
  EXPECT_TRUE(report.stop().aborts_tasks());
}

TEST_F(ModelTableTest, StoppedVersionStaysAbortedUntilADirectiveNamesItAgain) {
  const proto::ChunkRequest request = make_task_request("v1");
  RobotModelState robot;
  RequestContext context{.task_hash = 1};
  start_rollout("v1");
  ASSERT_TRUE(table.select_model(now, request, robot, context));
  EXPECT_EQ(context.model, context.named_model);

  // v1 fails on another brain, and the next rollout starts while a replaced request is in a batch.
  directive.mutable_stop()->set_aborts_tasks(true);
  table.apply_directive(now, SiteId{0}, directive);
  ASSERT_TRUE(table.select_model(now, request, robot, context));
  start_rollout("v2");
  proto::Chunk chunk;
  table.label_chunk(context, chunk);
  EXPECT_TRUE(chunk.is_version_aborted());
  EXPECT_THAT(environment.versions, testing::ElementsAre("v1", "v2"));
  ASSERT_TRUE(table.select_model(now, request, robot, context));
  EXPECT_EQ(context.model, table.find_stable_model(SiteId{0}));

  start_rollout("v1");
  ASSERT_TRUE(table.select_model(now, request, robot, context));
  EXPECT_EQ(context.model, context.named_model);
}

TEST_F(ModelTableTest, FailedCanaryStaysAbortedIfItsRolloutCompletesBeforeTheStopArrives) {
  start_rollout("v1");
  table.mark_failed(now, 0, "v1", "crash");
  directive.set_stable_version("v1");
  directive.set_other_version("");
  directive.set_is_candidate(false);
  table.apply_directive(now, SiteId{0}, directive);

  RobotModelState robot;
  RequestContext context{.task_hash = 1};
  ASSERT_TRUE(table.select_model(now, make_task_request("v1"), robot, context));
  proto::Chunk chunk;
  table.label_chunk(context, chunk);
  EXPECT_TRUE(chunk.is_version_aborted());
  EXPECT_THAT(environment.versions, testing::ElementsAre("v1"));
  proto::ModelReport report;
  table.fill_report(SiteId{0}, report);
  EXPECT_TRUE(report.stop().aborts_tasks());
}

}  // namespace
}  // namespace fleetbrain
