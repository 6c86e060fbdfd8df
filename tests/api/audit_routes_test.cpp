#include "api/api_fixture.h"

namespace fleetbrain {
namespace {

class AuditRoutesTest : public ApiFixture {
 protected:
  json get_entries() { return get_json(kSitePath + "/audit")["entries"]; }
};

TEST_F(AuditRoutesTest, RecordsAcceptedActionsAndNoRefusedOne) {
  submit_task("a/b");
  post_json(kTasksPath + "/missing/cancel", "", 404);
  post_json(kSitePath + "/robots/9/release", "", 404);
  post_json(kTasksPath + "/a%2Fb/cancel?reason=" + std::string(1025, 'x'), "", 400);
  send_request(
      make_request("POST", kTasksPath + "/a%2Fb/cancel?reason=out+of%0Astock", "", "submit"));
  post_json(kSitePath + "/robots/1/release", "", 429);  // The leader is new.
  site.advance_time(1s);
  post_json(kSitePath + "/robots/1/release", "");
  post_json(kSitePath + "/robots/1/disable", R"({"key_generation":0})");
  const json entries = get_entries();
  ASSERT_EQ(entries.size(), 3);
  EXPECT_THAT(entries[0]["time"].get<std::string>(), testing::StartsWith("2027-01-08T00:00:0"));
  EXPECT_EQ(entries[0], (json{{"sequence", 1},
                              {"time", entries[0]["time"]},
                              {"actor", "submit"},
                              {"action", "task.cancel"},
                              {"target", "a/b"},
                              {"request", nullptr},
                              {"reason", "out of\nstock"}}));
  EXPECT_EQ(entries[1]["action"], "robot.release");
  EXPECT_EQ(entries[2]["request"], R"({"key_generation":0})");
  EXPECT_EQ(get_json(kSitePath + "/audit?after=1&limit=1"),
            (json{{"entries", {entries[1]}}, {"next", 2}}));
  EXPECT_EQ(get_json(kSitePath + "/audit?after=2&limit=1")["next"], nullptr);
  EXPECT_EQ(site.replay_log(1), site.store.values);
}

TEST_F(AuditRoutesTest, EntryCommitsExactlyIfItsActionDoes) {
  submit_task("a");
  for (const bool commits : {false, true}) {
    site.is_log_stalled = true;
    start_request(make_request("POST", kTasksPath + "/a/cancel"));
    site.crash_leader(commits);
    site.is_log_stalled = false;
    EXPECT_EQ(get_json(kTasksPath + "/a")["state"], commits ? "cancelled" : "queued");
    EXPECT_EQ(get_entries().size(), commits ? 1 : 0);
  }
}

TEST_F(AuditRoutesTest, RetryWithinAMinuteAddsNoEntry) {
  submit_task("a");
  post_json(kTasksPath + "/a/cancel", "");
  site.advance_time(59s);
  post_json(kTasksPath + "/a/cancel", "");
  EXPECT_EQ(get_entries().size(), 1);
  site.advance_time(1s);
  post_json(kTasksPath + "/a/cancel", "");
  EXPECT_EQ(get_entries().size(), 2);
}

TEST_F(AuditRoutesTest, AccessChangeThatLosesAgainstADisableAddsNoEntry) {
  post_json(kSitePath + "/robots/1/disable", "");
  proto::LedgerRequest request;
  request.mutable_audit_entry()->set_actor("other");
  request.mutable_set_robot_access()->set_robot_id(1);
  request.mutable_set_robot_access()->set_expected_key_generation(0);
  EXPECT_EQ(site.call_ledger(request).status(), proto::LedgerResponse::STATUS_CONFLICT);
  request.mutable_set_robot_access()->set_is_disabled(true);
  EXPECT_EQ(site.call_ledger(request).status(), proto::LedgerResponse::STATUS_OK);
  EXPECT_EQ(get_entries().size(), 1);
  post_json(kSitePath + "/robots/1/enroll", "");
  EXPECT_EQ(site.call_ledger(request).status(), proto::LedgerResponse::STATUS_CONFLICT);
  EXPECT_EQ(get_entries().size(), 2);
}

}  // namespace
}  // namespace fleetbrain
