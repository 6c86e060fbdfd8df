#include "cli/restart_check.h"

#include <fmt/format.h>

#include <algorithm>
#include <iterator>
#include <map>
#include <set>
#include <thread>

#include "cli/api_client.h"
#include "cli/brain_query.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

constexpr Duration kRestartCheckInterval = 200ms;

// The entries of `replicas` in GET /v1/brain for one site, by id, with the brain's `stopping` and
// `connected_members`.
using SiteReplicas = std::map<std::uint32_t, Json>;

SiteReplicas collect_replicas(const Json& brains, const std::string& site_name) {
  SiteReplicas replicas;
  for (const Json& brain : brains) {
    for (const Json& replica : brain.value("replicas", Json::array())) {
      if (replica.at("site") == site_name) {
        Json& entry = replicas[brain.at("id")] = replica;
        entry["stopping"] = brain.value("stopping", false);
        entry["connected_members"] = brain.value("connected_members", Json());
      }
    }
  }
  return replicas;
}

bool has_vote(const Json& replica) {
  return replica.at("role") != "stopped" && replica.at("role") != "recovering";
}

// A brain that does not answer may still vote, so the others' member lists decide for it.
// `site` is null if the caller's configuration lacks it.
bool may_vote(const SiteConfig* site, const SiteReplicas& replicas, BrainId brain_id) {
  if (const auto entry = replicas.find(brain_id.value); entry != replicas.end()) {
    return has_vote(entry->second);
  }
  return (site != nullptr && std::ranges::count(site->replicas, brain_id) > 0) ||
         std::ranges::any_of(replicas, [&](const auto& entry) {
           const Json& members = entry.second.at("members");
           return std::count(members.begin(), members.end(), brain_id.value) > 0;
         });
}

bool has_link(const SiteReplicas& replicas, std::uint32_t first_id, std::uint32_t second_id) {
  const Json& first_ids = replicas.at(first_id).at("connected_members");
  const Json& second_ids = replicas.at(second_id).at("connected_members");
  return first_id == second_id || (std::count(first_ids.begin(), first_ids.end(), second_id) > 0 &&
                                   std::count(second_ids.begin(), second_ids.end(), first_id) > 0);
}

// Whether `count` of `member_ids` all have links to each other.
bool has_clique(const SiteReplicas& replicas, std::vector<std::uint32_t> member_ids,
                std::size_t count) {
  while (count > 0 && member_ids.size() >= count) {
    const std::uint32_t last_id = member_ids.back();
    member_ids.pop_back();
    std::vector<std::uint32_t> linked_ids = member_ids;
    std::erase_if(linked_ids, [&](std::uint32_t id) { return !has_link(replicas, last_id, id); });
    if (has_clique(replicas, std::move(linked_ids), count - 1)) {
      return true;
    }
  }
  return count == 0;
}

// A leader that remains needs a link to each member of a quorum. An election needs all links within
// a quorum, because any of its members can have the longest log, and only that one can win.
Result<> check_links(const SiteReplicas& replicas, const std::vector<std::uint32_t>& member_ids,
                     std::size_t quorum_count) {
  const bool keeps_leader = std::ranges::any_of(member_ids, [&](std::uint32_t leader_id) {
    const auto linked_count = std::ranges::count_if(member_ids, [&](std::uint32_t member_id) {
      return has_link(replicas, leader_id, member_id);
    });
    return replicas.at(leader_id).at("role") == "leader" &&
           static_cast<std::size_t>(linked_count) >= quorum_count;
  });
  if (keeps_leader || has_clique(replicas, member_ids, quorum_count)) {
    return {};
  }
  return Error{fmt::format(
      "brains {} would remain, but do not reach each other's peer_address, or too slowly for an "
      "election; see connected_members in `fleetbrain brain list --json`",
      fmt::join(member_ids, ", "))};
}

Result<> check_quorum(const RestartCheckArguments& arguments, const SiteReplicas& replicas,
                      std::vector<std::uint32_t> member_ids) {
  const std::size_t member_count = member_ids.size();
  const std::size_t quorum_count = member_count / 2 + 1;
  if (std::erase(member_ids, arguments.brain_id.value) == 0) {
    return {};
  }
  const auto is_working = [&](std::uint32_t member_id) {
    const auto entry = replicas.find(member_id);
    // A leader that needs every member is stalled by the very replica that is to be repaired.
    return entry != replicas.end() && !entry->second.at("stopping") &&
           (entry->second.value("healthy", false) ||
            (quorum_count == member_count && entry->second.at("role") == "leader"));
  };
  std::vector<std::uint32_t> working_ids;
  std::ranges::copy_if(member_ids, std::back_inserter(working_ids), is_working);
  const std::size_t working_count = std::erase_if(member_ids, is_working);
  if (working_count >= quorum_count) {
    return check_links(replicas, working_ids, quorum_count);
  }
  if (member_ids.empty() && arguments.accepts_outage) {
    return {};
  }
  return Error{fmt::format(
      "it needs {} of its {} members, and {} would remain; {}", quorum_count, member_count,
      working_count,
      member_ids.empty()
          ? "add members, or pass --accept-outage to stop the site until the brain is back"
          : fmt::format("first repair or replace brain {}", fmt::join(member_ids, ", ")))};
}

// The caller's configuration can be older than the brains'.
std::set<std::string> collect_site_names(const ClusterConfig& cluster, const Json& brains) {
  std::set<std::string> names;
  for (const SiteConfig& site : cluster.sites) {
    names.insert(site.name);
  }
  for (const Json& brain : brains) {
    for (const Json& replica : brain.value("replicas", Json::array())) {
      names.insert(replica.at("site").get<std::string>());
    }
  }
  return names;
}

Result<> check_sites(ApiClient& client, const ClusterConfig& cluster, const Json& brains,
                     const RestartCheckArguments& arguments) {
  for (const std::string& site_name : collect_site_names(cluster, brains)) {
    const SiteReplicas replicas = collect_replicas(brains, site_name);
    if (!may_vote(cluster.find_site(site_name), replicas, arguments.brain_id)) {
      continue;
    }
    const Result<Json> ledger = client.get_json(get_site_path(site_name) + "/ledger");
    RETURN_IF_ERROR(ledger);
    if (ledger->at("members").empty()) {
      return Error{fmt::format("no replica of site {} reports its members", site_name)};
    }
    for (const char* key : {"members", "target_members"}) {
      if (const Result<> result = check_quorum(arguments, replicas, ledger->at(key)); !result) {
        return Error{fmt::format("stopping brain {} would cost site {} its quorum: {}",
                                 arguments.brain_id.value, site_name, result.error().message)};
      }
    }
  }
  return {};
}

// A complete pool is as large as its operator has made it, so only missing workers can fail this.
Result<> check_capacity(const ClusterConfig& cluster, const Json& brains, BrainId brain_id) {
  double demand_hz = 0;
  double worker_capacity_hz = 0;  // For the brains that have not measured theirs.
  double capacity_hz = 0;
  std::uint32_t unmeasured_count = 0;
  std::vector<std::uint32_t> incomplete_ids;
  for (const Json& brain : brains) {
    const BrainId id{brain.at("id").get<std::uint32_t>()};
    const std::uint32_t worker_count = brain.value("workers", cluster.find_brain(id)->worker_count);
    // A brain of release 0.4.0 does not count its workers.
    const std::uint32_t usable_count =
        brain.value("draining", true)
            ? 0
            : brain.value("usable_workers", brain.at("ready") ? worker_count : 0);
    const double measured_hz = usable_count > 0 ? brain.at("capacity_hz").get<double>() : 0;
    demand_hz += brain.value("demand_hz", 0.0);
    worker_capacity_hz = std::max(worker_capacity_hz, measured_hz / std::max(usable_count, 1U));
    if (id == brain_id && usable_count == 0) {
      return {};
    }
    if (id != brain_id) {
      capacity_hz += measured_hz;
      unmeasured_count += measured_hz > 0 ? 0 : usable_count;
      if (usable_count < worker_count) {
        incomplete_ids.push_back(id.value);
      }
    }
  }
  capacity_hz += unmeasured_count * worker_capacity_hz;
  if (incomplete_ids.empty() || demand_hz <= capacity_hz) {
    return {};
  }
  return Error{fmt::format(
      "stopping brain {} would leave capacity_hz={:.0f} for demand_hz={:.0f}, while brain {} lacks "
      "workers; wait for those, or pass --accept-outage",
      brain_id.value, capacity_hz, demand_hz, fmt::join(incomplete_ids, ", "))};
}

}  // namespace

Result<> run_restart_check(const GlobalOptions& options, const RestartCheckArguments& arguments) {
  const auto config = load_config(options);
  RETURN_IF_ERROR(config);
  RETURN_IF_ERROR(find_brain(*config, arguments.brain_id));
  auto client = ApiClient::create_client(options, *config);
  RETURN_IF_ERROR(client);
  const BrainTime deadline = read_brain_clock() + from_seconds(options.timeout_s);
  for (Progress progress;; std::this_thread::sleep_for(kRestartCheckInterval)) {
    const Result<Json> brains = query_brains(options, *config);
    RETURN_IF_ERROR(brains);
    Result<> result = check_sites(*client, config->cluster, *brains, arguments);
    if (result && !arguments.accepts_outage) {
      result = check_capacity(config->cluster, *brains, arguments.brain_id);
    }
    if (result) {
      break;
    }
    if (read_brain_clock() >= deadline) {
      return result.error();
    }
    progress.update_text(result.error().message);
  }
  print_outcome(options, {{"id", arguments.brain_id.value}},
                fmt::format("Brain {} can be restarted.", arguments.brain_id.value));
  return {};
}

}  // namespace fleetbrain
