#include "api/replica_query.h"

#include <gtest/gtest.h>

namespace fleetbrain {
namespace {

void add_report(ReplicaQueryResult& result, std::uint32_t brain_id, const std::string& role,
                std::uint64_t term, bool is_healthy) {
  proto::LedgerResponse& response = result.responses[BrainId{brain_id}];
  response.set_status(proto::LedgerResponse::STATUS_OK);
  proto::ReplicaReport& report = *response.mutable_admin_reply()->mutable_report();
  report.set_brain_id(brain_id);
  report.set_role(role);
  report.set_term(term);
  report.set_last_index(1);
  report.set_is_healthy(is_healthy);
}

TEST(ReplicaQueryTest, HealthyLeaderOutranksASuspendedHistoryWithHigherTerms) {
  ReplicaQueryResult result;
  add_report(result, 0, "stopped", /*term=*/9, /*is_healthy=*/false);
  add_report(result, 1, "leader", /*term=*/3, /*is_healthy=*/true);
  ASSERT_NE(result.find_leader_report(), nullptr);
  EXPECT_EQ(result.find_leader_report()->brain_id(), 1);
}

TEST(ReplicaQueryTest, LeaderWithoutAQuorumYieldsToAHigherTerm) {
  ReplicaQueryResult result;
  add_report(result, 0, "follower", /*term=*/9, /*is_healthy=*/false);
  add_report(result, 1, "leader", /*term=*/3, /*is_healthy=*/false);
  EXPECT_EQ(result.find_leader_report(), nullptr);
  EXPECT_EQ(result.find_newest_report()->brain_id(), 0);
}

}  // namespace
}  // namespace fleetbrain
