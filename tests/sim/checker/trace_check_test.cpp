#include "checker_fixture.h"

namespace fleetbrain::sim {
namespace {

// The task takes 3 s, with 500 ms of fallback and a move from brain 1 to brain 2.
class TraceCheckTest : public CheckerTest {
 protected:
  void SetUp() override {
    scenario.tasks.checks_traces = true;
    add_event(ActivityEvent{1s, 0, "a"});
    add_event(ActivityEvent{4s, 0, ""});
    add_boot_until(2s);
    add_fallback(2s, 2500ms);
    add_cloud_control(2500ms, 10s, 2);
  }

  std::string find_defect(const Event& event) {
    add_event(event);
    const Report report = make_report();
    events.pop_back();
    const auto violation = std::ranges::find(report.violations, "trace", &Violation::promise);
    return violation != report.violations.end() ? violation->message : "";
  }

  const TraceReadEvent trace{11s, 0, "a", 1, true, {1, 2}, true, 3s, 500ms, 24};
};

TEST_F(TraceCheckTest, FindsEachWrongField) {
  EXPECT_EQ(find_defect(trace), "");
  const auto expect_defect = [&](auto member, auto value, const char* text) {
    TraceReadEvent wrong_trace = trace;
    wrong_trace.*member = value;
    EXPECT_THAT(find_defect(wrong_trace), testing::HasSubstr(text));
  };
  expect_defect(&TraceReadEvent::has_timings, false, "no timings");
  expect_defect(&TraceReadEvent::task_id, "b", "never had the task");
  expect_defect(&TraceReadEvent::duration, 2900ms, "a duration of 2900 ms");
  expect_defect(&TraceReadEvent::fallback, 480ms, "480 ms of fallback, not 500");
  expect_defect(&TraceReadEvent::chunk_count, 20U, "20 chunks");
  expect_defect(&TraceReadEvent::chunk_count, 30U, "30 chunks");
  expect_defect(&TraceReadEvent::brains, std::vector{2U}, "the owners");
  expect_defect(&TraceReadEvent::brains, std::vector{1U, 2U, 3U}, "the owners");
}

TEST_F(TraceCheckTest, TakeoverExcusesOnlyTheChunks) {
  add_event(TakeoverEvent{3s, 0, TakeoverStep::kObservation, 5, 1000});
  TraceReadEvent wrong_trace = trace;
  wrong_trace.chunk_count = 20;
  EXPECT_EQ(find_defect(wrong_trace), "");
  wrong_trace.fallback = 480ms;
  EXPECT_THAT(find_defect(wrong_trace), testing::HasSubstr("480 ms of fallback"));
  wrong_trace.duration = 2900ms;
  EXPECT_THAT(find_defect(wrong_trace), testing::HasSubstr("a duration of 2900 ms"));
}

TEST_F(TraceCheckTest, PartsMustAddUpToTheLatency) {
  const ReplyEvent reply = std::get<ReplyEvent>(*std::ranges::find_if(
      events, [](const Event& event) { return std::holds_alternative<ReplyEvent>(event); }));
  ChunkTimingEvent timing{reply.time, 0, reply.sequence, {0, 0, 0, 0, kLatency / 1us, 0}};
  EXPECT_EQ(find_defect(timing), "");
  timing.parts_us[1] = 1000;
  EXPECT_THAT(find_defect(timing), testing::HasSubstr("add up to"));
}

}  // namespace
}  // namespace fleetbrain::sim
