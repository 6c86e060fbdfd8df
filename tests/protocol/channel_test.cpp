#include <gtest/gtest.h>

#include <set>

#include "fixtures/channel_pair.h"
#include "protocol/reassembler.h"
#include "support/common/random.h"

namespace fleetbrain {
namespace {

constexpr std::size_t kFrameBytes = 64 << 10;  // 57 data fragments and 4 parity fragments.
constexpr Duration kLifetime = 200ms;

std::string make_data(std::size_t size, std::uint64_t seed = 1) {
  Random random(seed);
  std::string data(size, '\0');
  std::ranges::generate(data, [&] { return static_cast<char>(random()); });
  return data;
}

// Each packet takes 5 ms. Packets are numbered from 0 in each direction.
class ChannelTest : public testing::Test {
 protected:
  std::optional<Duration> transmit_packet(bool is_uplink, std::size_t byte_count) {
    EXPECT_LE(byte_count, kMinMtuPacketBytes);
    std::vector<std::string>& packets = is_uplink ? uplink_packets : downlink_packets;
    packets.push_back(pair.last_packet);
    const std::set<std::size_t>& losses = is_uplink ? uplink_losses : downlink_losses;
    return is_link_dead || losses.contains(packets.size() - 1) ? std::nullopt
                                                               : std::optional<Duration>(5ms);
  }

  void expect_delivery(const std::string& data) {
    pair.deliveries.clear();
    ASSERT_TRUE(pair.send_data(data, kLifetime));
    pair.run_until(pair.now + 1s);
    ASSERT_EQ(pair.deliveries.size(), 1) << data.size();
    EXPECT_TRUE(pair.deliveries[0].data == data) << data.size();
    EXPECT_EQ(pair.get_next_deadline(), Duration::max());
  }

  std::vector<std::string> uplink_packets;
  std::vector<std::string> downlink_packets;
  std::set<std::size_t> uplink_losses;
  std::set<std::size_t> downlink_losses;
  bool is_link_dead = false;
  ChannelPair pair{{}, std::bind_front(&ChannelTest::transmit_packet, this)};
};

TEST_F(ChannelTest, DeliversEverySizeAroundTheBoundaries) {
  constexpr std::size_t kBoundary = kMinMtuPacketBytes - kPacketOverheadBytes;
  for (std::size_t size = kBoundary - 20; size < kBoundary + 20; ++size) {
    expect_delivery(make_data(size));
    expect_delivery(make_data(2 * size - 40));
  }
  expect_delivery(make_data(kMaxMessageBytes - 4));  // The field's tag and length take 4 bytes.
  EXPECT_TRUE(downlink_packets.empty());
}

TEST_F(ChannelTest, RefusesOversizedMessage) {
  EXPECT_FALSE(pair.send_data(make_data(kMaxMessageBytes - 3), kLifetime));
  EXPECT_TRUE(uplink_packets.empty());
}

TEST_F(ChannelTest, ParityRepairsAnySingleLossWithoutARoundTrip) {
  for (std::size_t index = 0; index < 61; ++index) {
    uplink_losses = {uplink_packets.size() + index};
    expect_delivery(make_data(kFrameBytes, index));
  }
  EXPECT_TRUE(downlink_packets.empty());
}

TEST_F(ChannelTest, ParityRepairsConsecutiveLosses) {
  uplink_losses = {10, 11, 12, 13};
  expect_delivery(make_data(kFrameBytes));
  EXPECT_EQ(uplink_packets.size(), 61);
}

TEST_F(ChannelTest, ResendsOnlyWhatParityCannotRepair) {
  uplink_losses = {0, 4, 9};
  expect_delivery(make_data(kFrameBytes));
  EXPECT_EQ(uplink_packets.size(), 63);
  EXPECT_EQ(downlink_packets.size(), 1);
}

TEST_F(ChannelTest, RepeatsALostResendRequest) {
  uplink_losses = {0, 4, 61, 62};
  downlink_losses = {0};
  expect_delivery(make_data(kFrameBytes));
  EXPECT_EQ(downlink_packets.size(), 3);
}

TEST_F(ChannelTest, ResendsNothingAfterTheLifetime) {
  uplink_losses = {0, 4};
  ASSERT_TRUE(pair.send_data(make_data(kFrameBytes), 10ms));
  pair.run_until(2s);
  EXPECT_EQ(uplink_packets.size(), 61);
  EXPECT_TRUE(pair.deliveries.empty());
  EXPECT_EQ(pair.get_next_deadline(), Duration::max());
}

TEST_F(ChannelTest, SendsEachFragmentOnceIntoADeadLink) {
  is_link_dead = true;
  ASSERT_TRUE(pair.send_data(make_data(kFrameBytes), kLifetime));
  pair.run_until(2s);
  EXPECT_EQ(uplink_packets.size(), 61);
}

TEST_F(ChannelTest, PacingTimeSpreadsAMessageAndTheReceiverReportsProgress) {
  pair.set_pacing_time(150ms);
  expect_delivery(make_data(kFrameBytes));
  EXPECT_NEAR(to_milliseconds(pair.deliveries.at(0).time), 145, 10);
  EXPECT_EQ(uplink_packets.size(), 61);
  EXPECT_EQ(downlink_packets.size(), 3);
}

TEST_F(ChannelTest, ScatteredLossIsNoTruncation) {
  uplink_losses = {1, 5, 30, 34};
  expect_delivery(make_data(kFrameBytes));
  EXPECT_FALSE(downlink_packets.empty());
  EXPECT_EQ(pair.get_truncation_count(), 0);
}

TEST_F(ChannelTest, ALostEndIsATruncationEvenAfterTheMessageHasExpired) {
  for (const Duration lifetime : {kLifetime, Duration{8ms}}) {
    const std::uint64_t initial_count = pair.get_truncation_count();
    for (std::size_t index = 20; index < 61; ++index) {
      uplink_losses.insert(uplink_packets.size() + index);
    }
    ASSERT_TRUE(pair.send_data(make_data(kFrameBytes), lifetime));
    pair.run_until(pair.now + 1s);
    EXPECT_GT(pair.get_truncation_count(), initial_count);
  }
}

TEST_F(ChannelTest, SmallMessageOvertakesAPacedLargeOne) {
  ASSERT_TRUE(pair.send_data(make_data(1 << 20), kLifetime));
  ASSERT_TRUE(pair.send_data("probe", kLifetime));
  EXPECT_EQ(uplink_packets.size(), 33);
  pair.run_until(10ms);
  EXPECT_EQ(uplink_packets.size(), 406 + 32 + 1);  // 10 ms at 50 MB/s, one burst, and the probe.
  ASSERT_EQ(pair.deliveries.size(), 1);
  EXPECT_EQ(pair.deliveries[0].time, 5ms);
}

TEST_F(ChannelTest, BlockedSocketDelaysFragmentsUntilTheirMessageExpires) {
  pair.is_socket_blocked = true;
  ASSERT_TRUE(pair.send_data(make_data(kFrameBytes, 1), 10ms));
  ASSERT_TRUE(pair.send_data(make_data(kFrameBytes, 2), kLifetime));
  pair.run_until(20ms);
  EXPECT_TRUE(uplink_packets.empty());
  pair.is_socket_blocked = false;
  pair.run_until(1s);
  EXPECT_EQ(uplink_packets.size(), 61);
  ASSERT_EQ(pair.deliveries.size(), 1);
  EXPECT_TRUE(pair.deliveries[0].data == make_data(kFrameBytes, 2));
}

TEST_F(ChannelTest, ReplayedFragmentsDeliverNothingAndGetNoReply) {
  expect_delivery(make_data(kFrameBytes));
  for (const std::string& packet : uplink_packets) {
    pair.receive_packet(true, packet);
  }
  EXPECT_EQ(pair.deliveries.size(), 1);
  EXPECT_EQ(pair.get_next_deadline(), Duration::max());
}

TEST_F(ChannelTest, ReplayedResendRequestsAreBounded) {
  uplink_losses = {0, 4};
  ASSERT_TRUE(pair.send_data(make_data(kFrameBytes), kLifetime));
  pair.run_until(50ms);
  ASSERT_EQ(downlink_packets.size(), 1);
  for (int count = 0; count < 100; ++count) {
    pair.receive_packet(false, downlink_packets[0]);
    pair.run_until(pair.now + 1ms);
  }
  EXPECT_EQ(uplink_packets.size(), 61 + 18);
}

TEST(ChannelLossTest, OverlappingMessagesArriveIntactOverALossyReorderingLink) {
  Random random(3);
  ChannelPair pair({}, [&](bool /*is_uplink*/, std::size_t /*byte_count*/) {
    return random.draw_bernoulli(0.03) ? std::nullopt
                                       : std::optional(random.draw_duration(1ms, 15ms));
  });
  std::set<std::string> messages;
  for (std::uint64_t index = 0; index < 200; ++index) {
    const std::string data = make_data(2000 + random.draw_index(kFrameBytes), index);
    messages.insert(data);
    ASSERT_TRUE(pair.send_data(data, kLifetime));
    pair.run_until(pair.now + 30ms);
  }
  pair.run_until(pair.now + 1s);
  for (const ChannelPair::Delivery& delivery : pair.deliveries) {
    EXPECT_EQ(messages.erase(delivery.data), 1);
  }
  EXPECT_LE(messages.size(), 2);
}

struct DiscardingSink : FrameSink {
  void send_frame(const Endpoint& /*destination*/, std::string_view /*frame*/) override {}
};

TEST(ReassemblerTest, BoundsMemoryAndReleasesIt) {
  DiscardingSink sink;
  Reassembler reassembler({}, sink);
  for (std::uint8_t message_id = 0; message_id < 50; ++message_id) {
    const FragmentLayout layout(kMaxMessageBytes, message_id % 17);
    const std::string payload(layout.fragment_bytes, 'x');
    EXPECT_FALSE(reassembler.add_fragment(message_id * 1us, {}, {message_id, layout, 0, payload}));
    EXPECT_LE(reassembler.get_buffer_bytes(), kMaxReassemblyBytes);
  }
  while (reassembler.get_next_deadline() < 1s) {
    reassembler.handle_timeout(reassembler.get_next_deadline());
  }
  EXPECT_EQ(reassembler.get_buffer_bytes(), 0);
}

TEST(FragmentTest, RefusesInconsistentFields) {
  const auto is_decoded = [](std::uint32_t message_bytes, std::uint16_t index, std::size_t size) {
    FragmentLayout layout(2000, 16);
    layout.message_bytes = message_bytes;
    std::string frame;
    encode_fragment({1, layout, index, std::string(size, 'x')}, frame);
    return decode_fragment(std::string_view(frame).substr(1)).has_value();
  };
  EXPECT_TRUE(is_decoded(2000, 2, 1000));
  EXPECT_FALSE(is_decoded(2000, 3, 1000));
  EXPECT_FALSE(is_decoded(2000, 0, 999));
  EXPECT_FALSE(is_decoded(0, 0, 0));
  EXPECT_FALSE(is_decoded(kMaxMessageBytes + 1, 0, 1328));
}

}  // namespace
}  // namespace fleetbrain
