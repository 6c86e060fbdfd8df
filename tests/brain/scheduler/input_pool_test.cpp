#include "brain/scheduler/input_pool.h"

#include <gtest/gtest.h>

#include "protocol/conversion.h"

namespace fleetbrain {
namespace {

PolicyInput make_input(std::size_t tensor_bytes) {
  return {.tensors = {{.data = std::string(tensor_bytes, 'x')}}};
}

TEST(InputPoolTest, KeepsSmallInputsAndFreesLargeOnes) {
  InputPool pool(/*joint_count=*/1);
  pool.add_inputs({make_input(64 << 10), make_input(256)});
  const std::vector<PolicyInput> inputs = pool.take_inputs();
  ASSERT_EQ(inputs.size(), 1);
  EXPECT_EQ(inputs[0].tensors.at(0).data.size(), 256);
  EXPECT_TRUE(pool.take_inputs().empty());
}

ReceivedMessage& add_request(Inbox& inbox, const std::string& tensor_data,
                             bool is_fragmented = false) {
  ReceivedMessage& received = inbox.prepare_message();
  received.message.Clear();
  proto::ChunkRequest& request = *received.message.mutable_chunk_request();
  request.set_delay_ns(1);
  request.set_horizon_ns(2);
  request.add_joint_positions(0);
  request.add_joint_velocities(0);
  encode_tensor(
      {"scene", ElementType::kUint8, {static_cast<std::uint32_t>(tensor_data.size())}, tensor_data},
      *request.add_tensors());
  inbox.commit_message(is_fragmented);
  return received;
}

const std::string& get_tensor_data(Inbox& inbox, std::size_t index) {
  return inbox.get_messages()[index].request.mapped().input.tensors.at(0).data;
}

TEST(InputPoolTest, DecodesEachRequestOnce) {
  InputPool pool(/*joint_count=*/1);
  pool.add_inputs({make_input(5), make_input(6)});
  Inbox inbox;
  add_request(inbox, "first");
  pool.decode_requests(inbox);
  add_request(inbox, "second");
  pool.decode_requests(inbox);
  EXPECT_EQ(get_tensor_data(inbox, 0), "first");
  EXPECT_EQ(get_tensor_data(inbox, 1), "second");
  inbox.clear();
  add_request(inbox, "third");
  pool.decode_requests(inbox);
  EXPECT_EQ(get_tensor_data(inbox, 0), "third");
}

TEST(InputPoolTest, ErrorOfOneRequestDoesNotReachTheNext) {
  InputPool pool(/*joint_count=*/1);
  Inbox inbox;
  add_request(inbox, "first").message.mutable_chunk_request()->add_joint_positions(0);
  pool.decode_requests(inbox);
  ASSERT_FALSE(inbox.get_messages()[0].decoding_result);
  EXPECT_EQ(inbox.get_messages()[0].decoding_result.error().message,
            "joint_positions must hold 1 finite values");
  inbox.clear();
  add_request(inbox, "second");
  pool.decode_requests(inbox);
  EXPECT_TRUE(inbox.get_messages()[0].decoding_result);
}

TEST(InputPoolTest, InboxFreesALargeRequestThatWasNotQueued) {
  InputPool pool(/*joint_count=*/1);
  Inbox inbox;
  add_request(inbox, std::string(64 << 10, 'x'), /*is_fragmented=*/true);
  pool.decode_requests(inbox);
  ASSERT_EQ(get_tensor_data(inbox, 0).size(), 64 << 10);
  inbox.clear();
  EXPECT_TRUE(inbox.prepare_message().request.empty());
}

TEST(InputPoolTest, KeepsAtMostMaxInputCount) {
  InputPool pool(/*joint_count=*/1);
  for (const std::size_t input_count :
       {InputPool::kMaxInputCount - 1, std::size_t{2}, std::size_t{3}}) {
    pool.add_inputs(std::vector(input_count, make_input(1)));
  }
  EXPECT_EQ(pool.take_inputs().size(), 1);
  EXPECT_EQ(pool.take_inputs().size(), InputPool::kMaxInputCount - 1);
  EXPECT_TRUE(pool.take_inputs().empty());
}

}  // namespace
}  // namespace fleetbrain
