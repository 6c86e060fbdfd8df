#pragma once

#include <set>
#include <string>

#include "brain/brain_status.h"
#include "config/cluster_config.h"
#include "config/file_digests.h"
#include "ledger/replica/ledger_status.h"
#include "proto/site_status.pb.h"
#include "server/peer/peer_receiver.h"
#include "server/peer/peer_sender.h"
#include "support/http/http_message.h"
#include "support/http/http_server.h"

namespace fleetbrain {

// A snapshot of one brain process.
struct ServerStatus {
  BrainId brain_id;
  Duration uptime{};
  bool is_stopping = false;
  bool has_failed_reload = false;
  FileDigests digests;
  std::optional<std::chrono::sys_seconds> certificate_expiry_time;
  std::optional<std::uintmax_t> available_disk_bytes;  // A joined brain has no data directory.
  BrainStatus brain;
  LedgerStatus ledger;
  HttpCounters http;
  PeerSenderCounters peer_sender;
  PeerReceiverCounters peer_receiver;
  std::set<BrainId> connected_member_ids;
  std::map<SiteId, proto::SiteStatus> led_sites;  // Only for render_metrics.
};

// GET /readyz: 200, or 503 with the reason.
HttpResponse render_readiness(const ServerStatus& status);
// GET /v1/brain.
HttpResponse render_server_status(const ServerStatus& status, const ClusterConfig& config);
// GET /metrics, in Prometheus's text format.
HttpResponse render_metrics(const ServerStatus& status, const ClusterConfig& config);

// Returns the site's name, or its id if the configuration no longer lists it.
std::string get_site_label(const ClusterConfig& config, SiteId site_id);

}  // namespace fleetbrain
