#include "brain/transport/ledger_link.h"

#include "brain/scheduler/rate_plan.h"
#include "config/pools.h"
#include "ledger/placement/site_subset.h"
#include "protocol/cluster_secrets.h"
#include "protocol/conversion.h"
#include "protocol/sync_delays.h"

namespace fleetbrain {
namespace {

constexpr Duration kRequestTimeout = 2s;
// Outlasts two retransmissions of the next reply.
constexpr Duration kEvacuationLifetime = 4 * kLoadReportInterval;
constexpr std::size_t kMaxDelayedCallCount = 64;  // Of one site.

bool is_urgent_reply(const proto::SyncReply& reply, bool has_attempt) {
  return reply.boot_status() != proto::SyncReply::BOOT_STATUS_CURRENT || reply.has_active_grant() ||
         reply.has_standby_grant() || reply.move_to_standby() || reply.has_waiting_task() ||
         reply.has_assignment() != has_attempt;
}

}  // namespace

void LedgerLink::update_config(const ClusterConfig& config) {
  nominal_rate_hz_ = config.control.rate_hz;
  std::erase_if(sites_, [&](const auto& site) { return config.find_site(site.first) == nullptr; });
  joint_fingerprint_ = compute_joint_fingerprint(config.policy.joints, config.pool_name);
  pool_ = config.pool_name;
  site_selector_.update_config(restrict_to_pool(config, pool_), brain_id_);
  for (const SiteConfig& site : config.sites) {
    sites_[site.id].calls.set_brain_count(site_selector_.get_subset_size(site.id));
  }
}

void LedgerLink::expire_requests(BrainTime now) {
  while (!pending_requests_.empty() && pending_requests_.begin()->second.expiry <= now) {
    end_call(now, pending_requests_.extract(pending_requests_.begin()).mapped());
  }
}

void LedgerLink::start_calls(BrainTime now, SiteId site_id, Site& site) {
  while (std::optional<CallWindow::Call> call = site.calls.start_call(now)) {
    const proto::SyncRequest& sync = call->message.sync_request();
    const PendingRequest pending{.site_id = site_id,
                                 .robot_id = RobotId{call->message.robot_id()},
                                 .source = call->source,
                                 .allows_deferred_reply = sync.allows_deferred_reply(),
                                 .has_attempt = sync.has_current_attempt()};
    proto::LedgerRequest request;
    *request.mutable_robot_call() = std::move(call->message);
    submit_request(now, pending, std::move(request));
  }
}

void LedgerLink::forward_site_calls(BrainTime now, SiteId site_id, Site& site) {
  for (CallWindow::Call& call : site.delayed_calls) {
    site.calls.add_call(std::move(call));
  }
  site.delayed_calls.clear();
  start_calls(now, site_id, site);
}

void LedgerLink::forward_delayed_calls(BrainTime now) {
  forwarding_deadline_ = BrainTime::max();
  for (auto& [site_id, site] : sites_) {
    forward_site_calls(now, site_id, site);
  }
}

void LedgerLink::handle_timeout(BrainTime now) {
  if (now >= forwarding_deadline_) {
    forward_delayed_calls(now);
  }
}

void LedgerLink::end_call(BrainTime now, const PendingRequest& pending) {
  if (const auto site = sites_.find(pending.site_id); site != sites_.end() && pending.robot_id) {
    site->second.calls.end_call();
    start_calls(now, site->first, site->second);
  }
}

void LedgerLink::submit_request(BrainTime now, PendingRequest pending,
                                proto::LedgerRequest request) {
  pending.expiry = now + kRequestTimeout;
  pending_requests_.emplace_hint(pending_requests_.end(), ++last_request_id_, pending);
  request.set_site_id(pending.site_id.value);
  environment_.submit_ledger_request(last_request_id_, std::move(request));
}

void LedgerLink::forward_call(BrainTime now, const RobotIdentity& identity, const Endpoint& source,
                              proto::UplinkMessage& message) {
  const auto site = sites_.find(identity.site_id);
  if (site == sites_.end()) {
    return;
  }
  // A replayed or delayed call must not redirect the prompts. Sync ids fall only after a restore.
  if (CallSource& newest = site->second.call_sources[identity.robot_id.value];
      message.sync_request().sync_id() > newest.sync_id || now >= newest.expiry) {
    newest = {source, message.sync_request().sync_id(), now + 3 * kSyncInterval};
  }
  proto::RobotCall call;
  call.set_robot_id(identity.robot_id.value);
  call.set_key_generation(get_ledger_key_generation(identity));
  call.set_secret_number(get_secret_number(identity));
  call.set_brain_id(brain_id_.value);
  if (message.has_boot_request()) {
    call.set_allocated_boot_request(message.release_boot_request());
  } else {
    call.set_allocated_sync_request(message.release_sync_request());
  }
  const bool is_periodic = call.sync_request().is_periodic();
  std::vector<CallWindow::Call>& delayed_calls = site->second.delayed_calls;
  delayed_calls.push_back({now, source, std::move(call)});
  if (is_periodic && delayed_calls.size() < kMaxDelayedCallCount) {
    forwarding_deadline_ = std::min(forwarding_deadline_, now + kMaxSyncForwardingDelay);
  } else {
    forward_site_calls(now, site->first, site->second);
  }
}

proto::LoadReport LedgerLink::count_robots(BrainTime now, const BrainStatus& status,
                                           const std::vector<RobotService*>& robots) {
  for (auto& [site_id, site] : sites_) {
    site.present = {};
  }
  const RequestRates demand_rates{nominal_rate_hz_, status.min_idle_rate_hz};
  for (const RobotService* robot : robots) {
    if (const auto site = sites_.find(robot->site_id); site != sites_.end()) {
      ++site->second.present.robot_count;
      site->second.present.demand_hz += demand_rates.get_demand_hz(*robot);
    }
  }
  proto::LoadReport report;
  report.set_brain_id(brain_id_.value);
  report.set_send_time_ns(to_nanoseconds(now));
  report.set_joint_fingerprint(joint_fingerprint_);
  report.set_pool(pool_);
  report.set_can_serve(status.can_serve);
  report.set_is_draining(status.is_draining);
  report.set_capacity_hz(static_cast<float>(status.capacity_hz));
  report.set_proven_capacity_hz(static_cast<float>(status.proven_capacity_hz));
  report.set_is_batch_size_growing(status.is_batch_size_growing);
  report.set_capacity_error(static_cast<float>(status.capacity_error));
  report.set_demand_hz(static_cast<float>(status.demand_hz));
  report.set_keeps_caches(status.keeps_caches);
  report.set_degradation(status.degradation);
  report.set_busy_fraction(static_cast<float>(status.timings.busy_fraction));
  report.set_stall_fraction(static_cast<float>(status.stall_fraction));
  report.set_robot_count(static_cast<std::uint32_t>(status.robot_count));
  report.set_active_robot_count(static_cast<std::uint32_t>(status.active_robot_count));
  report.set_task_robot_count(static_cast<std::uint32_t>(status.task_robot_count));
  report.set_call_time_us(static_cast<std::uint32_t>(status.call_time / 1us));
  report.set_shed_robot_count(static_cast<std::uint32_t>(status.shed_robot_count));
  report.set_held_robot_count(static_cast<std::uint32_t>(status.held_robot_count));
  report.set_required_horizon_ms(static_cast<std::uint32_t>(status.required_horizon / 1ms));
  report.set_max_rate_hz(static_cast<float>(status.max_rate_hz));
  report.set_rate_hz(static_cast<float>(status.measured_rate_hz));
  report.set_min_rate_hz(static_cast<float>(status.min_rate_hz));
  report.set_idle_rate_hz(static_cast<float>(status.measured_idle_rate_hz));
  report.set_min_idle_rate_hz(static_cast<float>(status.min_idle_rate_hz));
  report.set_hold_time_p99_ms(static_cast<float>(to_milliseconds(status.hold_time_p99)));
  return report;
}

void LedgerLink::send_load_reports(BrainTime now, const BrainStatus& status,
                                   const std::vector<RobotService*>& robots) {
  expire_requests(now);
  forward_delayed_calls(now);
  const proto::LoadReport shared_fields = count_robots(now, status, robots);
  RobotTotals totals;
  for (const auto& [site_id, site] : sites_) {
    totals.robot_count += site.get_totals(now).robot_count;
    totals.demand_hz += site.get_totals(now).demand_hz;
  }
  for (const auto& [site_id, site] : sites_) {
    if (!site_selector_.is_selected(now, site_id) && site.present.robot_count == 0) {
      continue;
    }
    proto::LedgerRequest request;
    proto::LoadReport& report = *request.mutable_load_report() = shared_fields;
    report.set_site_robot_count(site.present.robot_count);
    report.set_site_demand_hz(static_cast<float>(site.present.demand_hz));
    report.set_other_site_robot_count(totals.robot_count - site.get_totals(now).robot_count);
    report.set_other_site_demand_hz(
        static_cast<float>(totals.demand_hz - site.get_totals(now).demand_hz));
    report.set_revocation_version(site.revocation_version);
    for (const RobotService* robot : robots) {
      if (robot->layout.is_excluded && robot->site_id == site_id) {
        report.add_excluded_robot_ids(get_robot_id(robot->key).value);
      }
    }
    isolation_.report_quarantines(now, site_id, report);
    models_.annotate_report(now, site_id, report);
    site_selector_.annotate_report(now, site_id, report);
    submit_request(now, {.site_id = site_id}, std::move(request));
  }
  if (const std::optional<SiteId> site_id = site_selector_.select_offer_site(now, shared_fields)) {
    proto::LedgerRequest request;
    request.mutable_capacity_offer()->set_pool(pool_);
    request.mutable_capacity_offer()->set_zone(site_selector_.get_zone());
    submit_request(now, {.site_id = *site_id, .is_offer = true}, std::move(request));
  }
}

void LedgerLink::handle_response(BrainTime now, std::uint64_t request_id,
                                 const proto::LedgerResponse& response) {
  if (response.has_robot_prompt()) {
    return relay_prompt(now, response.robot_prompt());
  }
  const auto node = pending_requests_.extract(request_id);
  if (node.empty()) {
    return;
  }
  const PendingRequest& pending = node.mapped();
  end_call(now, pending);
  if (response.status() != proto::LedgerResponse::STATUS_OK) {
    return;
  }
  proto::DownlinkMessage message;
  if (response.has_boot_reply()) {
    *message.mutable_boot_reply() = response.boot_reply();
  } else if (response.has_sync_reply()) {
    *message.mutable_sync_reply() = response.sync_reply();
  } else {
    site_selector_.record_reply(now, pending.site_id, now - (pending.expiry - kRequestTimeout),
                                response.load_report_reply());
    if (!pending.is_offer) {
      handle_report_reply(now, request_id, pending.site_id, response.load_report_reply());
    }
    return;
  }
  const RobotKey key = make_robot_key(pending.site_id, pending.robot_id.value_or(RobotId{}));
  if (pending.allows_deferred_reply &&
      !is_urgent_reply(message.sync_reply(), pending.has_attempt)) {
    channels_.defer_message(now, key, pending.source, message);
  } else {
    channels_.send_message(now, key, pending.source, message, kRequestTimeout / 4);
  }
}

void LedgerLink::relay_prompt(BrainTime now, const proto::RobotPrompt& prompt) {
  const auto site = sites_.find(SiteId{prompt.site_id()});
  if (site == sites_.end() || !site->second.call_sources.contains(prompt.robot_id())) {
    return;
  }
  proto::DownlinkMessage message;
  *message.mutable_sync_prompt() = prompt.prompt();
  channels_.send_message(now, make_robot_key(site->first, RobotId{prompt.robot_id()}),
                         site->second.call_sources.at(prompt.robot_id()).endpoint, message,
                         kRequestTimeout / 4);
}

void LedgerLink::handle_report_reply(BrainTime now, std::uint64_t request_id, SiteId site_id,
                                     const proto::LoadReportReply& reply) {
  const auto entry = sites_.find(site_id);
  if (entry == sites_.end() || request_id < entry->second.last_replied_report_id) {
    return;
  }
  Site& site = entry->second;
  site.last_replied_report_id = request_id;
  site.placed = {reply.placed_robot_count(), reply.placed_demand_hz()};
  site.placed_expiry = now + kRequestTimeout;
  isolation_.merge_quarantines(now, site_id, reply);
  if (reply.requests_evacuation()) {
    for (const auto& [robot_id, source] : site.call_sources) {
      if (RobotEntry* robot = robots_.find_robot(make_robot_key(site_id, RobotId{robot_id}))) {
        robot->service.evacuation_end_time = now + kEvacuationLifetime;
      }
    }
  }
  if (reply.has_model()) {
    models_.handle_directive(now, site_id, reply.model());
  }
  // Version 0 is the empty list, which replaces a restored one.
  if (reply.revocation_version() != site.revocation_version || site.revocation_version == 0) {
    site.revocation_version = reply.revocation_version();
    channels_.set_revocations(site_id, reply);
  }
}

}  // namespace fleetbrain
