#include "support/logging/log.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

namespace fleetbrain {
namespace {

TEST(LogTest, UntrustedTextStaysInsideOneJsonLine) {
  testing::internal::CaptureStderr();
  log_event(LogLevel::kWarning, "test_event", {{"text", "a\"}\n{%v}\xff"}, {"count", 3}});
  log_event(LogLevel::kDebug, "below_the_level");
  const std::string output = testing::internal::GetCapturedStderr();

  EXPECT_EQ(output.find('\n'), output.size() - 1);
  const auto line = nlohmann::json::parse(output);
  EXPECT_EQ(line["level"], "warning");
  EXPECT_EQ(line["event"], "test_event");
  EXPECT_EQ(line["text"], "a\"}\n{%v}\xEF\xBF\xBD");
  EXPECT_EQ(line["count"], 3);
}

TEST(LogRateLimiterTest, AdmitsABurstThenOneLinePerIntervalAndCountsTheRest) {
  LogRateLimiter limiter;
  const BrainTime start{100s};
  for (int index = 0; index < LogRateLimiter::kBurstLineCount; ++index) {
    ASSERT_EQ(limiter.admit_line(start), 0);
  }
  const BrainTime next_time = start + LogRateLimiter::kLineInterval;
  EXPECT_EQ(limiter.admit_line(start), std::nullopt);
  EXPECT_EQ(limiter.admit_line(next_time - 1ns), std::nullopt);
  EXPECT_EQ(limiter.admit_line(next_time), 2);
  EXPECT_EQ(limiter.admit_line(next_time), std::nullopt);
}

}  // namespace
}  // namespace fleetbrain
