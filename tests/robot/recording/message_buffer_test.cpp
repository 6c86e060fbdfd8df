#include "robot/recording/message_buffer.h"

#include <gmock/gmock.h>

#include <thread>

#include "robot/allocation_counter.h"
#include "robot/robot_fixture.h"

namespace fleetbrain {
namespace {

using testing::ElementsAre;

constexpr std::array<double, 2> kZeros{};
constexpr JointState kRestState{kZeros, kZeros};

template <typename Message>
std::vector<Message> parse_messages(const std::vector<SharedMessage>& messages, Topic topic) {
  std::vector<Message> output;
  for (const SharedMessage& message : messages) {
    if (message->topic == topic) {
      EXPECT_TRUE(output.emplace_back().ParseFromString(message->data));
    }
  }
  return output;
}

TEST(MessageBufferTest, PickEventsNeedNoAllocation) {
  MessageBuffer buffer(make_test_options(), 0);
  const RobotTask short_task{"a", 1};
  const RobotTask long_task{std::string(2000, 'b'), 1};
  const std::string reason(kMaxOutcomeReasonBytes, 'r');
  RobotTime now;
  const auto add_tick = [&](PickState state, const RobotTask* task) {
    buffer.add_tick(now += 5ms, kRestState, {.pick_state = state, .task = task});
  };
  const std::size_t allocation_count = get_allocation_count();
  add_tick(PickState::kAssigned, &short_task);
  add_tick(PickState::kAssigned, &long_task);
  add_tick(PickState::kPermitted, &long_task);
  buffer.add_report(reason);
  buffer.add_outcome(PickOutcome::kFailed);
  add_tick(PickState::kIdle, nullptr);
  add_tick(PickState::kGrasping, &short_task);
  buffer.add_shutdown();
  EXPECT_EQ(get_allocation_count(), allocation_count);

  std::vector<std::string> events;
  for (const auto& pick :
       parse_messages<proto::RecordedPick>(buffer.take_messages(), Topic::kPicks)) {
    events.push_back(pick.task_id().substr(0, 1) + " " +
                     proto::RecordedPick::Event_Name(pick.event()));
  }
  EXPECT_THAT(events, ElementsAre("a EVENT_ASSIGNED", "a EVENT_WITHDRAWN", "b EVENT_ASSIGNED",
                                  "b EVENT_FAILED", "a EVENT_ASSIGNED", "a EVENT_UNKNOWN"));
}

TEST(MessageBufferTest, OutputsOutliveTheirChunk) {
  MessageBuffer buffer(make_test_options(), 0);
  std::string name = "force";
  const std::array outputs{OutputValue{name, 2.5}};
  buffer.add_tick({}, kRestState, {.outputs = outputs});
  name = "other";
  const auto ticks = parse_messages<proto::RecordedTick>(buffer.take_messages(), Topic::kTicks);
  ASSERT_EQ(ticks.at(0).outputs_size(), 1);
  EXPECT_EQ(ticks[0].outputs(0).name(), "force");
  EXPECT_EQ(ticks[0].outputs(0).value(), 2.5);
}

TEST(MessageBufferTest, FollowingErrorTriggersOnce) {
  MessageBuffer buffer(make_test_options(), 0);
  for (const StopCause cause :
       {StopCause::kLoopStall, StopCause::kFollowingError, StopCause::kFollowingError}) {
    buffer.add_tick({}, kRestState, {.stop_cause = cause});
  }
  const std::vector<SharedMessage> messages = buffer.take_messages();
  ASSERT_EQ(messages.size(), 3);
  EXPECT_EQ(messages[1]->trigger, Trigger::kFollowingError);
  EXPECT_FALSE(messages[0]->trigger || messages[2]->trigger);
}

TEST(MessageBufferTest, SessionMessagesAreBoundedAndHaveNoMac) {
  MessageBuffer buffer(make_test_options(), /*max_session_bytes=*/2500);
  proto::UplinkMessage request;
  request.mutable_chunk_request()->mutable_grant()->set_mac("secret");
  request.mutable_chunk_request()->add_tensors()->set_data(std::string(1000, 'x'));
  proto::DownlinkMessage boot_reply;
  boot_reply.mutable_boot_reply();
  for (int round = 1; round <= 2; ++round) {
    buffer.add_downlink({}, boot_reply);
    for (int index = 0; index < 3; ++index) {
      buffer.add_uplink({}, request);
    }
    const std::vector<SharedMessage> messages = buffer.take_messages();
    ASSERT_EQ(messages.size(), 2);
    EXPECT_EQ(messages[0]->data.find("secret"), std::string::npos);
    EXPECT_EQ(buffer.get_dropped_count(), round);
  }
}

TEST(MessageBufferTest, EachTickOfAnotherThreadIsDeliveredWholeOrCounted) {
  constexpr std::size_t kTickCount = 50'000;
  MessageBuffer buffer(make_test_options(), 0);
  const std::jthread tick_thread([&] {
    for (std::size_t index = 1; index <= kTickCount; ++index) {
      const std::array values{static_cast<double>(index), 0.0};
      buffer.add_tick(RobotTime{Duration{index}}, {values, values}, {.command = {values, values}});
    }
  });
  std::int64_t previous_time_ns = 0;
  for (std::size_t count = 0; count + buffer.get_dropped_count() < kTickCount;) {
    for (const auto& tick :
         parse_messages<proto::RecordedTick>(buffer.take_messages(), Topic::kTicks)) {
      ASSERT_GT(tick.time_ns(), std::exchange(previous_time_ns, tick.time_ns()));
      ASSERT_EQ(tick.measured_positions(0), tick.time_ns());
      ASSERT_EQ(tick.command_velocities(0), tick.time_ns());
      ++count;
    }
  }
}

}  // namespace
}  // namespace fleetbrain
