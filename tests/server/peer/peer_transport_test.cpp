#include <gmock/gmock.h>

#include "server/peer/id_conflict_detector.h"
#include "server/peer/peer_query.h"
#include "server/peer/peer_receiver.h"
#include "server/peer/peer_sender.h"

namespace fleetbrain {
namespace {

constexpr BrainId kSenderId{1};
constexpr BrainId kReceiverId{2};

TEST(PeerCipherTest, OpensEachFrameOnceAndOnlyOnItsOwnConnection) {
  const SecretKey secret = generate_secret_key();
  const std::string challenge = generate_peer_challenge();
  PeerCipher sender(secret, kSenderId, kReceiverId, challenge);
  std::array<std::string, 3> frames;
  for (std::string& frame : frames) {
    sender.seal_frame("message", frame);
  }
  std::string payload;
  EXPECT_FALSE(PeerCipher(secret, kSenderId, kReceiverId, generate_peer_challenge())
                   .open_frame(frames[0], payload));
  EXPECT_FALSE(
      PeerCipher(secret, kReceiverId, kSenderId, challenge).open_frame(frames[0], payload));

  PeerCipher receiver(secret, kSenderId, kReceiverId, challenge);
  for (std::size_t index = 0; index < frames[2].size(); ++index) {
    std::string modified_frame = frames[2];
    modified_frame[index] ^= 1;
    EXPECT_FALSE(receiver.open_frame(modified_frame, payload)) << index;
    EXPECT_FALSE(receiver.open_frame(frames[2].substr(0, index), payload)) << index;
  }
  EXPECT_TRUE(receiver.open_frame(frames[1], payload));
  EXPECT_EQ(payload, "message");
  EXPECT_FALSE(receiver.open_frame(frames[1], payload));
  EXPECT_FALSE(receiver.open_frame(frames[0], payload));
  EXPECT_TRUE(receiver.open_frame(frames[2], payload));
}

class PeerTransportTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(receiver.start_listening(loopback));
    set_receiver_endpoint(sender, receiver.get_endpoint());
  }

  static void set_receiver_endpoint(PeerSender& target, const Endpoint& endpoint,
                                    Duration timeout = 30s) {
    target.update_config(std::make_shared<ClusterConfig>(ClusterConfig{
                             .brains = {{.id = kReceiverId, .peer_endpoint = endpoint}}}),
                         timeout);
  }

  bool wait_until(const std::function<bool()>& predicate) {
    while (!predicate() && loop.run_one_for(30s) > 0) {
    }
    return predicate();
  }

  const Endpoint loopback = make_ipv4_endpoint(INADDR_LOOPBACK, 0);
  SecretKey secret = generate_secret_key();
  EventLoop loop;
  std::vector<std::string> messages;
  int disconnect_count = 0;
  PeerSender sender{loop, kSenderId, secret, [this](BrainId) { ++disconnect_count; }};
  PeerReceiver receiver{loop, kReceiverId, secret, [this](BrainId id, std::string_view message) {
                          EXPECT_EQ(id, kSenderId);
                          messages.emplace_back(message);
                        }};
};

TEST_F(PeerTransportTest, JoinedPeersAreReachedAndThenForgotten) {
  sender.update_config(std::make_shared<ClusterConfig>(), 30s);
  // The entries are about to expire, so that the test need not wait for their lifetime.
  const BrainTime announcement_time = read_brain_clock() - BrainDirectory::kEntryLifetime;
  sender.record_joined_peer(read_brain_clock(), kReceiverId, receiver.get_endpoint());
  sender.send_message(kReceiverId, "reply");
  for (std::uint32_t id = 100; id < 120; ++id) {
    sender.record_joined_peer(announcement_time, BrainId{id}, receiver.get_endpoint());
    sender.send_message(BrainId{id}, "reply");
  }
  ASSERT_TRUE(wait_until([&] { return !messages.empty() && sender.get_peer_count() == 1; }));
  EXPECT_THAT(messages, testing::ElementsAre("reply"));
  EXPECT_EQ(sender.get_counters().connection_failure_count, 0);
}

TEST(IdConflictDetectorTest, ReportsOnlyRefusalsThatOutlastTheReservation) {
  IdConflictDetector detector;
  BrainTime now{100s};
  const auto count_conflicts = [&](Duration duration, std::uint16_t port) {
    int count = 0;
    for (const BrainTime end_time = now + duration; now < end_time; now += 250ms) {
      count += detector.record_refusal(now, kSenderId, {.port = port}) ? 1 : 0;
    }
    return count;
  };
  for (int restart_count = 0; restart_count < 5; ++restart_count, now += 2s) {
    EXPECT_EQ(count_conflicts(BrainDirectory::kIdReservation, 1), 0);
  }
  EXPECT_EQ(count_conflicts(6s, 1), 2);
  EXPECT_EQ(count_conflicts(BrainDirectory::kIdReservation, 2), 0);
}

TEST_F(PeerTransportTest, QueryIsAnsweredOnlyWithTheSecret) {
  const auto run_query = [&](const ClusterSecrets& secrets) {
    std::optional<PeerQueryResult> result;
    query_peer(loop, receiver.get_endpoint(), kSenderId, secrets, "request", 30s,
               [&](PeerQueryResult answer) { result = std::move(answer); });
    EXPECT_TRUE(wait_until([&] { return result.has_value(); }));
    return result.value_or(PeerQueryResult{});
  };
  EXPECT_EQ(run_query(secret).status, PeerQueryResult::Status::kUnanswered);

  const std::string suffix(1 << 20, 'x');
  receiver.set_query_handler(
      [&](std::string_view request) { return std::string(request) + suffix; });
  EXPECT_EQ(run_query(secret).text, "request" + suffix);
  EXPECT_EQ(run_query(generate_secret_key()).status, PeerQueryResult::Status::kRefused);
}

TEST_F(PeerTransportTest, DeliversMessagesOfAllSizesInOrder) {
  std::vector<std::string> expected_messages = {std::string(5 << 20, 'x'), ""};
  for (std::size_t size = 1; size < 2000; ++size) {
    expected_messages.emplace_back(size, static_cast<char>(size));
  }
  for (const std::string& message : expected_messages) {
    sender.send_message(kReceiverId, message);
    loop.poll_one();
  }
  ASSERT_TRUE(wait_until([&] { return messages.size() == expected_messages.size(); }));
  EXPECT_TRUE(messages == expected_messages);
}

TEST_F(PeerTransportTest, RecordsTheInputOfAnIncompleteMessage) {
  sender.send_message(kReceiverId, "first");
  ASSERT_TRUE(wait_until([&] { return messages.size() == 1; }));
  const BrainTime first_time = receiver.get_last_input_time(kSenderId);
  sender.send_message(kReceiverId, std::string(16 << 20, 'x'));
  ASSERT_TRUE(wait_until([&] { return receiver.get_last_input_time(kSenderId) > first_time; }));
  EXPECT_EQ(messages.size(), 1);
}

TEST_F(PeerTransportTest, RefusesASenderWithAnotherSecret) {
  PeerSender unauthorized_sender(loop, kSenderId, generate_secret_key(),
                                 [&](BrainId) { ++disconnect_count; });
  set_receiver_endpoint(unauthorized_sender, receiver.get_endpoint());
  unauthorized_sender.send_message(kReceiverId, "message");
  ASSERT_TRUE(wait_until([&] { return disconnect_count == 1; }));
  EXPECT_EQ(receiver.get_counters().rejected_frame_count, 1);
  EXPECT_THAT(messages, testing::IsEmpty());
}

TEST_F(PeerTransportTest, BoundsTheQueueOfASilentPeerThenReconnects) {
  std::vector<TcpSocket> sockets;
  TcpListener silent_peer(loop, [&](TcpSocket socket) { sockets.push_back(std::move(socket)); });
  ASSERT_TRUE(silent_peer.start_listening(loopback));
  set_receiver_endpoint(sender, silent_peer.get_endpoint(), 50ms);
  const std::string large_message(kMaxPeerQueueBytes / 2, 'x');
  sender.send_message(kReceiverId, large_message);
  sender.send_message(kReceiverId, large_message);
  EXPECT_EQ(sender.get_counters().dropped_message_count, 1);
  ASSERT_TRUE(wait_until([&] { return disconnect_count == 1; }));
  EXPECT_EQ(sender.get_counters().dropped_message_count, 2);

  set_receiver_endpoint(sender, receiver.get_endpoint());
  sender.send_message(kReceiverId, "message");
  ASSERT_TRUE(wait_until([&] { return !messages.empty(); }));
  EXPECT_THAT(messages, testing::ElementsAre("message"));
}

TEST_F(PeerTransportTest, TriesEachAddressOfAName) {
  const Endpoint unused_endpoint =
      make_ipv4_endpoint(INADDR_LOOPBACK + 1, receiver.get_endpoint().port);
  sender.update_config(
      std::make_shared<ClusterConfig>(ClusterConfig{
          .brains = {{.id = kReceiverId,
                      .peer_endpoint = unused_endpoint,
                      .peer_candidates = {receiver.get_endpoint(), unused_endpoint}}}}),
      30s);
  sender.send_message(kReceiverId, "dropped");
  ASSERT_TRUE(wait_until([&] { return disconnect_count == 1; }));
  EXPECT_EQ(sender.find_connected_endpoint(kReceiverId), std::nullopt);
  sender.send_message(kReceiverId, "message");
  ASSERT_TRUE(wait_until([&] { return !messages.empty() || disconnect_count > 1; }));
  EXPECT_EQ(sender.find_connected_endpoint(kReceiverId), receiver.get_endpoint());
}

TEST_F(PeerTransportTest, TriesTheNextAddressAfterABrainOfAnotherCluster) {
  PeerReceiver other_receiver(loop, kReceiverId, generate_secret_key(),
                              [](BrainId, std::string_view) { FAIL(); });
  ASSERT_TRUE(other_receiver.start_listening(loopback));
  sender.update_config(std::make_shared<ClusterConfig>(ClusterConfig{
                           .brains = {{.id = kReceiverId,
                                       .peer_endpoint = other_receiver.get_endpoint(),
                                       .peer_candidates = {other_receiver.get_endpoint(),
                                                           receiver.get_endpoint()}}}}),
                       30s);
  sender.send_message(kReceiverId, "dropped");
  ASSERT_TRUE(wait_until([&] { return disconnect_count == 1; }));
  sender.send_message(kReceiverId, "message");
  ASSERT_TRUE(wait_until([&] { return !messages.empty() || disconnect_count > 1; }));
  EXPECT_THAT(messages, testing::ElementsAre("message"));
}

TEST_F(PeerTransportTest, WaitsLongerForEachChallengeOfAnOverloadedPeer) {
  std::vector<TcpSocket> sockets;
  TcpListener silent_peer(loop, [&](TcpSocket socket) { sockets.push_back(std::move(socket)); });
  ASSERT_TRUE(silent_peer.start_listening(loopback));
  set_receiver_endpoint(sender, silent_peer.get_endpoint(), 50ms);
  Duration wait_time{};
  for (int count = 1; count <= 20 && wait_time < 200ms; ++count) {
    const BrainTime start_time = read_brain_clock();
    sender.send_message(kReceiverId, "message");
    ASSERT_TRUE(wait_until([&] { return disconnect_count == count; }));
    wait_time = read_brain_clock() - start_time;
  }
  EXPECT_GE(wait_time, 200ms);
}

TEST_F(PeerTransportTest, DropsMessagesToAnUnknownBrain) {
  sender.send_message(BrainId{99}, "message");
  EXPECT_EQ(sender.get_counters().dropped_message_count, 1);
}

}  // namespace
}  // namespace fleetbrain
