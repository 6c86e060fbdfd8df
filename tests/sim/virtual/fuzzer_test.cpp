#include "sim/fuzz/fuzzer.h"

#include <gmock/gmock.h>

#include <csignal>
#include <set>

#include "sim/fuzz/scenario_generator.h"
#include "sim/scenario/scenario_file.h"

namespace fleetbrain::sim {
namespace {

TEST(FuzzerTest, ParsesSeedRanges) {
  EXPECT_THAT(*parse_seed_range("3-12"), testing::FieldsAre(3, 12));
  EXPECT_THAT(*parse_seed_range("7"), testing::FieldsAre(7, 7));
  for (const char* text : {"", "-1", "5-", "9-3", "1-2-3", "x", "9223372036854775808"}) {
    EXPECT_FALSE(parse_seed_range(text)) << text;
  }
}

TEST(FuzzerTest, NoFindingHidesAnotherKind) {
  Report report;
  report.violations = {{.promise = "P4", .message = "fallback for 2100 ms"},
                       {.promise = "P4", .message = "fallback for 2200 ms"},
                       {.promise = "P4", .message = "task is unfinished"},
                       {.promise = "P3", .message = "item moved twice"}};
  report.errors = {"history is cut"};
  report.expectations = {{{"position_jump_ratio", true, 1.01}, 2.0, false}};
  EXPECT_THAT(describe_failure(report),
              testing::MatchesRegex("P3[^|]*twice \\| P4[^|]*2100 ms \\| P4[^|]*unfinished \\| "
                                    "history is cut \\| position_jump_ratio[^|]*"));
}

TEST(FuzzerTest, ACrashOrAnEndlessLoopFailsOnlyItsOwnSeed) {
  const auto test_seed = [](std::uint64_t seed) -> std::string {
    if (seed == 3) {
      std::raise(SIGKILL);
    }
    while (seed == 5 && read_boot_clock() > 0s) {
    }
    return seed == 7 ? "violation" : "";
  };
  // Only the failures that this process reports are visible here.
  std::set<std::uint64_t> ended_seeds;
  const Result<FuzzSummary> summary = fuzz_seeds(
      {.seeds = {1, 20}, .process_count = 2, .max_failure_count = 10, .cpu_timeout = 300ms},
      test_seed, [&](std::uint64_t seed, const std::string&) { ended_seeds.insert(seed); });
  EXPECT_THAT(*summary, testing::FieldsAre(20, 3));
  EXPECT_THAT(ended_seeds, testing::ElementsAre(3, 5));
}

TEST(FuzzerTest, GeneratedScenariosAreValidFilesAndCoverEveryFaultKind) {
  std::set<FaultKind> kinds;
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    const std::string text = render_scenario(generate_scenario(seed));
    const Result<Scenario> scenario = parse_scenario(text, "fuzz.toml");
    ASSERT_TRUE(scenario) << scenario.error().message;
    for (const Fault& fault : scenario->faults) {
      kinds.insert(fault.kind);
    }
  }
  EXPECT_EQ(kinds.size(), static_cast<std::size_t>(FaultKind::kRobotTakeover) + 1);
}

TEST(FuzzerTest, TheScenarioFileOfASeedReplaysItsHistory) {
  for (std::uint64_t seed = 1; seed <= 5; ++seed) {
    const Scenario scenario = generate_scenario(seed);
    EXPECT_EQ(
        simulate_and_check(*parse_scenario(render_scenario(scenario), "fuzz.toml"))->history_hash,
        simulate_and_check(scenario)->history_hash);
  }
}

}  // namespace
}  // namespace fleetbrain::sim
