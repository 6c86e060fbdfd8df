#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "fixtures/history_builder.h"
#include "sim/report/report_output.h"

namespace fleetbrain::sim {
namespace {

using testing::AllOf;
using testing::ContainsRegex;
using testing::EndsWith;
using testing::HasSubstr;
using testing::Not;

class ReportTest : public testing::Test, public HistoryBuilder {
 protected:
  ReportTest() {
    add_fault({.kind = FaultKind::kApOutage}, 1s, 3s);
    add_run_with_fallback(1600ms, 3100ms);
  }
};

TEST_F(ReportTest, JsonListsViolationsAndOmitsKeysOfRealRuns) {
  add_event(SceneChangeEvent{5090ms, 0, 1});
  const nlohmann::json json = nlohmann::json::parse(render_report_json(scenario, make_report()));
  EXPECT_EQ(json["exit_status"], 3);
  EXPECT_EQ(json["recovery_max_ms"], 100);
  EXPECT_TRUE(json["tick_count"].is_number_integer());
  EXPECT_FALSE(json.contains("brain_rss_max_mib"));
  EXPECT_EQ(json["violations"].size(), json["violation_count"]);
  EXPECT_EQ(json["violations"][0]["promise"], "P7");
  EXPECT_EQ(json["violations"][0]["robot"], "north/0");
  EXPECT_EQ(json["violations"][0]["time_s"], 5.09);
}

TEST_F(ReportTest, SummaryNamesTheMissedLimit) {
  scenario.expectations = {{"recovery_max_ms", true, 99}, {"tick_count", false, 1}};
  EXPECT_THAT(render_summary(scenario, make_report()),
              AllOf(HasSubstr("missed: recovery_max_ms = 100 (at most 99)"),
                    Not(HasSubstr("warning")), EndsWith("1 of 2 limits met\n")));
}

TEST_F(ReportTest, SummaryWarnsOfAnOverloadedHost) {
  power_off(10s);
  std::get<TickRunEvent>(events[events.size() - 2]).late_count = 3;
  EXPECT_THAT(render_summary(scenario, make_report()), HasSubstr("the host was overloaded"));
}

TEST_F(ReportTest, HtmlIsSelfContainedMarksFaultsAndEscapesText) {
  scenario.name = "<script>\"";
  add_event(RunErrorEvent{0s, "<img>"});
  add_event(ViolationEvent{0s, "P3", "<img>"});
  EXPECT_THAT(render_report_html(scenario, make_report()),
              AllOf(HasSubstr("<h1>&#60;script&#62;&#34;</h1>"), HasSubstr("<polyline"),
                    HasSubstr("<title>ap_outage north access_point=0</title>"),
                    Not(ContainsRegex("<script|<img|href=|src=|nan,|,-?nan"))));
}

TEST_F(ReportTest, HtmlListsFaultsInTimeOrderWithTheirBrainsAndCosts) {
  add_fault({.kind = FaultKind::kBrainKill}, 8s, 9s, {2});
  add_fault({.kind = FaultKind::kBrainKill}, 7900ms, 9s, {1});
  EXPECT_THAT(
      render_report_html(scenario, make_report()),
      AllOf(HasSubstr("<td>1<td>1.0 s<td>3.0 s<td>ap_outage north "
                      "access_point=0<td><td>0.00<td>1.50<td>0<td>5.0 s<td></tr>"),
            ContainsRegex(
                "<td>2<td>7.9 s<td>9.0 s<td>[^<]+<td>1<td>0.00<td>0.00<td>0<td>[^<]+<td>3</tr>"),
            HasSubstr(">2-3</text>")));
}

}  // namespace
}  // namespace fleetbrain::sim
