#include "brain/batch_plans.h"

#include <gtest/gtest.h>

#include "brain/brain_harness.h"

namespace fleetbrain {
namespace {

// A worker's thread has stamped an overdue batch, and waits for the core's mutex.
class EarlyStampTest : public testing::Test, public BrainHarness {
 protected:
  EarlyStampTest() : BrainHarness(/*worker_count=*/3) {
    modify_chunk = [this](const PolicyInput& input, PolicyChunk& chunk) {
      chunk.state = std::to_string(input.sequence.value);
      chunk.outputs = {{"suction", {{0ns, 1}}}};
      newest_chunk = chunk;
    };
    start_robots(1);
    run_for(3s);
    robots[0].is_running = false;
    run_for(100ms);
    robots[0].replies.clear();
    batch_base = 700ms;
    const proto::UplinkMessage message = make_request(robots[0]);
    sequence = message.chunk_request().sequence();
    send_message(robots[0], message);
    run_for(20ms);
    const PolicyChunk chunk = newest_chunk;
    run_for(250ms);
    plans->stamp_chunks(now, {&chunk, 1});
  }

  bool take_plans(std::size_t /*worker_index*/, BatchPlans& batch_plans) override {
    plans = &batch_plans;
    return false;
  }

  BatchPlans* plans = nullptr;
  PolicyChunk newest_chunk;
  std::uint64_t sequence = 0;
};

TEST_F(EarlyStampTest, AProbeFetchesTheChunkWithItsStateAndOutputs) {
  proto::Probe probe;
  probe.set_awaited_sequence(sequence);
  send_probe(robots[0], probe);
  const proto::Chunk& chunk = robots[0].replies.front().chunk();
  EXPECT_EQ(chunk.sequence(), sequence);
  EXPECT_EQ(chunk.policy_state().data(), std::to_string(sequence));
  EXPECT_EQ(chunk.outputs_size(), 1);
}

}  // namespace
}  // namespace fleetbrain
