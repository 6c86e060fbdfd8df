#include "sim/scenario/fault_target.h"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>

#include "support/common/check.h"
#include "support/common/text.h"

namespace fleetbrain::sim {
namespace {

template <typename T>
Result<> assign_result(T& destination, const Result<T>& result) {
  RETURN_IF_ERROR(result);
  destination = *result;
  return {};
}

Result<std::uint32_t> parse_bounded_integer(std::string_view text, std::int64_t min_value,
                                            std::int64_t max_value) {
  const auto value = parse_integer<std::uint32_t>(text);
  if (!value || *value < min_value || *value > max_value) {
    return Error{fmt::format("'{}' is not an integer from {} to {}", text, min_value, max_value)};
  }
  return *value;
}

Result<> parse_argument(const Scenario& scenario, const std::string& keyword,
                        std::string_view argument, FaultTarget& target) {
  const BrainSettings& brains = scenario.brains;
  if (keyword == "brain" || keyword == "brains") {
    const std::string_view first = keyword == "brain" ? argument : take_token(argument, '-');
    RETURN_IF_ERROR(assign_result(target.first, parse_bounded_integer(first, 0, brains.count - 1)));
    return assign_result(target.last,
                         parse_bounded_integer(argument, target.first, brains.count - 1));
  }
  if (keyword == "rack") {
    target.kind = TargetKind::kRack;
    return assign_result(target.first, parse_bounded_integer(argument, 0, brains.rack_count - 1));
  }
  if (keyword == "random") {
    target.kind = TargetKind::kRandom;
    return assign_result(target.count, parse_bounded_integer(argument, 1, brains.count));
  }
  if (keyword == "followers") {
    target.kind = TargetKind::kFollowers;
    const std::string_view site = take_token(argument, ':');
    RETURN_IF_ERROR(assign_result(target.site, find_site(scenario, site)));
    return assign_result(target.count,
                         parse_bounded_integer(argument, 1, brains.replica_count - 1));
  }
  if (keyword == "leader") {
    target.kind = TargetKind::kLeader;
  } else if (keyword == "replicas") {
    target.kind = TargetKind::kReplicas;
  } else if (keyword == "robots") {
    target.kind = TargetKind::kRobots;
  } else {
    return Error{
        "expected brain:N, brains:A-B, rack:N, leader:SITE, followers:SITE:N, replicas:SITE, "
        "random:N or robots:SITE"};
  }
  return assign_result(target.site, find_site(scenario, argument));
}

}  // namespace

Result<std::uint32_t> find_site(const Scenario& scenario, std::string_view name) {
  const auto site = std::ranges::find(scenario.sites, name, &SiteSettings::name);
  if (site == scenario.sites.end()) {
    return Error{fmt::format("no site is named '{}'", name)};
  }
  return static_cast<std::uint32_t>(site - scenario.sites.begin());
}

Result<FaultTarget> parse_target(const Scenario& scenario, std::string_view text) {
  std::string_view argument = text;
  const std::string_view keyword = take_token(argument, ':');
  FaultTarget target;
  const Result<> result =
      parse_argument(scenario, boost::to_lower_copy(std::string(keyword)), argument, target);
  if (!result) {
    return Error{fmt::format("invalid target '{}': {}", text, result.error().message)};
  }
  return target;
}

std::string format_target(const Scenario& scenario, const FaultTarget& target) {
  switch (target.kind) {
    case TargetKind::kBrains:
      return target.first == target.last ? fmt::format("brain:{}", target.first)
                                         : fmt::format("brains:{}-{}", target.first, target.last);
    case TargetKind::kRack:
      return fmt::format("rack:{}", target.first);
    case TargetKind::kLeader:
      return "leader:" + scenario.sites[target.site].name;
    case TargetKind::kFollowers:
      return fmt::format("followers:{}:{}", scenario.sites[target.site].name, target.count);
    case TargetKind::kReplicas:
      return "replicas:" + scenario.sites[target.site].name;
    case TargetKind::kRandom:
      return fmt::format("random:{}", target.count);
    case TargetKind::kRobots:
      return "robots:" + scenario.sites[target.site].name;
  }
  fail_check("target.kind is valid", __FILE__, __LINE__);
}

}  // namespace fleetbrain::sim
