#include "server/cluster_join.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <thread>
#include <utility>

#include "config/cluster_secret_file.h"
#include "config/secrets.h"
#include "support/common/check.h"
#include "support/common/file.h"
#include "support/logging/log.h"
#include "support/toml/toml_reader.h"

namespace fleetbrain {
namespace {

constexpr Duration kQueryTimeout = 3s;
constexpr Duration kJoinRetryInterval = 250ms;
constexpr std::uint16_t kDefaultPeerPort = 7401;  // That of `fleetbrain init`.

// Above every listed id, and below 2^31, so that JSON and metrics consumers read it as any other.
BrainId draw_brain_id() {
  constexpr std::uint32_t kIdCount = std::numeric_limits<std::int32_t>::max() - kMaxListedId;
  return BrainId{
      kMaxListedId + 1 +
      static_cast<std::uint32_t>(SecureRandom(generate_secret_key()).draw_integer() % kIdCount)};
}

std::string add_default_port(const std::string& host) {
  const bool has_port = host.find(':') != std::string::npos && !host.ends_with(']');
  return has_port ? host : fmt::format("{}:{}", host, kDefaultPeerPort);
}

// Asks each address of `host` in turn, until one answers or refuses.
PeerQueryResult query_host(const std::string& host, BrainId brain_id,
                           const ClusterSecrets& secrets) {
  const auto endpoints = resolve_endpoints(add_default_port(host));
  if (!endpoints) {
    return {.text = endpoints.error().message};
  }
  PeerQueryResult result;
  for (const Endpoint& endpoint : *endpoints) {
    EventLoop loop;
    query_peer(loop, endpoint, brain_id, secrets, /*request=*/{}, kQueryTimeout,
               [&](PeerQueryResult answer) { result = std::move(answer); });
    loop.run();
    if (result.status != PeerQueryResult::Status::kUnanswered) {
      break;
    }
  }
  return result;
}

// Has no deadline: an autoscaler can start a brain in a zone whose WAN is down.
Result<PeerQueryResult> query_hosts(const std::vector<std::string>& hosts, BrainId brain_id,
                                    const ClusterSecrets& secrets) {
  for (const std::string& host : hosts) {
    if (const Result<HostPort> parsed = parse_host_port(add_default_port(host)); !parsed) {
      return Error{"--join: " + parsed.error().message};
    }
  }
  std::string logged_error;
  for (Duration delay = kJoinRetryInterval;; delay = std::min(2 * delay, kClusterPollInterval)) {
    std::vector<std::string> errors;
    bool is_refused = false;
    for (const std::string& host : hosts) {
      PeerQueryResult result = query_host(host, brain_id, secrets);
      if (result.status == PeerQueryResult::Status::kAnswered) {
        return result;
      }
      is_refused |= result.status == PeerQueryResult::Status::kRefused;
      errors.push_back(fmt::format("{}: {}", host, result.text));
    }
    const std::string error = fmt::format("cannot join {}", fmt::join(errors, "; "));
    if (is_refused) {
      return Error{error};
    }
    if (std::exchange(logged_error, error) != error) {
      log_event(LogLevel::kWarning, "join_unanswered",
                {{"error", error + "; retrying; --join takes a listed brain's peer_address"}});
    }
    std::this_thread::sleep_for(delay);
  }
}

}  // namespace

Result<JoinedCluster> join_cluster(const std::filesystem::path& config_path,
                                   const JoinOptions& options) {
  const auto text = read_file(config_path, kMaxTomlFileBytes);
  RETURN_IF_ERROR(text);
  auto file = parse_joining_config_file(*text, config_path);
  RETURN_IF_ERROR(file);
  const std::string pool = options.pool == kDefaultPoolName ? "" : options.pool;
  if (file->cluster.has_pool(pool)) {
    file->select_pool(pool);
  }
  // Grants do not expire, and a joined brain stores no revocations.
  if (options.brain_id && file->adapter.kind != PolicyKind::kSimulated) {
    return Error{fmt::format(
        "cannot join with --id {}: only the simulated policy allows it, because the brain would "
        "honour an earlier brain's grants to revoked robots; omit --id",
        options.brain_id->value)};
  }
  const auto secrets = load_cluster_secrets(file->get_secrets_directory());
  RETURN_IF_ERROR(secrets);
  const auto server_count =
      static_cast<std::uint32_t>(file->adapter.openpi.deployment.joining_servers.size());
  JoinedCluster joined{
      .brain = {.id = options.brain_id ? *options.brain_id : draw_brain_id(),
                .rack = options.rack,
                .worker_count = options.worker_count.value_or(std::max(server_count, 1U)),
                .zone = options.zone,
                .pool = pool}};
  const auto result = query_hosts(options.hosts, joined.brain.id, *secrets);
  RETURN_IF_ERROR(result);
  if (!joined.description.ParseFromString(result->text)) {
    return Error{"cannot join: the reply is not a ClusterDescription"};
  }
  joined.brain.robot_endpoint.address = result->local_endpoint.address;
  joined.brain.peer_endpoint.address = result->local_endpoint.address;
  joined.brain.api_endpoint = make_ipv4_endpoint(INADDR_LOOPBACK, 0);
  return joined;
}

proto::ClusterDescription describe_cluster(const ServerConfig& config) {
  proto::ClusterDescription description;
  description.set_config_text(render_config_file({.cluster = config.file.cluster}));
  description.set_tokens_text(config.tokens_text);
  auto adapters = config.file.other_adapters;
  adapters[config.file.cluster.pool_name] = config.file.adapter;
  for (const auto& [pool, adapter] : adapters) {
    if (adapter.kind == PolicyKind::kSimulated) {
      description.add_simulated_pools(pool);
    }
  }
  description.set_file_digest(config.file.digest);
  // Each reload changes the digest, so that joined brains reread their own files too.
  description.set_digest(
      compute_text_digest(fmt::format("{} {}\n{}", config.reload_count, config.digests,
                                      description.config_text() + config.tokens_text)));
  return description;
}

std::string answer_cluster_query(const proto::ClusterDescription& description,
                                 const proto::PeerQueryRequest& request) {
  return request.description_digest() == description.digest() ? std::string()
                                                              : description.SerializeAsString();
}

proto::BrainAnnouncement describe_joined_process(const ServerConfig& config) {
  proto::BrainAnnouncement announcement;
  announcement.set_version(FLEETBRAIN_VERSION);
  announcement.set_reload_count(config.reload_count);
  announcement.mutable_digests()->insert(config.digests.begin(), config.digests.end());
  announcement.mutable_digests()->erase(std::string(kCertificateFileName));
  return announcement;
}

ClusterPoller::ClusterPoller(EventLoop& loop, const ServerConfig& config,
                             std::function<void(proto::ClusterDescription)> handle_change)
    : loop_(loop),
      config_(config),
      handle_change_(std::move(handle_change)),
      brain_index_(config.file.cluster.joined_brain->id.value),
      timer_(loop, [this](BrainTime) { poll_brain(); }) {
  timer_.schedule_by(read_brain_clock() + kClusterPollInterval);
}

void ClusterPoller::poll_brain() {
  const ClusterConfig& cluster = config_.file.cluster;
  const Endpoint endpoint = cluster.brains[brain_index_ % cluster.brains.size()].peer_endpoint;
  if (endpoint == Endpoint{}) {
    return handle_result(endpoint, {});  // Its name has not resolved.
  }
  proto::PeerQueryRequest request;
  request.set_description_digest(config_.description_digest);
  query_peer(loop_, endpoint, cluster.joined_brain->id, config_.cluster_secrets,
             request.SerializeAsString(), kQueryTimeout,
             [this, endpoint](const PeerQueryResult& result) { handle_result(endpoint, result); });
}

void ClusterPoller::handle_result(const Endpoint& endpoint, const PeerQueryResult& result) {
  const bool is_answered = result.status == PeerQueryResult::Status::kAnswered;
  if (result.status == PeerQueryResult::Status::kRefused) {
    log_event(LogLevel::kError, "join_refused",
              {{"address", format_endpoint(endpoint)}, {"error", result.text}});
  }
  if (proto::ClusterDescription description;
      is_answered && !result.text.empty() && description.ParseFromString(result.text)) {
    handle_change_(std::move(description));
  }
  brain_index_ += is_answered ? 0 : 1;
  timer_.schedule_by(read_brain_clock() + (result.status == PeerQueryResult::Status::kUnanswered
                                               ? kJoinRetryInterval
                                               : kClusterPollInterval));
}

}  // namespace fleetbrain
