#include "sim/scenario/fault_target.h"

#include <fmt/format.h>

#include <boost/algorithm/string.hpp>
#include <charconv>

#include "sim/scenario/zones.h"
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

Result<> parse_zone_argument(const Scenario& scenario, std::string_view argument,
                             FaultTarget& target) {
  target.kind = TargetKind::kZone;
  const bool has_amount = argument.find(':') != std::string_view::npos;
  RETURN_IF_ERROR(assign_result(target.first, find_zone(scenario, take_token(argument, ':'))));
  if (!has_amount) {
    return {};
  }
  if (!argument.ends_with('%')) {
    return assign_result(target.count, parse_bounded_integer(argument, 1, kMaxBrainCount));
  }
  double& percentage = target.percentage.emplace();
  const auto [end, error] = std::from_chars(&argument.front(), &argument.back(), percentage);
  const bool is_valid =
      error == std::errc{} && end == &argument.back() && percentage >= 0 && percentage <= 100;
  return is_valid ? Result<>{}
                  : Error{fmt::format("'{}' is not a percentage from 0% to 100%", argument)};
}

template <typename Settings>
Result<std::uint32_t> find_name(const std::vector<Settings>& list, std::string_view kind,
                                std::string_view name) {
  const auto entry = std::ranges::find(list, name, &Settings::name);
  if (entry == list.end()) {
    return Error{fmt::format("no {} is named '{}'", kind, name)};
  }
  return static_cast<std::uint32_t>(entry - list.begin());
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
  if (keyword == "zone") {
    return parse_zone_argument(scenario, argument, target);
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
        "random:N, zone:NAME, zone:NAME:N, zone:NAME:N% or robots:SITE"};
  }
  return assign_result(target.site, find_site(scenario, argument));
}

}  // namespace

Result<std::uint32_t> find_site(const Scenario& scenario, std::string_view name) {
  return find_name(scenario.sites, "site", name);
}

Result<std::uint32_t> find_zone(const Scenario& scenario, std::string_view name) {
  return find_name(scenario.zones, "zone", name);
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
    case TargetKind::kZone:
      return "zone:" + scenario.zones[target.first].name +
             (target.count > 0 ? fmt::format(":{}", target.count) : "") +
             (target.percentage ? fmt::format(":{}%", *target.percentage) : "");
    case TargetKind::kRobots:
      return "robots:" + scenario.sites[target.site].name;
  }
  fail_check("target.kind is valid", __FILE__, __LINE__);
}

}  // namespace fleetbrain::sim
