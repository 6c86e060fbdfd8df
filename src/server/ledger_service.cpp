#include "server/ledger_service.h"

#include <boost/asio/post.hpp>

#include "ledger/replica/outbox.h"
#include "server/absent_disk.h"
#include "server/server_status.h"
#include "storage/pinned_directory.h"
#include "storage/rocksdb_disk.h"
#include "support/common/check.h"
#include "support/logging/log.h"

namespace fleetbrain {
namespace {

proto::PeerMessage make_empty_peer_message() {
  proto::PeerMessage message;
  message.set_format_version(kPeerFormatVersion);
  message.set_max_ledger_version(kMaxLedgerVersion);
  return message;
}

}  // namespace

static_assert(kMaxPeerMessageBytes < kMaxPeerQueueBytes);

LedgerService::LedgerService(EventLoop& loop, const std::shared_ptr<const ClusterConfig>& config,
                             Duration peer_timeout, BrainId brain_id,
                             const ClusterSecrets& cluster_secrets,
                             const std::filesystem::path& data_directory,
                             const std::filesystem::path& secrets_directory)
    : loop_(loop),
      brain_id_(brain_id),
      config_(config),
      sender_(loop, brain_id, cluster_secrets.active.key,
              [this](BrainId peer_id) {
                node_.handle_peer_disconnect(read_brain_clock(), peer_id);
                schedule_timeout();
              }),
      receiver_(loop, brain_id, cluster_secrets,
                [this](BrainId sender_id, std::string_view bytes) {
                  handle_peer_message(sender_id, bytes);
                }),
      timer_(loop, [this](BrainTime) { schedule_timeout(); }),
      silence_timer_(loop, [this](BrainTime now) { report_silent_peers(now); }),
      probe_timer_(loop, [this](BrainTime now) { probe_members(now); }),
      cluster_secrets_(cluster_secrets),
      records_(secrets_directory, data_directory),
      disk_(config->joined_brain ? std::make_unique<AbsentDisk>()
                                 : make_rocksdb_disk(data_directory,
                                                     [this](SyncCompletion completion) {
                                                       post_sync_completion(std::move(completion));
                                                     })),
      node_(read_brain_clock(), config, brain_id, cluster_secrets.active.key,
            SecureRandom(generate_secret_key()).draw_integer(), *disk_, *this,
            {.idle_sync_interval = 1s}) {
  sender_.update_config(config, peer_timeout);
  probe_timer_.schedule_by(read_brain_clock() + PeerLinkMonitor::kProbeInterval);
  schedule_timeout();
}

void LedgerService::submit_request(BrainTime now, proto::LedgerRequest request, Duration timeout,
                                   LedgerCallback callback) {
  if (request.load_report().has_announcement()) {
    request.mutable_load_report()->mutable_announcement()->MergeFrom(announced_details_);
  }
  if (request.has_load_report()) {
    callback = [this, site_id = SiteId{request.site_id()}, handle_response = std::move(callback)](
                   BrainTime time, proto::LedgerResponse response) {
      save_reported_revocations(site_id, response.load_report_reply());
      handle_response(time, std::move(response));
    };
  }
  node_.submit_request(now, std::move(request), timeout, std::move(callback));
  schedule_timeout();
}

void LedgerService::update_config(const std::shared_ptr<const ClusterConfig>& config,
                                  Duration peer_timeout) {
  config_ = config;
  sender_.update_config(config, peer_timeout);
  node_.update_config(read_brain_clock(), config);
  schedule_timeout();
}

void LedgerService::begin_graceful_stop() {
  node_.begin_graceful_stop(read_brain_clock());
  schedule_timeout();
}

void LedgerService::announce_robot_endpoint(const Endpoint& endpoint) {
  robot_listen_addresses_[brain_id_] = format_endpoint(endpoint);
}

std::string_view LedgerService::get_robot_listen_address(BrainId brain_id) const {
  const auto entry = robot_listen_addresses_.find(brain_id);
  return entry == robot_listen_addresses_.end() ? std::string_view() : entry->second;
}

void LedgerService::send_peer_message(BrainId receiver_id, proto::PeerMessage message) {
  if (const std::string_view address = get_robot_listen_address(brain_id_); !address.empty()) {
    message.set_robot_listen_address(address.data(), address.size());
  }
  if (const std::optional<BrainConfig>& brain = config_->joined_brain) {
    message.set_peer_address(brain->peer_endpoint.address.data(),
                             brain->peer_endpoint.address.size());
    message.set_peer_port(brain->peer_endpoint.port);
  }
  message.SerializeToString(&message_buffer_);
  sender_.send_message(receiver_id, message_buffer_);
}

WallTime LedgerService::get_wall_time() { return std::chrono::system_clock::now(); }

SiteRecords LedgerService::make_records(SiteId site_id) const {
  const SiteConfig* site = config_->find_site(site_id);
  return {site_id, site != nullptr ? site->group_id : 0};
}

void LedgerService::save_records(SiteRecords records, bool is_posted) {
  const std::string label = get_site_label(*config_, records.site_id);
  const auto write = [records = std::move(records)](const std::filesystem::path& directory) {
    return save_site_records(directory, records);
  };
  is_posted ? records_.post_write(label, write) : records_.write_records(label, write);
}

template <typename Part>
Result<Part> LedgerService::load_records(SiteId site_id, Part SiteRecords::*part) {
  SiteRecords records = make_records(site_id);
  RETURN_IF_ERROR(records_.read_records(
      [&](const auto& directory) { return load_site_records(directory, records); }));
  return std::move(records.*part);
}

void LedgerService::migrate_records(SiteId site_id) {
  records_.post_write(get_site_label(*config_, site_id),
                      [site_id, group_id = make_records(site_id).group_id](const auto& directory) {
                        return migrate_site_records(directory, site_id, group_id);
                      });
}

void LedgerService::save_revocations(SiteId site_id,
                                     const std::vector<KeyRevocation>& revocations) {
  save_records({.site_id = site_id, .revocations = revocations}, /*is_posted=*/false);
}

Result<std::vector<KeyRevocation>> LedgerService::load_revocations(SiteId site_id) {
  return load_records(site_id, &SiteRecords::revocations);
}

void LedgerService::save_reported_revocations(SiteId site_id, const proto::LoadReportReply& reply) {
  SiteRecords records{site_id};
  for (const proto::Revocation& revocation : reply.revocations()) {
    records.min_key_generations.push_back(
        {site_id, RobotId{revocation.robot_id()}, revocation.min_key_generation()});
  }
  if (!records.min_key_generations.empty()) {
    save_records(std::move(records), /*is_posted=*/true);
  }
}

std::vector<MinKeyGeneration> LedgerService::load_recorded_key_generations() const {
  std::vector<MinKeyGeneration> generations;
  std::ignore = records_.read_records([&](const std::filesystem::path& directory) {
    if (const auto records = load_min_key_generations(directory)) {
      generations.insert(generations.end(), records->begin(), records->end());
    } else {
      fleetbrain::log_event(LogLevel::kError, "ledger_failed",
                            {{"message", resolve_pinned_paths(records.error().message)}});
    }
    return Result<>();
  });
  return generations;
}

void LedgerService::save_membership(SiteId site_id, MembershipRecord record) {
  SiteRecords records = make_records(site_id);
  records.history.memberships = {record};
  save_records(std::move(records), /*is_posted=*/false);
}

void LedgerService::save_generation(SiteId site_id, GenerationRecord record) {
  save_records({.site_id = site_id, .history = {.generations = {record}}}, /*is_posted=*/false);
}

Result<HistoryRecords> LedgerService::load_history_records(SiteId site_id) {
  return load_records(site_id, &SiteRecords::history);
}

void LedgerService::log_event(Severity severity, SiteId site_id, std::string_view message) {
  constexpr std::array kLevels = {LogLevel::kInfo, LogLevel::kWarning, LogLevel::kError};
  // Separate events have separate rate limits, so routine lines cannot suppress an error.
  constexpr std::array kEvents = {"ledger_changed", "ledger_degraded", "ledger_failed"};
  const auto index = static_cast<std::size_t>(severity);
  fleetbrain::log_event(kLevels.at(index), kEvents.at(index),
                        {{"site", get_site_label(*config_, site_id)}, {"message", message}});
}

void LedgerService::save_recovery_record(SiteId site_id, const proto::RecoveryRecord& record) {
  save_records({.site_id = site_id, .recovery = record}, /*is_posted=*/true);
}

Result<proto::RecoveryRecord> LedgerService::load_recovery_record(SiteId site_id) {
  return load_records(site_id, &SiteRecords::recovery);
}

void LedgerService::handle_peer_message(BrainId sender_id, std::string_view bytes) {
  proto::PeerMessage message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    fleetbrain::log_event(
        LogLevel::kWarning, "peer_frame_rejected",
        {{"peer_id", sender_id.value}, {"error", "a message is not a PeerMessage"}});
    return;
  }
  const BrainTime now = read_brain_clock();
  if (message.next_message_bytes() > 0 || message.awaited_message_bytes() > 0) {
    transit_peer_ids_.insert(sender_id);
    silence_timer_.schedule_by(now + sender_.get_timeout());
  }
  if (!message.robot_listen_address().empty()) {
    robot_listen_addresses_[sender_id] = message.robot_listen_address();
  }
  if (Endpoint endpoint{.port = static_cast<std::uint16_t>(message.peer_port())};
      message.peer_address().size() == endpoint.address.size()) {
    std::ranges::copy(message.peer_address(), endpoint.address.begin());
    record_joined_peer(now, sender_id, endpoint);
  }
  // A joined brain has no disk, so it must not take the role of a former member with its id.
  if (config_->joined_brain &&
      std::ranges::any_of(message.items(), &proto::PeerItem::has_raft_message)) {
    return;
  }
  if (message.has_probe_time_ns()) {
    proto::PeerMessage echo = make_empty_peer_message();
    echo.set_echoed_probe_time_ns(message.probe_time_ns());
    send_peer_message(sender_id, std::move(echo));
  }
  if (message.has_echoed_probe_time_ns()) {
    links_.record_echo(now, sender_id, BrainTime{Duration{message.echoed_probe_time_ns()}});
  }
  node_.handle_peer_message(now, sender_id, std::move(message));
  schedule_timeout();
}

bool LedgerService::query_joined_brain(BrainId brain_id, const proto::PeerQueryRequest& request,
                                       Duration timeout,
                                       std::function<void(PeerQueryResult)> callback) {
  const BrainDirectory& directory = sender_.get_directory();
  if (!directory.is_joined(brain_id)) {
    return false;
  }
  query_peer(loop_, directory.find_brain(brain_id)->peer_endpoint, brain_id_, cluster_secrets_,
             request.SerializeAsString(), timeout, std::move(callback));
  return true;
}

// Messages to `peer_id` reach the brain that had the id first, so the second one gets a query.
void LedgerService::record_joined_peer(BrainTime now, BrainId peer_id, const Endpoint& endpoint) {
  if (!sender_.record_joined_peer(now, peer_id, endpoint) &&
      id_conflicts_.record_refusal(now, peer_id, endpoint)) {
    fleetbrain::log_event(LogLevel::kWarning, "id_conflict",
                          {{"peer_id", peer_id.value}, {"address", format_endpoint(endpoint)}});
    proto::PeerQueryRequest request;
    request.set_conflicting_id(peer_id.value);
    query_peer(loop_, endpoint, brain_id_, cluster_secrets_, request.SerializeAsString(),
               IdConflictDetector::kMinConflictDuration, [](const PeerQueryResult&) {});
  }
}

// A connection without progress for its timeout is replaced, so its message will not arrive.
void LedgerService::report_silent_peers(BrainTime now) {
  std::erase_if(transit_peer_ids_, [&](BrainId peer_id) {
    const BrainTime deadline = receiver_.get_last_input_time(peer_id) + sender_.get_timeout();
    if (now < deadline) {
      silence_timer_.schedule_by(deadline);
      return false;
    }
    node_.handle_peer_silence(now, peer_id);
    return true;
  });
  schedule_timeout();
}

std::set<BrainId> LedgerService::list_other_members() const {
  std::set<BrainId> member_ids;
  for (const ReplicaStatus& replica : node_.get_status().replicas) {
    member_ids.insert(replica.members.begin(), replica.members.end());
    member_ids.insert(replica.target_members.begin(), replica.target_members.end());
  }
  member_ids.erase(brain_id_);
  return member_ids;
}

std::set<BrainId> LedgerService::list_connected_members(BrainTime now) const {
  std::set<BrainId> member_ids = list_other_members();
  std::erase_if(member_ids,
                [&](BrainId member_id) { return !links_.has_usable_link(now, member_id); });
  return member_ids;
}

// Followers exchange nothing else before an election, which would be the first test of their link.
void LedgerService::probe_members(BrainTime now) {
  proto::PeerMessage probe = make_empty_peer_message();
  probe.set_probe_time_ns(to_nanoseconds(now));
  for (const BrainId member_id : list_other_members()) {
    send_peer_message(member_id, probe);
  }
  probe_timer_.schedule_by(now + PeerLinkMonitor::kProbeInterval);
}

void LedgerService::post_sync_completion(SyncCompletion completion) {
  boost::asio::post(loop_, [this, completion = std::move(completion)] {
    node_.handle_sync_completion(read_brain_clock(), completion);
    schedule_timeout();
  });
}

void LedgerService::schedule_timeout() {
  if (is_timeout_posted_) {
    return;
  }
  if (const BrainTime deadline = node_.get_next_deadline(); deadline > read_brain_clock()) {
    timer_.set_deadline(deadline);
    return;
  }
  // A posted handler runs after the input that is already waiting. So that input shares one sync,
  // and a heartbeat that arrived during a pause is seen before the election timeout.
  is_timeout_posted_ = true;
  boost::asio::post(loop_, [this] { run_timeout(); });
}

void LedgerService::run_timeout() {
  node_.handle_timeout(read_brain_clock());
  is_timeout_posted_ = false;
  schedule_timeout();
}

}  // namespace fleetbrain
