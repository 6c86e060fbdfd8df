#pragma once

#include <gtest/gtest.h>

#include <memory>
#include <vector>

#include "sim/history/history.h"
#include "sim/scenario/scenario.h"

namespace fleetbrain::sim {

// One site of 100 robots on two access points, ten brains, and a history in memory.
class WorldFixture : public testing::Test {
 protected:
  WorldFixture() {
    scenario.brains.count = 10;
    scenario.sites = {{"north", 100, 50, 2ms}};
  }

  // Closes the writer.
  template <typename EventType>
  std::vector<EventType> read_recorded_events() {
    EXPECT_TRUE(writer->close_output());
    std::vector<EventType> events;
    for (std::uint32_t shard = 0; shard < kShardCount; ++shard) {
      EXPECT_TRUE(read_events(history, shard, [&](Event& event) {
        if (const auto* value = std::get_if<EventType>(&event)) {
          events.push_back(*value);
        }
      }));
    }
    return events;
  }

  Scenario scenario;
  MemoryHistory history;
  std::unique_ptr<HistoryWriter> writer = *history.open_writer("test");
};

}  // namespace fleetbrain::sim
