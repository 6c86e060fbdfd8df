#include "ledger/replica/ledger_node.h"

#include <fmt/format.h>

#include "ledger/replica/admin_requests.h"
#include "ledger/replica/replica_supervisor.h"
#include "ledger/replica/router.h"
#include "ledger/replica/transit_monitor.h"
#include "ledger/replica/write_copies.h"
#include "ledger/state/responses.h"
#include "ledger/state/site_state.h"

namespace fleetbrain {
namespace {

using Severity = LedgerEnvironment::Severity;

constexpr Duration kHandoverTimeout = 3s;
// Without it, the recovery requests of removed replicas would keep reopening each other.
constexpr Duration kReopenDelay = 5s;
constexpr Duration kLocalRequestTimeout = 1s;
// Less than the interval at which a Router repeats a request, so that no copy of it queues too.
constexpr Duration kMaxAdmissionDelay = 400ms;

// A leader replicates only to members. Without a leader, a recovery can need the reply of a new
// member that has no store and is not yet in site.replicas.
bool addresses_member(const raft::Message& message, const SiteConfig& site) {
  if (message.has_append_request()) {
    return message.group_id() == site.group_id;
  }
  // Release 0.4.0 inverts the id while a generation has no leader.
  return message.has_recovery_request() &&
         (message.group_id() == site.group_id || message.group_id() == ~site.group_id) &&
         message.recovery_request().is_receiver_member();
}

bool is_recorded_copy(BrainTime now, ReplicaSupervisor& supervisor,
                      const proto::LedgerRequest& request) {
  bool is_recorded = false;
  if (is_recorded_after_success(request) && !request.write_id().empty()) {
    supervisor.access_replica(now, [&](Replica& replica) {
      is_recorded = replica.get_state().get_writes().find_write(request.write_id()).has_value();
    });
  }
  return is_recorded;
}

}  // namespace

class LedgerNode::Implementation {
 public:
  Implementation(BrainTime now, std::shared_ptr<const ClusterConfig> config, BrainId brain_id,
                 const SecretKey& cluster_secret, std::uint64_t random_seed, Disk& disk,
                 LedgerEnvironment& environment, const LedgerOptions& options)
      : context_{std::move(config),
                 brain_id,
                 cluster_secret,
                 options,
                 Random(random_seed, /*stream=*/1)(),
                 Random(random_seed),
                 environment,
                 Outbox(environment, options)},
        disk_(disk),
        router_(
            context_,
            [this](BrainTime time, const proto::LedgerRequest& request, LedgerCallback callback) {
              admit_request(time, context_.brain_id, request, std::move(callback));
            }),
        now_(now) {
    start_replicas(now);
  }

  void submit_request(BrainTime now, proto::LedgerRequest request, Duration timeout,
                      LedgerCallback callback) {
    now_ = now;
    router_.submit_request(now, std::move(request), timeout, std::move(callback));
  }

  void handle_peer_message(BrainTime now, BrainId sender_id, proto::PeerMessage message) {
    now_ = now;
    if (sender_id == context_.brain_id) {
      return;
    }
    if (message.format_version() != kPeerFormatVersion) {
      return report_version_mismatch(
          now, sender_id, {},
          fmt::format("it has format_version={}, and this build reads {}", message.format_version(),
                      kPeerFormatVersion));
    }
    context_.peer_versions.record_version(now, sender_id, message.max_ledger_version());
    if (const Result<> support = context_.peer_versions.check_support(now, sender_id); !support) {
      return report_version_mismatch(now, sender_id, {}, support.error().message);
    }
    router_.record_message(sender_id, message.next_message_bytes() > 0);
    if (const std::optional<Duration> silence =
            transit_monitor_.handle_message(now, sender_id, message, context_.outbox)) {
      for (auto& [site_id, supervisor] : supervisors_) {
        supervisor.access_replica(now, [&](Replica& replica) {
          replica.modify_raft().suspend_timeout(now, sender_id, *silence);
        });
      }
    }
    for (proto::PeerItem& item : *message.mutable_items()) {
      if (const SiteConfig* site = context_.config->find_site(SiteId{item.site_id()})) {
        handle_item(now, sender_id, *site, item);
      }
    }
  }

  void handle_peer_disconnect(BrainTime now, BrainId peer_id) {
    now_ = now;
    router_.handle_disconnect(now, peer_id);
    for (auto& [site_id, supervisor] : supervisors_) {
      supervisor.access_replica(
          now, [&](Replica& replica) { replica.modify_raft().handle_disconnection(now, peer_id); });
    }
  }

  void handle_peer_silence(BrainTime now, BrainId peer_id) {
    now_ = now;
    for (auto& [site_id, supervisor] : supervisors_) {
      supervisor.access_replica(now, [&](Replica& replica) {
        // A leader sends heartbeats on its own, but a follower that awaits a message is silent.
        if (replica.get_raft().get_leader_id() == peer_id) {
          replica.modify_raft().suspend_timeout(now, peer_id, 0s);
        }
      });
    }
  }

  void handle_sync_completion(BrainTime now, const SyncCompletion& completion) {
    now_ = now;
    if (ReplicaSupervisor* supervisor = find_supervisor(completion.site_id)) {
      supervisor->access_replica(
          now, [&](Replica& replica) { replica.handle_sync_completion(now, completion); });
    }
  }

  void handle_timeout(BrainTime now) {
    now_ = now;
    admission_.handle_timeout(now);
    router_.handle_timeout(now);
    for (auto entry = supervisors_.begin(); entry != supervisors_.end();) {
      ReplicaSupervisor& supervisor = entry->second;
      if (supervisor.get_next_deadline() <= now) {
        supervisor.handle_timeout(now);
      }
      entry = supervisor.is_removed() ? close_replica(now, entry, "this brain left the group")
                                      : std::next(entry);
    }
    context_.outbox.send_messages();
  }

  [[nodiscard]] BrainTime get_next_deadline() const {
    BrainTime deadline = context_.outbox.is_empty() ? router_.get_next_deadline() : now_;
    for (const auto& [site_id, supervisor] : supervisors_) {
      deadline = std::min(deadline, supervisor.get_next_deadline());
    }
    return std::max(std::min(deadline, admission_.get_next_deadline()), now_);
  }

  void update_config(BrainTime now, std::shared_ptr<const ClusterConfig> config) {
    now_ = now;
    context_.config = std::move(config);
    router_.update_config();
    for (auto entry = supervisors_.begin(); entry != supervisors_.end();) {
      if (context_.config->find_site(entry->first) == nullptr) {
        entry = close_replica(now, entry, "the site left the configuration");
      } else {
        (entry++)->second.update_config(now);
      }
    }
    start_replicas(now);
  }

  void begin_graceful_stop(BrainTime now) {
    now_ = now;
    stop_deadline_ = stop_deadline_.value_or(now + kHandoverTimeout);
    for (auto& [site_id, supervisor] : supervisors_) {
      supervisor.begin_handover(now);
    }
  }

  [[nodiscard]] bool is_stopped() const {
    return stop_deadline_ &&
           (now_ >= *stop_deadline_ || std::ranges::none_of(supervisors_, [&](const auto& entry) {
              return entry.second.needs_handover(now_);
            }));
  }

  [[nodiscard]] LedgerStatus get_status() const {
    LedgerStatus status{.counters = context_.counters,
                        .pending_request_count = router_.get_pending_count()};
    for (const auto& [site_id, supervisor] : supervisors_) {
      const ReplicaStatus& replica = status.replicas.emplace_back(supervisor.get_status(now_));
      status.is_ready &= replica.is_healthy;
    }
    return status;
  }

 private:
  using SupervisorMap = std::map<SiteId, ReplicaSupervisor>;

  ReplicaSupervisor* find_supervisor(SiteId site_id) {
    const auto entry = supervisors_.find(site_id);
    return entry == supervisors_.end() ? nullptr : &entry->second;
  }

  ReplicaSupervisor& start_replica(BrainTime now, const SiteConfig& site) {
    return supervisors_.try_emplace(site.id, now, context_, disk_, router_, site).first->second;
  }

  void start_replicas(BrainTime now) {
    std::vector<SiteId> stored_site_ids;
    try {
      stored_site_ids = disk_.list_stores();
    } catch (const StorageFailure& failure) {
      // A replica that is missed here starts when its leader contacts this brain.
      ++context_.counters.storage_failure_count;
      context_.environment.log_event(Severity::kError, {}, failure.what());
    }
    for (const SiteConfig& site : context_.config->sites) {
      if (std::ranges::count(site.replicas, context_.brain_id) > 0 ||
          std::ranges::binary_search(stored_site_ids, site.id)) {
        start_replica(now, site);
      }
    }
  }

  // The store stays on disk.
  SupervisorMap::iterator close_replica(BrainTime now, SupervisorMap::iterator entry,
                                        std::string_view reason) {
    context_.environment.log_event(Severity::kInfo, entry->first,
                                   fmt::format("replica closed: {}", reason));
    router_.handle_leader_info(now, context_.brain_id, entry->first, {});
    min_recovery_start_time_ = now + kReopenDelay;
    return supervisors_.erase(entry);
  }

  void handle_item(BrainTime now, BrainId sender_id, const SiteConfig& site,
                   proto::PeerItem& item) {
    if (item.has_forwarded_request()) {
      handle_forwarded_request(now, sender_id, site.id, *item.mutable_forwarded_request());
    } else if (item.forwarded_response().response().has_robot_prompt()) {
      context_.environment.deliver_prompt(item.forwarded_response().response());
    } else if (item.has_forwarded_response()) {
      proto::ForwardedResponse& forwarded = *item.mutable_forwarded_response();
      if (forwarded.has_commit_position()) {
        commit_positions_[site.id] = raft::decode_position(forwarded.commit_position());
      }
      router_.handle_response(now, sender_id, forwarded.request_id(),
                              std::move(*forwarded.mutable_response()));
    } else if (item.has_leader_query()) {
      reply_to_leader_query(now, sender_id, site.id);
    } else if (item.has_leader_info()) {
      router_.handle_leader_info(now, sender_id, site.id, item.leader_info());
    } else if (item.body_case() == proto::PeerItem::BODY_NOT_SET) {
      report_version_mismatch(now, sender_id, site.id, "it has an item of an unknown type");
    } else {
      handle_replica_item(now, sender_id, site, item);
    }
  }

  void handle_replica_item(BrainTime now, BrainId sender_id, const SiteConfig& site,
                           proto::PeerItem& item) {
    ReplicaSupervisor* supervisor = find_supervisor(site.id);
    // After its replica closes, this brain may be the only one that the configuration lists.
    if (item.raft_message().has_removal_notice()) {
      proto::LeaderInfo info;
      info.set_term(item.raft_message().term());
      *info.mutable_members() = item.raft_message().configuration().voters();
      info.set_leader_id(sender_id.value);
      router_.handle_leader_info(now, sender_id, site.id, info);
    }
    if (supervisor == nullptr && addresses_member(item.raft_message(), site) &&
        (item.raft_message().has_append_request() || now >= min_recovery_start_time_)) {
      supervisor = &start_replica(now, site);
    }
    if (supervisor == nullptr && item.raft_message().recovery_request().is_survey()) {
      *context_.outbox.add_item(sender_id, site.id).mutable_raft_message() =
          raft::make_absence_reply(item.raft_message(), router_.get_member_hint(site.id).term(),
                                   commit_positions_[site.id]);
    }
    if (supervisor != nullptr) {
      supervisor->access_replica(now, [&](Replica& replica) {
        // Without replies it gets no entry or snapshot that it cannot apply.
        const Result<> support =
            context_.peer_versions.check_support(now, sender_id, replica.get_ledger_version());
        if (!support) {
          report_version_mismatch(now, sender_id, site.id, support.error().message);
        }
        if (support || replica.is_from_other_history(item.raft_message())) {
          replica.handle_item(now, sender_id, item);
        }
      });
    }
  }

  void report_version_mismatch(BrainTime now, BrainId sender_id, SiteId site_id,
                               std::string_view reason) {
    ++context_.counters.version_mismatch_count;
    if (context_.peer_versions.admit_log_line(now, sender_id)) {
      context_.environment.log_event(
          Severity::kWarning, site_id,
          fmt::format("version mismatch: ignored a message from brain {}: {}", sender_id.value,
                      reason));
    }
  }

  // A leader may have been replaced without knowing it, and then lacks confirmed commands.
  void read_current_snapshot(Replica& replica, proto::LedgerRequest request,
                             LedgerCallback callback) {
    request.mutable_admin_request()->set_brain_id(context_.brain_id.value);
    replica.confirm_read([this, request = std::move(request), callback = std::move(callback)](
                             BrainTime now, bool is_leader) {
      if (is_leader) {
        // Through the router, because a storage failure would destroy the calling Replica.
        router_.submit_request(now, request, kLocalRequestTimeout, callback);
      } else {
        callback(now, make_not_leader_response());
      }
    });
  }

  void handle_forwarded_request(BrainTime now, BrainId sender_id, SiteId site_id,
                                proto::ForwardedRequest& forwarded) {
    proto::LedgerRequest& request = *forwarded.mutable_request();
    const ReplicaSupervisor* supervisor = find_supervisor(site_id);
    const auto position = supervisor != nullptr ? supervisor->find_commit_position() : std::nullopt;
    LedgerCallback callback = [this, sender_id, site_id, position,
                               request_id = forwarded.request_id()](
                                  BrainTime /*now*/, proto::LedgerResponse response) {
      proto::ForwardedResponse& reply =
          *context_.outbox.add_item(sender_id, site_id).mutable_forwarded_response();
      reply.set_request_id(request_id);
      *reply.mutable_response() = std::move(response);
      if (position) {
        raft::encode_position(*position, *reply.mutable_commit_position());
      }
    };
    if (!is_client_write(request) ||
        received_writes_.admit_write({sender_id, forwarded.request_id()},
                                     is_repeatable_write(request), callback)) {
      admit_request(now, sender_id, request, std::move(callback));
    }
  }

  void admit_request(BrainTime now, BrainId client_id, const proto::LedgerRequest& request,
                     LedgerCallback callback) {
    if (admission_.try_admit(now, request, callback)) {
      serve_request(now, client_id, request, std::move(callback));
      return;
    }
    admission_.enqueue_request(
        request, std::move(callback), now + kMaxAdmissionDelay,
        [this, client_id](BrainTime time, const proto::LedgerRequest& admitted_request,
                          LedgerCallback admitted_callback) {
          serve_request(time, client_id, admitted_request, std::move(admitted_callback));
        });
  }

  // The report names the members that this brain last learned of, so that a survey finds them.
  proto::LedgerResponse make_absence_response(SiteId site_id) {
    proto::LedgerResponse response = make_error_response(
        proto::LedgerResponse::STATUS_NOT_FOUND,
        fmt::format("brain {} has no replica of the site", context_.brain_id.value));
    proto::ReplicaReport& report = *response.mutable_admin_reply()->mutable_report();
    *report.mutable_members() = router_.get_member_hint(site_id).members();
    for (const std::uint32_t store_number : disk_.list_quarantined_stores(site_id)) {
      report.add_quarantined_stores(store_number);
    }
    return response;
  }

  void serve_request(BrainTime now, BrainId client_id, const proto::LedgerRequest& request,
                     LedgerCallback callback) {
    const SiteId site_id{request.site_id()};
    ReplicaSupervisor* supervisor = find_supervisor(site_id);
    if (supervisor != nullptr && is_recorded_copy(now, *supervisor, request)) {
      return serve_request(now, client_id, make_read_for_copy(request), std::move(callback));
    }
    const bool names_this_brain = request.admin_request().has_brain_id();
    if (names_this_brain && supervisor == nullptr) {
      callback(now, make_absence_response(site_id));
    } else if (!names_this_brain && (supervisor == nullptr || !supervisor->is_serving())) {
      if (client_id != context_.brain_id) {
        reply_to_leader_query(now, client_id, site_id);
      }
      proto::LedgerResponse response = make_not_leader_response();
      response.set_is_unexecuted(true);
      callback(now, std::move(response));
    } else if (!names_this_brain && request.admin_request().has_read_snapshot()) {
      supervisor->access_replica(now, [&](Replica& replica) {
        read_current_snapshot(replica, request, std::move(callback));
      });
    } else if (request.has_admin_request()) {
      callback(now, execute_admin_request(now, context_, *supervisor, request.admin_request()));
    } else {
      supervisor->access_replica(now, [&](Replica& replica) {
        replica.handle_request(now, request, std::move(callback));
      });
    }
  }

  void reply_to_leader_query(BrainTime now, BrainId client_id, SiteId site_id) {
    if (ReplicaSupervisor* supervisor = find_supervisor(site_id)) {
      supervisor->reply_to_leader_query(now, client_id);
    } else {
      *context_.outbox.add_item(client_id, site_id).mutable_leader_info() =
          router_.get_member_hint(site_id);
    }
  }

  NodeContext context_;
  Disk& disk_;
  ReceivedWrites received_writes_;
  TransitMonitor transit_monitor_;
  Router router_;
  // For the requests of all brains to this brain's replicas.
  AdmissionQueue admission_{/*max_write_pause=*/20ms};
  SupervisorMap supervisors_;
  // The last one received, not the highest, which could be of a ledger that has been replaced.
  std::map<SiteId, raft::LogPosition> commit_positions_;
  BrainTime min_recovery_start_time_ = BrainTime::min();
  BrainTime now_;  // Of the last input.
  std::optional<BrainTime> stop_deadline_;
};

LedgerNode::LedgerNode(BrainTime now, std::shared_ptr<const ClusterConfig> config, BrainId brain_id,
                       const SecretKey& cluster_secret, std::uint64_t random_seed, Disk& disk,
                       LedgerEnvironment& environment, const LedgerOptions& options)
    : implementation_(std::make_unique<Implementation>(now, std::move(config), brain_id,
                                                       cluster_secret, random_seed, disk,
                                                       environment, options)) {}

LedgerNode::~LedgerNode() = default;

void LedgerNode::submit_request(BrainTime now, proto::LedgerRequest request, Duration timeout,
                                LedgerCallback callback) {
  implementation_->submit_request(now, std::move(request), timeout, std::move(callback));
}

void LedgerNode::handle_peer_message(BrainTime now, BrainId sender_id, proto::PeerMessage message) {
  implementation_->handle_peer_message(now, sender_id, std::move(message));
}

void LedgerNode::handle_peer_disconnect(BrainTime now, BrainId peer_id) {
  implementation_->handle_peer_disconnect(now, peer_id);
}

void LedgerNode::handle_peer_silence(BrainTime now, BrainId peer_id) {
  implementation_->handle_peer_silence(now, peer_id);
}

void LedgerNode::handle_sync_completion(BrainTime now, const SyncCompletion& completion) {
  implementation_->handle_sync_completion(now, completion);
}

void LedgerNode::handle_timeout(BrainTime now) { implementation_->handle_timeout(now); }

BrainTime LedgerNode::get_next_deadline() const { return implementation_->get_next_deadline(); }

void LedgerNode::update_config(BrainTime now, std::shared_ptr<const ClusterConfig> config) {
  implementation_->update_config(now, std::move(config));
}

void LedgerNode::begin_graceful_stop(BrainTime now) { implementation_->begin_graceful_stop(now); }

bool LedgerNode::is_stopped() const { return implementation_->is_stopped(); }

LedgerStatus LedgerNode::get_status() const { return implementation_->get_status(); }

}  // namespace fleetbrain
