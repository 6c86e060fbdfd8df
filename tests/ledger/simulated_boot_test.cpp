#include "ledger/ledger_fixture.h"
#include "protocol/boot_nonce.h"

namespace fleetbrain {
namespace {

class SimulatedBootTest : public LedgerFixture {
 protected:
  bool boot_simulated_arm(const ScriptedRobot& arm, std::uint32_t expected_boot_count) {
    proto::LedgerRequest request =
        arm.make_boot_request(static_cast<char>(expected_boot_count), expected_boot_count);
    std::ranges::copy(
        kSimulatedNoncePrefix,
        request.mutable_robot_call()->mutable_boot_request()->mutable_nonce()->begin());
    return site.call_ledger(request).boot_reply().accepted();
  }
};

TEST_F(SimulatedBootTest, ReplacesASimulatedArmAndNeverARealRobot) {
  ScriptedRobot arm(site, 77);
  EXPECT_TRUE(boot_simulated_arm(arm, 0));
  EXPECT_TRUE(boot_simulated_arm(arm, 1));
  ASSERT_EQ(arm.boot_robot().boot_count(), 3);
  EXPECT_FALSE(boot_simulated_arm(arm, 3));
  EXPECT_EQ(arm.send_sync().boot_status(), proto::SyncReply::BOOT_STATUS_CURRENT);
}

}  // namespace
}  // namespace fleetbrain
