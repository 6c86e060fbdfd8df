#include "server/reply_buffer.h"

#include <gtest/gtest.h>

namespace fleetbrain {
namespace {

using SentMessages = std::vector<std::pair<RobotKey, std::string>>;

proto::DownlinkMessage make_chunk(std::uint64_t sequence) {
  proto::DownlinkMessage message;
  message.mutable_chunk()->set_sequence(sequence);
  return message;
}

SentMessages flush_buffer(ReplyBuffer& buffer) {
  SentMessages messages;
  buffer.flush_messages([&](const OutgoingMessage& message) {
    messages.emplace_back(message.robot_key, message.bytes);
  });
  return messages;
}

TEST(ReplyBufferTest, SendsChunksTheirCopiesAndOtherMessagesInOrder) {
  ReplyBuffer buffer;
  for (const std::uint64_t sequence : {10, 20}) {
    std::string bytes = "refusal";
    buffer.add_message({.robot_key = 1, .bytes = bytes});
    proto::DownlinkMessage chunk = make_chunk(sequence);
    buffer.add_chunk({.robot_key = 2}, chunk, /*copy_count=*/1);
    bytes = "invite";
    buffer.add_message({.robot_key = 2, .bytes = bytes});
    chunk = make_chunk(sequence + 1);
    buffer.add_chunk({.robot_key = 3}, chunk, /*copy_count=*/0);
    const std::string first_chunk = make_chunk(sequence).SerializeAsString();
    EXPECT_EQ(flush_buffer(buffer),
              (SentMessages{{1, "refusal"},
                            {2, first_chunk},
                            {2, first_chunk},
                            {2, "invite"},
                            {3, make_chunk(sequence + 1).SerializeAsString()}}));
    EXPECT_TRUE(flush_buffer(buffer).empty());
  }
}

}  // namespace
}  // namespace fleetbrain
