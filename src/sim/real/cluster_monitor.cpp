#include "sim/real/cluster_monitor.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

namespace fleetbrain::sim {
namespace {

constexpr Duration kStatusTimeout = 3s;

}  // namespace

ClusterMonitor::ClusterMonitor(const DirectorContext& context)
    : context_(context),
      leaders_(context.scenario.sites.size()),
      leader_terms_(context.scenario.sites.size()) {
  for (const SiteSettings& site : context.scenario.sites) {
    std::vector<std::uint32_t>& members = members_.emplace_back();
    for (const BrainId member : context.deployment.config.cluster.find_site(site.name)->replicas) {
      members.push_back(member.value);
    }
  }
  for (std::uint32_t brain = 0; brain < std::min<std::size_t>(context.scenario.brains.count,
                                                              context.deployment.brains.size());
       ++brain) {
    unready_brains_.insert(brain);
  }
}

void ClusterMonitor::poll_unready_brains() {
  for (const std::uint32_t brain : unready_brains_) {
    poll_brain(brain);
  }
  for (std::uint32_t site = 0; site < leaders_.size(); ++site) {
    if (!leaders_[site]) {
      poll_replicas(site);
    }
  }
}

void ClusterMonitor::poll_replicas(std::uint32_t site) {
  for (const std::uint32_t brain : members_[site]) {
    poll_brain(brain);
  }
}

std::string ClusterMonitor::describe_unready_part() const {
  if (!unready_brains_.empty()) {
    return fmt::format("{} brains are not ready, such as brain={}", unready_brains_.size(),
                       *unready_brains_.begin());
  }
  for (std::size_t site = 0; site < leaders_.size(); ++site) {
    if (!leaders_[site]) {
      return fmt::format("site={} has no leader", context_.scenario.sites[site].name);
    }
  }
  return "";
}

void ClusterMonitor::poll_brain(std::uint32_t brain) {
  const BrainConfig* config = context_.deployment.config.cluster.find_brain(BrainId{brain});
  const std::vector<BrainPlacement>& placements = context_.deployment.brains;
  if ((config == nullptr && brain >= placements.size()) || !polled_brains_.insert(brain).second) {
    return;
  }
  const Endpoint& endpoint =
      config != nullptr ? config->api_endpoint : placements[brain].api_endpoint;
  const HttpRequest request{
      "GET", "/v1/brain", {{"Authorization", "Bearer " + context_.deployment.api_token}}};
  context_.api.send_request(make_origin(endpoint), request, kStatusTimeout,
                            [this, brain](const Result<HttpResponse>& response) {
                              polled_brains_.erase(brain);
                              if (response && response->status == 200) {
                                handle_status(brain, response->body);
                              }
                            });
}

void ClusterMonitor::handle_status(std::uint32_t brain, const std::string& body) {
  const auto& sites = context_.scenario.sites;
  try {
    const nlohmann::json status = nlohmann::json::parse(body);
    if (status.at("ready").get<bool>()) {
      unready_brains_.erase(brain);
    }
    for (const nlohmann::json& replica : status.at("replicas")) {
      const auto site_name = replica.at("site").get<std::string>();
      const std::size_t site =
          std::ranges::find(sites, site_name, &SiteSettings::name) - sites.begin();
      const auto term = replica.at("term").get<std::uint64_t>();
      if (site < sites.size() && !replica.at("leader").is_null() && term >= leader_terms_[site]) {
        leaders_[site] = replica.at("leader").get<std::uint32_t>();
        leader_terms_[site] = term;
      }
    }
  } catch (const nlohmann::json::exception& error) {
    context_.history.record_event(
        RunErrorEvent{context_.control.get_time(),
                      fmt::format("the status of brain={} is malformed: {}", brain, error.what())});
  }
}

}  // namespace fleetbrain::sim
