#pragma once

#include <gmock/gmock.h>

#include "fixtures/history_builder.h"

namespace fleetbrain::sim {

class CheckerTest : public testing::Test, public HistoryBuilder {
 protected:
  void expect_no_violation() const { EXPECT_THAT(list_violations(), testing::IsEmpty()); }
  // Exactly one violation, whose "<promise>: <message>" contains a match of `pattern`.
  void expect_violation(const std::string& pattern) const {
    EXPECT_THAT(list_violations(), testing::ElementsAre(testing::ContainsRegex(pattern)));
  }
  void expect_violation_among_others(const std::string& pattern) const {
    EXPECT_THAT(list_violations(), testing::Contains(testing::ContainsRegex(pattern)));
  }
};

}  // namespace fleetbrain::sim
