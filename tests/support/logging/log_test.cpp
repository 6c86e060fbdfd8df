#include "support/logging/log.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <array>
#include <nlohmann/json.hpp>
#include <thread>

#include "support/common/file.h"
#include "support/logging/line_writer.h"

namespace fleetbrain {
namespace {

TEST(LogTest, UntrustedTextStaysInsideOneJsonLine) {
  testing::internal::CaptureStderr();
  log_event(LogLevel::kWarning, "test_event", {{"text", "a\"}\n{%v}\xff"}, {"count", 3}});
  log_event(LogLevel::kDebug, "below_the_level");
  ASSERT_TRUE(flush_log(60s));
  const std::string output = testing::internal::GetCapturedStderr();

  EXPECT_EQ(output.find('\n'), output.size() - 1);
  const auto line = nlohmann::json::parse(output);
  EXPECT_EQ(line["level"], "warning");
  EXPECT_EQ(line["event"], "test_event");
  EXPECT_EQ(line["text"], "a\"}\n{%v}\xEF\xBF\xBD");
  EXPECT_EQ(line["count"], 3);
}

TEST(LogTest, UnreadStderrBlocksNoCallerAndDroppedLinesAreCounted) {
  constexpr int kLineCount = 20;
  std::array<int, 2> descriptors{};
  ASSERT_EQ(pipe(descriptors.data()), 0);
  const FileDescriptor read_descriptor(descriptors[0]);
  const FileDescriptor original_stderr(dup(STDERR_FILENO));
  dup2(FileDescriptor(descriptors[1]).get(), STDERR_FILENO);
  const std::string text(LineWriter::kMaxQueuedBytes / 8, 'x');
  for (int index = 0; index < kLineCount; ++index) {
    log_event(LogLevel::kInfo, "long_line", {{"text", text}});
  }
  EXPECT_FALSE(flush_log(10ms));

  std::string output;
  std::thread reader([&] {
    std::array<char, 4096> buffer{};
    for (ssize_t size = 0;
         (size = read(read_descriptor.get(), buffer.data(), buffer.size())) > 0;) {
      output.append(buffer.data(), size);
    }
  });
  EXPECT_TRUE(flush_log(60s));
  log_event(LogLevel::kInfo, "last_line");
  EXPECT_TRUE(flush_log(60s));
  dup2(original_stderr.get(), STDERR_FILENO);
  reader.join();

  const int dropped_count =
      nlohmann::json::parse(output.substr(output.rfind('{'))).at("dropped_count");
  EXPECT_EQ(std::ranges::count(output, '\n') + dropped_count, kLineCount + 1);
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
