#include "ledger/ledger_fixture.h"
#include "protocol/grant.h"
#include "support/common/random.h"

namespace fleetbrain {
namespace {

class LeaseTest : public LedgerFixture {
 protected:
  void set_disabled(bool is_disabled) {
    proto::LedgerRequest request;
    request.mutable_set_robot_access()->set_robot_id(1);
    request.mutable_set_robot_access()->set_is_disabled(is_disabled);
    ASSERT_TRUE(site.call_ledger(request).has_robot());
  }
  void set_robot_ports(ClusterConfig config, std::uint16_t port) {
    for (BrainConfig& brain : config.brains) {
      brain.robot_endpoint.port = port;
    }
    site.update_config(std::move(config));
  }
  void adopt_standby() {
    robot.state.set_active_epoch(robot.state.standby_epoch());
    robot.state.set_adopted_epoch(robot.state.standby_epoch());
    robot.state.clear_standby_epoch();
  }
};

TEST_F(LeaseTest, BootIssuesAuthenticGrantsAboveAllEarlierOnes) {
  const std::uint64_t old_epoch = robot.state.standby_epoch();
  site.crash_leader();
  const proto::BootReply reply = robot.boot_robot();
  EXPECT_EQ(reply.boot_count(), 2);
  EXPECT_GT(reply.active_grant().epoch(), old_epoch);
  EXPECT_GT(reply.standby_grant().epoch(), reply.active_grant().epoch());
  EXPECT_NE(reply.standby_grant().brain_id(), reply.active_grant().brain_id());
  const GrantAuthority authority(TestSite::kClusterSecret);
  EXPECT_TRUE(authority.verify_grant(SiteId{0}, RobotId{1}, reply.active_grant()));
  EXPECT_TRUE(authority.verify_grant(SiteId{0}, RobotId{1}, reply.standby_grant()));
}

TEST_F(LeaseTest, ReplayedBootFencesNobody) {
  const proto::LedgerRequest request = robot.make_boot_request('x', 1);
  const proto::BootReply reply = site.call_ledger(request).boot_reply();
  ASSERT_TRUE(reply.accepted());
  EXPECT_EQ(site.call_ledger(request).boot_reply().SerializeAsString(), reply.SerializeAsString());
  robot.boot_robot();
  EXPECT_FALSE(site.call_ledger(request).boot_reply().accepted());
  EXPECT_EQ(robot.send_sync().boot_status(), proto::SyncReply::BOOT_STATUS_CURRENT);
}

TEST_F(LeaseTest, OneOfTwoConcurrentBootsWins) {
  site.is_log_stalled = true;
  const auto first = start_request(robot.make_boot_request('x', 1));
  const auto second = start_request(robot.make_boot_request('y', 1));
  site.is_log_stalled = false;
  site.run_due_work();
  EXPECT_TRUE(first->value().boot_reply().accepted());
  EXPECT_FALSE(second->value().boot_reply().accepted());
  EXPECT_EQ(second->value().boot_reply().boot_count(), 2);
}

TEST_F(LeaseTest, FencedBootGetsNothingButItsOutcomeCounts) {
  submit_task("a");
  submit_task("b");
  const proto::AttemptKey key = robot.start_task();
  ScriptedRobot(site, 1).boot_robot();
  robot.state.set_accepts_task(true);
  const proto::SyncReply reply = robot.report_outcome(key, Outcome::KIND_PICKED);
  EXPECT_EQ(reply.boot_status(), proto::SyncReply::BOOT_STATUS_FENCED);
  EXPECT_FALSE(reply.has_active_grant() || reply.has_standby_grant() || reply.has_assignment());
  EXPECT_THAT(get_picked_ids(), ElementsAre("a"));
  EXPECT_EQ(get_task("b").state(), TASK_STATE_QUEUED);
}

TEST_F(LeaseTest, AdoptionRecordsTheOwnerAndIssuesANewStandby) {
  const proto::Lease standby = get_robot(1).standby();
  adopt_standby();
  const proto::SyncReply reply = robot.send_sync();
  EXPECT_FALSE(reply.has_active_grant());
  EXPECT_GT(reply.standby_grant().epoch(), standby.epoch());
  EXPECT_NE(reply.standby_grant().brain_id(), standby.brain_id());
  EXPECT_EQ(get_robot(1).owner().brain_id(), standby.brain_id());
  EXPECT_EQ(get_robot(1).owner().epoch(), standby.epoch());
}

TEST_F(LeaseTest, RobotMayAdoptAStandbyThatWasJustReplaced) {
  const proto::Lease standby = get_robot(1).standby();
  robot.state.set_standby_unusable(true);
  const proto::Grant lost_grant =
      site.call_ledger(robot.make_sync_request()).sync_reply().standby_grant();
  ASSERT_GT(lost_grant.epoch(), standby.epoch());
  // The complaint is still about the old standby, so the same grant is sent again.
  EXPECT_EQ(site.call_ledger(robot.make_sync_request()).sync_reply().standby_grant().epoch(),
            lost_grant.epoch());
  robot.state.set_standby_unusable(false);
  adopt_standby();
  EXPECT_EQ(robot.send_sync().standby_grant().epoch(), lost_grant.epoch());
  EXPECT_EQ(get_robot(1).owner().brain_id(), standby.brain_id());
}

TEST_F(LeaseTest, RobotWhoseBrainsWereRemovedGetsNewOnes) {
  const proto::RobotStatus before = get_robot(1);
  ClusterConfig config = *site.config;
  std::erase_if(config.brains, [&](const BrainConfig& brain) {
    return brain.id.value == before.owner().brain_id() ||
           brain.id.value == before.standby().brain_id();
  });
  site.update_config(config);
  robot.state.set_control_state(proto::SyncRequest::CONTROL_STATE_NO_REPLY);
  const proto::SyncReply reply = robot.send_sync();
  EXPECT_GT(reply.active_grant().epoch(), before.standby().epoch());
  EXPECT_NE(config.find_brain(BrainId{reply.active_grant().brain_id()}), nullptr);
}

TEST_F(LeaseTest, RobotWhoseOwnerWasRemovedBeforeItsGrantArrivedGetsANewOne) {
  const proto::RobotStatus before = get_robot(1);
  ClusterConfig config = *site.config;
  std::erase_if(config.brains, [&](const BrainConfig& brain) {
    return brain.id.value == before.owner().brain_id();
  });
  site.update_config(config);
  robot.state.clear_active_epoch();
  robot.state.clear_adopted_epoch();
  robot.state.set_control_state(proto::SyncRequest::CONTROL_STATE_STARTING);
  const proto::SyncReply reply = robot.send_sync();
  EXPECT_GT(reply.active_grant().epoch(), before.standby().epoch());
  EXPECT_NE(config.find_brain(BrainId{reply.active_grant().brain_id()}), nullptr);
  EXPECT_FALSE(robot.send_sync().has_active_grant());
}

TEST_F(LeaseTest, StandbyIsRenewedOnceAfterItsAddressHasChanged) {
  const proto::Lease standby = get_robot(1).standby();
  set_robot_ports(*site.config, 999);
  site.crash_leader();
  const proto::SyncReply reply = robot.send_sync();
  EXPECT_FALSE(reply.has_active_grant());
  EXPECT_GT(reply.standby_grant().epoch(), standby.epoch());
  EXPECT_EQ(reply.standby_grant().brain_id(), standby.brain_id());
  EXPECT_EQ(reply.standby_grant().brain_port(), 999);
  EXPECT_FALSE(robot.send_sync().has_standby_grant());
}

TEST_F(LeaseTest, OnlyBrainIsGrantedAgainOnceAfterItsAddressHasChanged) {
  const proto::Lease owner = get_robot(1).owner();
  ClusterConfig config = *site.config;
  config.brains = {*site.config->find_brain(BrainId{owner.brain_id()})};
  set_robot_ports(config, 999);
  robot.state.set_control_state(proto::SyncRequest::CONTROL_STATE_NO_REPLY);
  robot.state.set_standby_unusable(true);
  const proto::Grant grant = robot.send_sync().active_grant();
  EXPECT_GT(grant.epoch(), owner.epoch());
  EXPECT_EQ(grant.brain_port(), 999);
  EXPECT_FALSE(robot.send_sync().has_active_grant());
}

TEST(GrantFingerprintTest, DependsOnTheActiveSecretOnly) {
  const Endpoint endpoint = make_ipv4_endpoint(1, 1);
  ClusterSecrets secrets(TestSite::kClusterSecret);
  const std::uint32_t fingerprint = GrantAuthority(secrets).compute_fingerprint(endpoint);
  secrets.secondary = {1, {2}};
  EXPECT_EQ(GrantAuthority(secrets).compute_fingerprint(endpoint), fingerprint);
  std::swap(secrets.active, *secrets.secondary);
  EXPECT_NE(GrantAuthority(secrets).compute_fingerprint(endpoint), fingerprint);
}

TEST_F(LeaseTest, UnchangedSyncDoesNotReachTheLog) {
  const std::size_t log_size = site.get_log_size();
  robot.state.set_accepts_task(true);
  site.is_log_stalled = true;
  for (int second = 0; second < 20; ++second) {
    robot.send_sync();
    site.advance_time(1s);
  }
  EXPECT_EQ(site.get_log_size() + site.get_pending_command_count(), log_size);
}

TEST_F(LeaseTest, ReplayedAndReorderedSyncsChangeNothing) {
  std::vector<proto::LedgerRequest> recorded;
  const auto record_and_sync = [&] {
    recorded.push_back(robot.make_sync_request());
    robot.send_sync();
  };
  submit_task("a");
  robot.state.set_accepts_task(true);
  record_and_sync();
  robot.state.set_accepts_task(false);
  robot.state.set_requests_permit(true);
  record_and_sync();
  robot.add_outcome(proto::AttemptKey(robot.state.current_attempt()), Outcome::KIND_FAILED);
  robot.state.set_standby_unusable(true);
  robot.state.set_owner_unusable(true);
  record_and_sync();
  robot.state.set_standby_unusable(false);
  robot.state.set_owner_unusable(false);
  record_and_sync();
  robot.take_task();
  submit_task("b");
  const auto expected_values = site.store.values;
  Random random(1);
  for (int index = 0; index < 100; ++index) {
    if (index == 50) {
      site.crash_leader();
    }
    site.call_ledger(recorded[random.draw_index(recorded.size())]);
  }
  EXPECT_EQ(site.store.values, expected_values);
}

TEST_F(LeaseTest, DisablingRevokesTheKeyPermanently) {
  submit_task("a");
  robot.take_task();
  set_disabled(true);
  set_disabled(true);
  EXPECT_EQ(get_task("a").state(), TASK_STATE_QUEUED);
  robot.key_generation = 1;
  EXPECT_EQ(site.call_ledger(robot.make_boot_request('x', 1)).status(),
            LedgerResponse::STATUS_DENIED);
  set_disabled(false);
  site.crash_leader();
  EXPECT_EQ(get_robot(1).key_generation(), 1);
  robot.boot_robot();
  robot.key_generation = 0;
  EXPECT_EQ(site.call_ledger(robot.make_sync_request()).status(), LedgerResponse::STATUS_DENIED);
}

TEST_F(LeaseTest, LoadReportReplyCarriesNewRevocationsOnly) {
  set_disabled(true);
  proto::LedgerRequest request;
  request.mutable_load_report();
  const proto::LoadReportReply reply = site.call_ledger(request).load_report_reply();
  ASSERT_EQ(reply.revocations_size(), 1);
  EXPECT_EQ(reply.revocations(0).robot_id(), 1);
  EXPECT_EQ(reply.revocations(0).min_key_generation(), 1);
  const std::uint64_t version = reply.revocation_version();
  request.mutable_load_report()->set_revocation_version(version);
  EXPECT_EQ(site.call_ledger(request).load_report_reply().revocation_version(), version);
  EXPECT_EQ(site.call_ledger(request).load_report_reply().revocations_size(), 0);
}

TEST_F(LeaseTest, DeposedLeaderDoesNotReplaceNewerRevocations) {
  proto::LedgerRequest request;
  request.mutable_load_report()->set_revocation_version(1);
  site.is_log_stalled = true;
  const auto response = start_request(request);
  EXPECT_FALSE(response->has_value());
  site.depose_leader();
  EXPECT_EQ(response->value().status(), LedgerResponse::STATUS_UNAVAILABLE);
  EXPECT_FALSE(response->value().has_load_report_reply());
}

TEST_F(LeaseTest, MalformedCallsAreRefused) {
  proto::LedgerRequest short_nonce = robot.make_boot_request('x', 1);
  short_nonce.mutable_robot_call()->mutable_boot_request()->set_nonce("x");
  proto::LedgerRequest no_boot = robot.make_sync_request();
  no_boot.mutable_robot_call()->mutable_sync_request()->set_sync_id(1);
  robot.add_outcome({}, Outcome::KIND_PICKED);
  for (const auto& request : {short_nonce, no_boot, robot.make_sync_request(), {}}) {
    EXPECT_EQ(site.call_ledger(request).status(), LedgerResponse::STATUS_INVALID);
  }
}

}  // namespace
}  // namespace fleetbrain
