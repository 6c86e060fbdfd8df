#include "brain/transport/call_window.h"

#include <gtest/gtest.h>

namespace fleetbrain {
namespace {

CallWindow::Call make_call(BrainTime time, std::uint32_t robot_id, std::uint64_t sync_id = 1) {
  CallWindow::Call call{.arrival_time = time};
  call.message.set_robot_id(robot_id);
  call.message.mutable_sync_request()->set_sync_id(sync_id);
  return call;
}

// Starts with every slot in use.
class CallWindowTest : public testing::Test {
 protected:
  void SetUp() override {
    window.set_brain_count(128);
    for (std::uint32_t robot_id = 100; robot_id < 116; ++robot_id) {
      window.add_call(make_call(now, robot_id));
      ASSERT_TRUE(window.start_call(now));
    }
  }

  CallWindow window;
  BrainTime now{1h};
};

TEST_F(CallWindowTest, RepeatedCallsWaitAsOneAndKeepTheirPosition) {
  window.add_call(make_call(now, 1));
  window.add_call(make_call(now, 2));
  window.add_call(make_call(now, 1, 2));
  EXPECT_FALSE(window.start_call(now));
  for (int index = 0; index < 3; ++index) {
    window.end_call();
  }
  EXPECT_EQ(window.start_call(now).value().message.sync_request().sync_id(), 2);
  EXPECT_EQ(window.start_call(now).value().message.robot_id(), 2);
  EXPECT_FALSE(window.start_call(now));
}

TEST_F(CallWindowTest, DropsACallThatWaitedTooLong) {
  window.add_call(make_call(now, 1));
  window.add_call(make_call(now + 1ms, 2));
  window.end_call();
  EXPECT_EQ(window.start_call(now + 501ms).value().message.robot_id(), 2);
}

}  // namespace
}  // namespace fleetbrain
