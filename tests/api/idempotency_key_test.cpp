// All attempts of a write with one Idempotency-Key take effect once.

#include "ledger/state/task_operator_actions.h"
#include "ledger/state/write_table.h"
#include "task_fixture.h"

namespace fleetbrain {
namespace {

const std::string kPriorityPath = kTasksPath + "/a/priority";
const std::string kGroupPath = kSitePath + "/groups/wave";
const std::string kRobotPath = kSitePath + "/robots/2";

class IdempotencyKeyTest : public TaskFixture {
 protected:
  json post_with_key(const std::string& key, const std::string& target,
                     const std::string& body = "", int expected_status = 200) {
    HttpRequest request = make_request("POST", target, body);
    request.headers.push_back({"idempotency-key", key});
    return parse_response(send_request(request), expected_status);
  }
  void submit_group(std::size_t task_count) {
    for (std::size_t index = 0; index < task_count; ++index) {
      submit_json({{"id", "t" + std::to_string(index)}, {"group", "wave"}});
    }
  }
  proto::Group cancel_slice(const std::string& write_id) {
    proto::LedgerRequest request;
    request.mutable_cancel_group()->set_group("wave");
    request.set_write_id(write_id);
    proto::Group group;
    site.submit_request(
        site.now, request, kLedgerTimeout,
        [&](BrainTime, const proto::LedgerResponse& response) { group = response.group(); });
    site.run_due_work();
    return group;
  }
};

TEST_F(IdempotencyKeyTest, LateCopyKeepsANewerPriority) {
  submit_task("a");
  post_with_key("1", kPriorityPath, R"({"priority":1})");
  post_json(kPriorityPath, R"({"priority":900})");
  EXPECT_EQ(post_with_key("1", kPriorityPath, R"({"priority":1})")["priority"], 900);
  EXPECT_EQ(get_json(kSitePath + "/audit")["entries"].size(), 2);
  EXPECT_EQ(post_with_key("2", kPriorityPath, R"({"priority":1})")["priority"], 1);
}

TEST_F(IdempotencyKeyTest, WithoutAKeyAnEarlierPriorityDoesNotReturn) {
  submit_task("a");
  for (const char* body : {R"({"priority":0})", R"({"priority":1})", R"({"priority":1})"}) {
    post_json(kPriorityPath, body);
  }
  post_with_key("1", kPriorityPath, R"({"priority":900})");
  post_json(kPriorityPath, R"({"priority":0})", 409);
  post_json(kPriorityPath, R"({"priority":1})", 409);
  EXPECT_EQ(get_task("a")["priority"], 900);
  EXPECT_EQ(post_with_key("2", kPriorityPath, R"({"priority":1})")["priority"], 1);
}

TEST_F(IdempotencyKeyTest, WithoutAKeyAnActionThatHasWaitedUnreadIsRefused) {
  HttpRequest request = make_request("POST", kRobotPath + "/disable", "");
  request.unread_time = 1100ms;
  parse_response(send_request(request), 429);
  request.headers.push_back({"idempotency-key", "1"});
  parse_response(send_request(request), 200);
}

TEST_F(IdempotencyKeyTest, CopyOfARefusedWriteIsRefused) {
  const json refusal = post_with_key("1", kPriorityPath, R"({"priority":1})", 404);
  submit_json({{"id", "a"}, {"priority", 900}});
  EXPECT_EQ(post_with_key("1", kPriorityPath, R"({"priority":1})", 404), refusal);
  EXPECT_EQ(get_task("a")["priority"], 900);
  EXPECT_EQ(post_with_key("2", kPriorityPath, R"({"priority":1})")["priority"], 1);
}

TEST_F(IdempotencyKeyTest, KeyOfAnotherRequestSuppressesNothing) {
  submit_task("a");
  EXPECT_EQ(post_with_key("1", kPriorityPath, R"({"priority":1})")["priority"], 1);
  EXPECT_EQ(post_with_key("1", kPriorityPath, R"({"priority":2})")["priority"], 2);
}

TEST_F(IdempotencyKeyTest, LateCopyKeepsANewTaskOfTheGroup) {
  submit_group(kGroupSliceSize + 1);
  EXPECT_EQ(post_with_key("1", kGroupPath + "/cancel")["open"], 0);
  submit_json({{"id", "z"}, {"group", "wave"}});
  EXPECT_EQ(post_with_key("1", kGroupPath + "/cancel")["open"], 1);
  EXPECT_EQ(post_with_key("2", kGroupPath + "/cancel")["open"], 0);
}

TEST_F(IdempotencyKeyTest, CopyContinuesAnIncompleteCancellation) {
  submit_group(kGroupSliceSize + 1);
  EXPECT_NE(cancel_slice("1").next_id(), "");
  EXPECT_EQ(cancel_slice("1").next_id(), "");
  EXPECT_EQ(get_json(kGroupPath)["open"], 0);
  EXPECT_EQ(cancel_slice("2").next_id(), "");  // No task remains for a second slice.
}

TEST_F(IdempotencyKeyTest, LateCopyKeepsANewerAccessOfARobot) {
  post_with_key("1", kRobotPath + "/enroll");
  const json key_generation = post_with_key("2", kRobotPath + "/disable")["key_generation"];
  EXPECT_EQ(post_with_key("1", kRobotPath + "/enroll")["mode"], "disabled");
  EXPECT_EQ(post_with_key("3", kRobotPath + "/disable")["key_generation"], key_generation);
  post_with_key("4", kRobotPath + "/enroll");
  EXPECT_NE(post_with_key("2", kRobotPath + "/disable")["mode"], "disabled");
  EXPECT_NE(post_with_key("3", kRobotPath + "/disable")["mode"], "disabled");
}

TEST_F(IdempotencyKeyTest, LateDisableWithAKeyGenerationKeepsANewerEnrollment) {
  const std::string body = R"({"key_generation":1})";
  ASSERT_EQ(post_with_key("1", kRobotPath + "/disable")["key_generation"], 1);
  EXPECT_EQ(post_with_key("2", kRobotPath + "/disable", body)["key_generation"], 1);
  post_with_key("3", kRobotPath + "/enroll");
  EXPECT_NE(post_with_key("2", kRobotPath + "/disable", body)["mode"], "disabled");
  post_with_key("4", kRobotPath + "/disable", R"({"key_generation":0})", 409);
  EXPECT_EQ(post_with_key("5", kRobotPath + "/disable", body)["key_generation"], 2);
}

TEST_F(IdempotencyKeyTest, EachResolutionOfABulkRequestIsAWriteOfItsOwn) {
  submit_task("a");
  submit_task("b");
  json resolutions;
  for (ScriptedRobot* arm : {&robot, &other_robot}) {
    const proto::AttemptKey key = arm->start_task();
    arm->report_outcome(key, Outcome::KIND_UNKNOWN);
    resolutions.push_back(
        {{"id", key.task_id()}, {"attempt", key.attempt()}, {"resolution", "picked"}});
  }
  post_with_key("1", kSitePath + "/resolutions", json{{"resolutions", resolutions}}.dump());
  EXPECT_EQ(get_task("a")["state"], "picked");
  EXPECT_EQ(get_task("b")["state"], "picked");
}

TEST(WriteTableTest, KeepsTheNewestWrites) {
  MemoryStateStore store;
  SiteHistory history(store);
  WriteTable writes(store, history);
  for (std::uint64_t index = 0; index <= WriteTable::kCapacity; ++index) {
    writes.store_write(std::to_string(index), {});
  }
  writes.store_write("2", {});
  EXPECT_FALSE(writes.find_write("0"));
  EXPECT_TRUE(writes.find_write("1"));
  EXPECT_EQ(store.values.size(), 2 * WriteTable::kCapacity);
}

}  // namespace
}  // namespace fleetbrain
