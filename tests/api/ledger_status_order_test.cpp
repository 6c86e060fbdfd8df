#include "api/ledger_status_order.h"

#include <gtest/gtest.h>

#include <nlohmann/json.hpp>

namespace fleetbrain {
namespace {

using nlohmann::json;

TEST(LedgerStatusOrderTest, OrdersByGenerationAndThenByTerm) {
  const json accepted = {{"generation", 5}, {"term", 4}};
  EXPECT_TRUE(is_earlier_status(json{{"generation", 5}, {"term", 3}}, accepted));
  EXPECT_TRUE(is_earlier_status(json{{"generation", 0}, {"term", 9}}, accepted));
  EXPECT_FALSE(is_earlier_status(accepted, accepted));
  EXPECT_FALSE(is_earlier_status(json{{"generation", 6}, {"term", 2}}, accepted));
  EXPECT_FALSE(is_earlier_status(json{{"generation", 5}}, accepted));
}

}  // namespace
}  // namespace fleetbrain
