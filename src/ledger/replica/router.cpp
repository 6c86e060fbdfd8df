#include "ledger/replica/router.h"

#include <fmt/format.h>

#include <cmath>

#include "ledger/placement/site_subset.h"
#include "ledger/replica/sliced_submission.h"
#include "ledger/replica/write_copies.h"
#include "ledger/state/responses.h"

namespace fleetbrain {
namespace {

using Response = proto::LedgerResponse;

// A leader that is silent this long is queried. An unanswered query costs only more queries:
// requests keep going to that leader until a member names another.
constexpr Duration kSilenceTimeout = 80ms;
constexpr Duration kQueryInterval = 40ms;
// An election ends well within this many queries. A longer outage is polled less often.
constexpr int kFastQueryCount = 25;
constexpr Duration kSlowQueryInterval = 100ms;
constexpr Duration kRefusalRetryInterval = 20ms;
// Repairs a lost message. A change of leader resends at once.
constexpr Duration kLossRetryInterval = 500ms;
constexpr Duration kTransitPollInterval = 100ms;
constexpr Duration kRetryDelayPerByte = 200ns;
// A robot that waits for a grant has no time for kLossRetryInterval, so its call is first repeated
// at a short interval. A token bucket per site keeps that from adding to a leader's overload.
constexpr Duration kEarlyRetryInterval = 30ms;
constexpr int kMaxEarlyRetryCount = 4;
constexpr Duration kEarlyRetryTokenInterval = 8ms;
constexpr int kMaxEarlyRetryTokenCount = 32;
// Every brain of a site reacts to a slow leader at once. In a larger subset, each therefore gets a
// fraction of the queries and early retries of this many brains, or they would saturate every
// member.
constexpr double kFullRateBrainCount = 40;
constexpr int kMaxQueryTokenCount = 2;
// A new leader announces itself to the brains that have queried it within a second.
constexpr Duration kMaxQueryTokenInterval = 800ms;

bool is_waiting_for_grant(const proto::LedgerRequest& request) {
  const proto::SyncRequest& sync = request.robot_call().sync_request();
  return request.robot_call().has_boot_request() || sync.owner_unusable() ||
         sync.standby_unusable() || (sync.active_epoch() != 0 && sync.standby_epoch() == 0);
}

Duration compute_backoff(Duration interval, int attempt_count) {
  constexpr int kMaxDoublingCount = 3;
  return interval * (1 << std::clamp(attempt_count, 0, kMaxDoublingCount));
}

// Returns the brain that an operator's request names instead of the leader.
std::optional<BrainId> get_fixed_receiver(const proto::LedgerRequest& request) {
  if (request.has_admin_request() && request.admin_request().has_brain_id()) {
    return BrainId{request.admin_request().brain_id()};
  }
  return std::nullopt;
}

std::optional<Response> check_destination(const ClusterConfig& config,
                                          const proto::LedgerRequest& request) {
  if (config.find_site(SiteId{request.site_id()}) == nullptr) {
    return make_error_response(Response::STATUS_NOT_FOUND,
                               fmt::format("site_id={} is not configured", request.site_id()));
  }
  const std::optional<BrainId> receiver_id = get_fixed_receiver(request);
  if (receiver_id && config.find_brain(*receiver_id) == nullptr) {
    return make_error_response(Response::STATUS_NOT_FOUND,
                               fmt::format("brain {} is not configured", receiver_id->value));
  }
  return std::nullopt;
}

}  // namespace

void Router::Route::confirm_leader(BrainTime now) {
  query_count = 0;
  query_time = now + kSilenceTimeout;
}

void Router::Route::forget_leader(BrainTime now, BrainId brain_id) {
  if (leader_id == brain_id) {
    leader_id.reset();
    // Members can name a dead leader again, so only the first query skips the interval.
    query_time = query_count == 0 ? now : query_time;
  }
}

void Router::Route::set_brain_count(std::size_t brain_count) {
  const double factor = std::max(1.0, static_cast<double>(brain_count) / kFullRateBrainCount);
  query_tokens.set_rate(std::min(scale_duration(kQueryInterval, factor), kMaxQueryTokenInterval),
                        kMaxQueryTokenCount);
  early_retry_tokens.set_rate(scale_duration(kEarlyRetryTokenInterval, factor),
                              static_cast<int>(std::ceil(kMaxEarlyRetryTokenCount / factor)));
}

bool Router::PendingRequest::can_send_copy() const {
  return copy_count == 0 || allows_copy || !is_client_write(*request) ||
         is_repeatable_write(*request);
}

Router::Router(NodeContext& context, LocalHandler local_handler)
    : context_(context),
      local_handler_(std::move(local_handler)),
      next_request_id_(context.random() >> 1) {}

void Router::submit_request(BrainTime now, proto::LedgerRequest request, Duration timeout,
                            LedgerCallback callback) {
  ++context_.counters.request_count;
  if (std::optional<Response> refusal = check_destination(*context_.config, request)) {
    callback(now, std::move(*refusal));
  } else if (admission_.try_admit(now, request, callback)) {
    start_request(now, std::move(request), timeout, std::move(callback));
  } else {
    admission_.enqueue_request(
        std::move(request), std::move(callback), now + timeout / 2,
        [this, expiry_time = now + timeout](BrainTime time, proto::LedgerRequest admitted_request,
                                            LedgerCallback admitted_callback) {
          start_request(time, std::move(admitted_request), expiry_time - time,
                        std::move(admitted_callback));
        });
  }
}

void Router::start_request(BrainTime now, proto::LedgerRequest request, Duration timeout,
                           LedgerCallback callback) {
  send_in_slices(
      now, std::move(request), std::move(callback),
      [this, timeout](BrainTime time, proto::LedgerRequest slice, LedgerCallback slice_callback) {
        add_pending_request(time, std::move(slice), timeout, std::move(slice_callback));
      });
}

void Router::add_pending_request(BrainTime now, proto::LedgerRequest request, Duration timeout,
                                 LedgerCallback callback) {
  const std::size_t byte_count = request.ByteSizeLong();
  if (requests_.size() >= context_.options.max_pending_request_count ||
      pending_byte_count_ + byte_count > context_.options.max_pending_request_bytes) {
    callback(now, make_error_response(Response::STATUS_OVERLOADED,
                                      fmt::format("{} ledger requests of {} bytes are pending",
                                                  requests_.size(), pending_byte_count_)));
    return;
  }
  Route& route = get_route(SiteId{request.site_id()});
  busy_routes_.emplace(SiteId{request.site_id()}, &route);
  if (route.pending_count++ == 0 && route.leader_id && route.query_count == 0) {
    route.query_time = now + kSilenceTimeout;
  }
  pending_byte_count_ += byte_count;
  const std::uint64_t request_id = next_request_id_++;
  set_action_id(request, request_id);
  set_write_id(request, context_.brain_id, request_id);
  requests_.emplace(
      request_id,
      PendingRequest{.request = std::make_shared<const proto::LedgerRequest>(std::move(request)),
                     .callback = std::move(callback),
                     .byte_count = byte_count,
                     .expiry_time = now + timeout,
                     .wake_time = now});
  timers_.emplace(now, request_id);
}

void Router::handle_response(BrainTime now, BrainId sender_id, std::uint64_t request_id,
                             Response response) {
  const auto entry = requests_.find(request_id);
  if (entry == requests_.end()) {
    return;
  }
  PendingRequest& pending = entry->second;
  Route& route = routes_.at(SiteId{pending.request->site_id()});
  if (response.status() == Response::STATUS_UNAVAILABLE) {
    if (sender_id != context_.brain_id) {
      route.forget_leader(now, sender_id);
    }
    if (pending.receiver_id != sender_id) {
      return;
    }
    pending.receiver_id.reset();
    pending.copy_count -= response.is_unexecuted() ? 1 : 0;
    pending.allows_copy = response.is_unexecuted() || response.records_write_id();
    if (pending.can_send_copy()) {
      schedule_request(request_id, pending,
                       now + compute_backoff(kRefusalRetryInterval, pending.attempt_count - 1));
    } else {
      complete_request(now, request_id, std::move(response));
    }
    return;
  }
  if (route.leader_id == sender_id) {
    route.confirm_leader(now);
  }
  // The leader keeps few calls of one robot waiting. It may still answer another copy of this one.
  if (response.status() == Response::STATUS_OVERLOADED && pending.early_retry_count > 1) {
    return;
  }
  // To a client a refusal means that nothing has changed, but another copy may take effect. Only
  // a refusal in the log, which has STATUS_OK, shows that no earlier copy has.
  if (pending.copy_count > 1 && is_client_write(*pending.request) && has_refusal(response) &&
      (!is_ok(response) || pending.has_changed_leader)) {
    response = make_error_response(Response::STATUS_UNAVAILABLE,
                                   "an earlier copy of the request has an unknown outcome");
  }
  complete_request(now, request_id, std::move(response));
}

void Router::handle_leader_info(BrainTime now, BrainId sender_id, SiteId site_id,
                                const proto::LeaderInfo& info) {
  Route& route = get_route(site_id);
  const std::optional<BrainId> leader_id =
      info.has_leader_id() ? std::optional(BrainId{info.leader_id()}) : std::nullopt;
  const bool is_from_leader = leader_id == sender_id;
  if (sender_id == context_.brain_id) {
    route.own_leadership = is_from_leader ? std::optional(info) : std::nullopt;
  }
  if (!is_from_leader) {
    route.forget_leader(now, sender_id);
  }
  // A term that no leader reached, or that of a replaced history, must not hide a live leader
  // permanently.
  const bool lacks_live_leader = !route.leader_id || route.query_count > kFastQueryCount;
  if (info.term() < route.term && !(is_from_leader && lacks_live_leader)) {
    return;
  }
  if (!info.members().empty()) {
    route.members.clear();
    for (const std::uint32_t member_id : info.members()) {
      route.members.push_back(BrainId{member_id});
    }
  }
  // Only this brain's own replica can say that it leads.
  if (!leader_id || (leader_id == context_.brain_id && !is_from_leader)) {
    return;
  }
  if (is_from_leader) {
    route.confirm_leader(now);
  }
  if (route.leader_id != leader_id || route.term != info.term()) {
    route.leader_id = leader_id;
    route.term = info.term();
    resend_requests(now, site_id);
  }
}

void Router::handle_disconnect(BrainTime now, BrainId peer_id) {
  for (auto& [site_id, route] : routes_) {
    route.forget_leader(now, peer_id);
  }
}

void Router::record_message(BrainId sender_id, bool announces_message) {
  if (announces_message) {
    announcing_peer_ids_.insert(sender_id);
  } else {
    announcing_peer_ids_.erase(sender_id);
  }
}

void Router::update_config() {
  for (auto& [site_id, route] : routes_) {
    route.set_brain_count(compute_site_subset(*context_.config, site_id).size());
  }
}

void Router::handle_timeout(BrainTime now) {
  admission_.handle_timeout(now);
  // Requests that callbacks submit wait for the next call.
  for (std::size_t count = timers_.size(); count > 0 && !timers_.empty(); --count) {
    const auto [wake_time, request_id] = *timers_.begin();
    if (wake_time > now) {
      break;
    }
    PendingRequest& pending = requests_.at(request_id);
    if (pending.expiry_time <= now || !pending.can_send_copy()) {
      expire_request(now, request_id, pending);
    } else {
      send_request(now, request_id, pending);
    }
  }
  for (const auto& [site_id, route] : busy_routes_) {
    if (get_query_deadline(*route) <= now && route->query_tokens.take_token(now)) {
      query_leader(now, site_id, *route);
    }
  }
}

BrainTime Router::get_next_deadline() const {
  BrainTime deadline = timers_.empty() ? BrainTime::max() : timers_.begin()->first;
  for (const auto& [site_id, route] : busy_routes_) {
    deadline = std::min(deadline, get_query_deadline(*route));
  }
  return std::min(deadline, admission_.get_next_deadline());
}

proto::LeaderInfo Router::get_member_hint(SiteId site_id) const {
  proto::LeaderInfo info;
  if (const auto route = routes_.find(site_id); route != routes_.end()) {
    info.set_term(route->second.term);
    for (const BrainId member_id : route->second.members) {
      info.add_members(member_id.value);
    }
  }
  return info;
}

Router::Route& Router::get_route(SiteId site_id) {
  const auto [entry, is_new] = routes_.try_emplace(site_id);
  if (is_new) {
    entry->second.set_brain_count(compute_site_subset(*context_.config, site_id).size());
  }
  return entry->second;
}

void Router::send_request(BrainTime now, std::uint64_t request_id, PendingRequest& pending) {
  const std::shared_ptr<const proto::LedgerRequest> request = pending.request;
  const SiteId site_id{request->site_id()};
  const std::optional<BrainId> fixed_receiver_id = get_fixed_receiver(*request);
  const bool is_unanswered = pending.receiver_id.has_value();
  pending.receiver_id = fixed_receiver_id ? fixed_receiver_id : routes_.at(site_id).leader_id;
  if (!pending.receiver_id) {
    schedule_request(request_id, pending, pending.expiry_time);
    return;
  }
  const std::pair leadership{*pending.receiver_id, routes_.at(site_id).term};
  // The response can be the large message in transit, or behind it. A copy would add another.
  if (is_unanswered && pending.leadership == leadership && !request->has_robot_call() &&
      !request->has_load_report() && announcing_peer_ids_.contains(leadership.first)) {
    schedule_request(request_id, pending, now + kTransitPollInterval);
    return;
  }
  pending.has_changed_leader |=
      std::exchange(pending.leadership, leadership) != leadership && pending.copy_count > 0;
  ++pending.copy_count;
  pending.allows_copy = false;
  if (pending.receiver_id == context_.brain_id) {
    ++pending.attempt_count;
    schedule_request(request_id, pending, pending.expiry_time);
    local_handler_(now, *request, [this, request_id](BrainTime time, Response response) {
      handle_response(time, context_.brain_id, request_id, std::move(response));
    });
    return;
  }
  schedule_request(
      request_id, pending,
      pending.can_send_copy() ? now + choose_retry_interval(now, pending) : pending.expiry_time);
  proto::ForwardedRequest& forwarded =
      *context_.outbox.add_item(*pending.receiver_id, site_id).mutable_forwarded_request();
  forwarded.set_request_id(request_id);
  *forwarded.mutable_request() = *request;
}

Duration Router::choose_retry_interval(BrainTime now, PendingRequest& pending) {
  if (pending.early_retry_count < kMaxEarlyRetryCount && is_waiting_for_grant(*pending.request) &&
      routes_.at(SiteId{pending.request->site_id()}).early_retry_tokens.take_token(now)) {
    ++pending.early_retry_count;
    return kEarlyRetryInterval;
  }
  // The leader holds a long poll for wait_ns, so no earlier silence indicates a loss.
  return Duration{pending.request->read_picks().wait_ns()} +
         compute_backoff(kLossRetryInterval, pending.attempt_count++) +
         kRetryDelayPerByte * static_cast<std::int64_t>(pending.byte_count);
}

void Router::schedule_request(std::uint64_t request_id, PendingRequest& pending, BrainTime time) {
  auto timer = timers_.extract({pending.wake_time, request_id});
  timer.value().first = pending.wake_time = std::min(time, pending.expiry_time);
  timers_.insert(std::move(timer));
}

void Router::complete_request(BrainTime now, std::uint64_t request_id, Response response) {
  const auto entry = requests_.extract(request_id);
  const PendingRequest& pending = entry.mapped();
  timers_.erase({pending.wake_time, request_id});
  pending_byte_count_ -= pending.byte_count;
  if (const SiteId site_id{pending.request->site_id()}; --routes_.at(site_id).pending_count == 0) {
    busy_routes_.erase(site_id);
  }
  pending.callback(now, std::move(response));
}

void Router::expire_request(BrainTime now, std::uint64_t request_id,
                            const PendingRequest& pending) {
  ++context_.counters.unavailable_request_count;
  const std::optional<BrainId> receiver_id = get_fixed_receiver(*pending.request);
  std::string message = receiver_id
                            ? fmt::format("brain {} did not answer in time", receiver_id->value)
                            : "no leader of the site's ledger answered in time";
  if (const Result<> support =
          context_.peer_versions.check_support(now, receiver_id.value_or(context_.brain_id));
      !support) {
    message = support.error().message;
  }
  complete_request(now, request_id,
                   make_error_response(Response::STATUS_UNAVAILABLE, std::move(message)));
}

void Router::resend_requests(BrainTime now, SiteId site_id) {
  // `timers_` orders the requests by id, so the order of this loop has no effect.
  for (auto& [request_id, pending] : requests_) {
    if (pending.request->site_id() != site_id.value || get_fixed_receiver(*pending.request)) {
      continue;
    }
    if (pending.can_send_copy()) {
      pending.attempt_count = pending.early_retry_count = 0;
      schedule_request(request_id, pending, now);
    } else if (pending.leadership.second != routes_.at(site_id).term) {
      // The former leader's answer can still be in flight.
      schedule_request(request_id, pending, std::min(pending.wake_time, now + kLossRetryInterval));
    }
  }
}

void Router::query_leader(BrainTime now, SiteId site_id, Route& route) {
  // This brain's replica gets no query, and may be the only one that runs.
  if (route.own_leadership && route.query_count > kFastQueryCount) {
    handle_leader_info(now, context_.brain_id, site_id, proto::LeaderInfo(*route.own_leadership));
    return;
  }
  std::set<BrainId> receiver_ids;
  if (route.leader_id) {
    receiver_ids.insert(*route.leader_id);
  }
  if (!route.leader_id || route.query_count > 0) {
    receiver_ids.insert(route.members.begin(), route.members.end());
    if (const SiteConfig* site = context_.config->find_site(site_id)) {
      receiver_ids.insert(site->replicas.begin(), site->replicas.end());
    }
  }
  receiver_ids.erase(context_.brain_id);
  for (const BrainId receiver_id : receiver_ids) {
    context_.outbox.add_item(receiver_id, site_id).mutable_leader_query();
  }
  route.query_time =
      now + (route.query_count++ < kFastQueryCount ? kQueryInterval : kSlowQueryInterval);
}

BrainTime Router::get_query_deadline(const Route& route) const {
  return route.leader_id != context_.brain_id
             ? std::max(route.query_time, route.query_tokens.get_next_token_time())
             : BrainTime::max();
}

}  // namespace fleetbrain
