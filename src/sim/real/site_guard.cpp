#include "sim/real/site_guard.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>
#include <thread>

#include "config/secrets.h"
#include "sim/scenario/simulated_tasks.h"
#include "support/common/check.h"
#include "support/http/http_client.h"

namespace fleetbrain::sim {
namespace {

using nlohmann::json;

constexpr Duration kLeaderTimeout = 120s;
constexpr Duration kRequestTimeout = 5s;
constexpr Duration kRetryDelay = 100ms;

// Tries the brains in turn. Throws json::exception.
Result<json> get_json(const Deployment& deployment, const std::string& target) {
  const HttpRequest request{"GET", target, {{"Authorization", "Bearer " + deployment.api_token}}};
  const std::vector<BrainConfig>& brains = deployment.config.cluster.brains;
  const BrainTime deadline = read_brain_clock() + kLeaderTimeout;
  for (std::size_t attempt = 0;; ++attempt) {
    HttpClient client(make_origin(brains[attempt % brains.size()].api_endpoint),
                      deployment.config.get_secrets_directory() / kCertificateFileName);
    const Result<HttpResponse> response = client.send_request(request, kRequestTimeout);
    if (response && response->status == 200) {
      return Result<json>(json::parse(response->body));
    }
    const bool is_transient = !response || response->status == 429 || response->status == 503;
    if (!is_transient || read_brain_clock() >= deadline) {
      return Error{fmt::format("GET {} failed: {}", target,
                               response ? response->body : response.error().message)};
    }
    std::this_thread::sleep_for(kRetryDelay);
  }
}

Result<> check_tasks(const Deployment& deployment, const std::string& site_path) {
  // Tasks are listed by id, so a real one is the first of all, or the first after the simulated.
  const std::string last_simulated_id = fmt::format("{}%FF", kSimulatedTaskIdPrefix);
  for (const char* state : {"queued", "assigned", "started", "in_doubt"}) {
    for (const std::string& after : {std::string(), last_simulated_id}) {
      const Result<json> page = get_json(
          deployment, fmt::format("{}/tasks?state={}&limit=1&after={}", site_path, state, after));
      RETURN_IF_ERROR(page);
      for (const json& task : page->at("tasks")) {
        RETURN_IF_ERROR(check_simulated_task(task.at("id").get<std::string>()));
      }
    }
  }
  return {};
}

Result<> check_robots(const Deployment& deployment, const std::string& site_path) {
  for (std::string after; after != "null";) {
    const Result<json> page =
        get_json(deployment, fmt::format("{}/robots?limit=1000&after={}", site_path, after));
    RETURN_IF_ERROR(page);
    for (const json& robot : page->at("robots")) {
      if (robot.at("boot_count") != 0 && !robot.value("simulated", false)) {
        return Error{fmt::format("robot={} is a real robot", robot.at("id").dump())};
      }
    }
    after = page->at("next").dump();
  }
  return {};
}

Result<> check_site(const Deployment& deployment, const std::string& site_name) {
  const std::string site_path = "/v1/sites/" + encode_url_component(site_name);
  try {
    RETURN_IF_ERROR(check_robots(deployment, site_path));
    return check_tasks(deployment, site_path);
  } catch (const json::exception& error) {
    return Error{fmt::format("a response is malformed: {}", error.what())};
  }
}

}  // namespace

Result<> check_simulated_task(std::string_view task_id) {
  if (!task_id.starts_with(kSimulatedTaskIdPrefix)) {
    return Error{fmt::format("task id={} is real work, because its id does not start with {}",
                             task_id, kSimulatedTaskIdPrefix)};
  }
  return {};
}

Result<> check_simulated_sites(const Scenario& scenario, const Deployment& deployment) {
  for (const SiteSettings& site : scenario.sites) {
    if (const Result<> result = check_site(deployment, site.name); !result) {
      return Error{fmt::format(
          "simulated arms need a site without real robots and open real tasks; in site={}, {}",
          site.name, result.error().message)};
    }
  }
  return {};
}

}  // namespace fleetbrain::sim
