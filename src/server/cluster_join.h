#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "proto/peer.pb.h"
#include "server/peer/peer_query.h"
#include "server/server_config.h"

// How a brain that no file lists gets the cluster's configuration from a listed one.
namespace fleetbrain {

inline constexpr Duration kClusterPollInterval = 2s;

struct JoinOptions {
  std::vector<std::string> hosts;  // "HOST" or "HOST:PORT" of listed brains' peer addresses.
  std::optional<BrainId> brain_id;
  std::string zone;
  std::string pool{kDefaultPoolName};  // As users name it.
  std::uint32_t rack = 0;
  std::optional<std::uint32_t> worker_count;
  // What it announces. The defaults are the addresses on which it listens.
  std::optional<Endpoint> robot_endpoint;
  std::optional<Endpoint> peer_endpoint;
};

// Blocks, without a timeout, until one of options.hosts has answered or refused. The brain's
// robot_endpoint and peer_endpoint have the local IP address of that connection, and port 0.
Result<JoinedCluster> join_cluster(const std::filesystem::path& config_path,
                                   const JoinOptions& options);

// For a listed brain: what it tells a joining one.
proto::ClusterDescription describe_cluster(const ServerConfig& config);
std::string answer_cluster_query(const proto::ClusterDescription& description,
                                 const proto::PeerQueryRequest& request);
// For a joined brain: the version and digests of its announcement.
proto::BrainAnnouncement describe_joined_process(const ServerConfig& config);

// Polls the listed brains for changes to the description. While none answers, nothing changes.
class ClusterPoller {
 public:
  // `config` must outlive the poller. `handle_change` gets each description whose digest differs
  // from config.description_digest.
  ClusterPoller(EventLoop& loop, const ServerConfig& config,
                std::function<void(proto::ClusterDescription description)> handle_change);

 private:
  void poll_brain();
  void handle_result(const Endpoint& endpoint, const PeerQueryResult& result);

  EventLoop& loop_;
  const ServerConfig& config_;
  std::function<void(proto::ClusterDescription)> handle_change_;
  std::size_t brain_index_;
  LoopTimer timer_;
};

}  // namespace fleetbrain
