#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "ledger/replica/outbox.h"
#include "ledger/replica/test_cluster.h"
#include "ledger/state/responses.h"
#include "proto/site_state.pb.h"

namespace fleetbrain {
namespace {

using testing::Contains;
using testing::ElementsAre;
using testing::HasSubstr;

// Brains 0 to 2 are replicas, and brains 3 and 4 forward. All start as builds of version 4.
class UpgradeTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster.bootstrap_disks();
    for (std::uint32_t index = 0; index < 5; ++index) {
      cluster.start_brain(index, kLedgerVersion4);
    }
    submit_tasks(cluster, 3, "old-", 20);
  }

  void restart_brain(std::uint32_t index, std::uint32_t max_ledger_version) {
    cluster.kill_brain(index);
    cluster.start_brain(index, max_ledger_version);
    cluster.run_for(3s);
  }

  void upgrade_replicas() {
    for (std::uint32_t index = 0; index < 3; ++index) {
      restart_brain(index, kMaxLedgerVersion);
    }
  }

  [[nodiscard]] std::vector<std::uint32_t> get_ledger_versions() const {
    return {cluster.get_status(0).ledger_version, cluster.get_status(1).ledger_version,
            cluster.get_status(2).ledger_version};
  }

  proto::LedgerResponse add_member(std::uint32_t index) {
    proto::LedgerRequest request;
    for (const std::uint32_t member : {0U, 1U, 2U, index}) {
      request.mutable_admin_request()->mutable_change_members()->add_members(member);
    }
    return cluster.call_ledger(0, request);
  }

  // Delivers `command` as a committed entry to one follower, and returns that follower's index.
  std::uint32_t commit_on_follower(const std::string& command) {
    const std::uint32_t leader_index = cluster.find_leader().value();
    const std::uint32_t follower_index = (leader_index + 1) % 3;
    const ReplicaStatus status = cluster.get_status(follower_index);
    proto::PeerMessage heartbeat;
    cluster.observe_message = [&](BrainId receiver_id, const proto::PeerMessage& message) {
      if (receiver_id.value == follower_index) {
        heartbeat = message;
      }
    };
    cluster.run_for(100ms);
    cluster.observe_message = nullptr;
    auto& append = *heartbeat.mutable_items(0)->mutable_raft_message()->mutable_append_request();
    append.set_commit_index(status.last_index + 1);
    proto::RaftEntry& entry = *append.mutable_segment()->add_entries();
    entry.set_index(status.last_index + 1);
    entry.set_term(status.term);
    entry.set_command(command);
    cluster.get_node(follower_index)
        .handle_peer_message(cluster.get_time(), BrainId{leader_index}, heartbeat);
    cluster.run_for(5s);
    return follower_index;
  }

  TestCluster cluster{{}};
};

TEST_F(UpgradeTest, ActivatesTheVersionOnceEveryMemberSupportsIt) {
  restart_brain(0, kMaxLedgerVersion);
  restart_brain(1, kMaxLedgerVersion);
  restart_brain(2, kLedgerVersion4);
  submit_tasks(cluster, 3, "mixed-", 3);
  EXPECT_THAT(get_ledger_versions(), ElementsAre(4, 4, 4));

  restart_brain(2, kMaxLedgerVersion);
  EXPECT_THAT(get_ledger_versions(), ElementsAre(5, 5, 5));
  submit_tasks(cluster, 3, "new-", 3);
  expect_tasks(cluster, 4, "old-", 20);
  expect_tasks(cluster, 4, "mixed-", 3);
  expect_tasks(cluster, 4, "new-", 3);
}

TEST_F(UpgradeTest, SilentMemberDelaysTheActivationSoThatItCanBeRolledBack) {
  restart_brain(0, kMaxLedgerVersion);
  restart_brain(1, kMaxLedgerVersion);
  restart_brain(2, kLedgerVersion4);
  const std::uint32_t follower_index = 1 - cluster.find_leader().value();
  ASSERT_LT(follower_index, 2);
  restart_brain(follower_index, kLedgerVersion4);
  restart_brain(2, kMaxLedgerVersion);
  cluster.kill_brain(follower_index);
  cluster.run_for(5s);
  restart_brain(follower_index, kLedgerVersion4);
  EXPECT_THAT(get_ledger_versions(), ElementsAre(4, 4, 4));
  EXPECT_TRUE(cluster.is_converged());
}

TEST_F(UpgradeTest, DowngradedReplicaStopsAloneAndItsBrainStillForwards) {
  upgrade_replicas();
  restart_brain(1, kLedgerVersion4);
  EXPECT_EQ(cluster.get_status(1).role, ReplicaRole::kStopped);
  EXPECT_THAT(cluster.get_status(1).detail,
              HasSubstr("ledger_version=5, and this build supports up to 4"));
  submit_tasks(cluster, 1, "new-", 3);

  restart_brain(1, kMaxLedgerVersion);
  EXPECT_TRUE(cluster.is_converged());
}

TEST_F(UpgradeTest, RefusesToAddABrainThatIsKnownToBeTooOld) {
  upgrade_replicas();
  submit_tasks(cluster, 3, "new-", 1);  // Advertises its version to the leader.
  const proto::LedgerResponse response = add_member(3);
  EXPECT_EQ(response.status(), proto::LedgerResponse::STATUS_CONFLICT);
  EXPECT_THAT(response.error_message(), HasSubstr("brain 3 supports up to 4"));
}

TEST_F(UpgradeTest, AddedOldBrainGetsNoDataAndNoVoteUntilItIsUpgraded) {
  upgrade_replicas();
  ASSERT_EQ(add_member(4).status(), proto::LedgerResponse::STATUS_OK);
  cluster.run_for(5s);
  const std::uint32_t leader_index = cluster.find_leader().value();
  EXPECT_EQ(cluster.get_status(4).role, ReplicaRole::kRecovering);
  EXPECT_EQ(cluster.get_status(4).last_index, 0);
  EXPECT_EQ(cluster.get_status(leader_index).members.size(), 3);
  EXPECT_THAT(cluster.get_status(leader_index).detail, HasSubstr("brain 4 supports up to 4"));
  EXPECT_THAT(cluster.warnings, Contains(HasSubstr("brain 4 supports up to 4")));

  restart_brain(4, kMaxLedgerVersion);
  EXPECT_EQ(cluster.get_status(leader_index).members.size(), 4);
}

TEST_F(UpgradeTest, ForcedGenerationYieldsToARunningQuorumOfAnOlderVersion) {
  restart_brain(2, kMaxLedgerVersion);
  cluster.isolated_indices = {2};
  cluster.run_for(3s);
  proto::LedgerRequest request;
  request.mutable_admin_request()->set_brain_id(2);
  request.mutable_admin_request()->mutable_force_recovery();
  ASSERT_EQ(cluster.call_ledger(2, request).status(), proto::LedgerResponse::STATUS_OK);
  cluster.run_for(10s);
  ASSERT_EQ(cluster.get_status(2).role, ReplicaRole::kLeader);
  ASSERT_GE(cluster.get_status(2).ledger_version, kMaxLedgerVersion);

  cluster.isolated_indices.clear();
  cluster.run_for(5s);
  EXPECT_EQ(cluster.get_status(2).role, ReplicaRole::kFollower);
  EXPECT_THAT(get_ledger_versions(), ElementsAre(4, 4, 4));
  expect_tasks(cluster, 2, "old-", 20);
}

TEST_F(UpgradeTest, RefusesABrainBeforeRelease040AndNamesIt) {
  restart_brain(3, kLedgerVersion3);
  const std::string reason = "runs a release before 0.4.0";
  proto::LedgerRequest status_request;
  status_request.mutable_admin_request()->set_brain_id(3);
  status_request.mutable_admin_request()->mutable_get_status();
  std::string detail;
  cluster.submit_request(0, status_request, 700ms, [&](const proto::LedgerResponse& response) {
    detail = response.error_message();
  });
  cluster.run_for(1s);
  EXPECT_THAT(detail, HasSubstr("brain 3 " + reason));
  EXPECT_FALSE(is_ok(cluster.call_ledger(3, make_submit_request("refused"))));
  EXPECT_THAT(cluster.warnings, Contains(HasSubstr("brain 3 " + reason)));
  EXPECT_EQ(cluster.call_ledger(4, make_get_request("refused")).status(),
            proto::LedgerResponse::STATUS_NOT_FOUND);
}

TEST_F(UpgradeTest, CountsEachMessageOfAnotherVersionAndLogsTheFirst) {
  proto::PeerMessage message;
  message.set_max_ledger_version(kMaxLedgerVersion);
  message.add_items()->set_site_id(TestCluster::kSiteId.value);
  for (const std::uint32_t format_version : {7U, 7U, kPeerFormatVersion}) {
    message.set_format_version(format_version);
    cluster.get_node(0).handle_peer_message(cluster.get_time(), BrainId{4}, message);
  }
  EXPECT_EQ(cluster.get_node(0).get_status().counters.version_mismatch_count, 3);
  EXPECT_THAT(cluster.warnings, ElementsAre(HasSubstr("brain 4: it has format_version=7")));
}

struct UnsupportedEntry {
  std::string command;
  std::string expected_reason;
};

std::ostream& operator<<(std::ostream& stream, const UnsupportedEntry& entry) {
  return stream << entry.expected_reason;
}

// Its only operation has no known body.
std::string make_unknown_command(std::uint32_t format_version) {
  proto::Command command;
  command.set_format_version(format_version);
  command.add_operations();
  return command.SerializeAsString();
}

class UnsupportedEntryTest : public UpgradeTest,
                             public testing::WithParamInterface<UnsupportedEntry> {};

TEST_P(UnsupportedEntryTest, StopsOnlyThatReplicaWithTheReason) {
  upgrade_replicas();
  const std::uint32_t index = commit_on_follower(GetParam().command);
  EXPECT_EQ(cluster.get_status(index).role, ReplicaRole::kStopped);
  EXPECT_THAT(cluster.get_status(index).detail, HasSubstr(GetParam().expected_reason));
  EXPECT_THAT(cluster.warnings, ElementsAre(HasSubstr("cannot apply the entry at index=")));
  submit_tasks(cluster, index, "new-", 3);
}

INSTANTIATE_TEST_SUITE_P(
    Entries, UnsupportedEntryTest,
    testing::Values(UnsupportedEntry{make_unknown_command(99), "ledger_version=99"},
                    UnsupportedEntry{make_unknown_command(kMaxLedgerVersion), "unknown type"},
                    UnsupportedEntry{"\xff", "unknown encoding"}));

}  // namespace
}  // namespace fleetbrain
