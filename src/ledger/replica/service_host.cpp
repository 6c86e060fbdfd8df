#include "ledger/replica/service_host.h"

#include <fmt/format.h>

#include "ledger/state/recovery.h"
#include "ledger/state/robot_registry.h"

namespace fleetbrain {
namespace {

// Must precede the construction of a SiteService, which parses the state's records.
ReplicaStore& require_supported_state(ReplicaStore& store) {
  store.require_version(read_ledger_version(store));
  return store;
}

std::vector<BrainId> list_brain_ids(const ClusterConfig& config) {
  std::vector<BrainId> brain_ids;
  std::ranges::transform(config.brains, std::back_inserter(brain_ids), &BrainConfig::id);
  return brain_ids;
}

}  // namespace

ServiceHost::ServiceHost(NodeContext& context, SiteId site_id, ReplicaStore& store,
                         raft::Node& raft)
    : context_(context),
      site_id_(site_id),
      store_(require_supported_state(store)),
      raft_(raft),
      service_(context.config, site_id, context.cluster_secret, context.random(), *this),
      history_monitor_(context.environment, site_id, raft) {
  raft_.set_wall_time(context.environment.get_wall_time());
  raft_.set_possible_members(list_brain_ids(*context.config));
  history_monitor_.update_node(service_.get_state().get_generation(), is_generation_due());
}

std::uint32_t ServiceHost::get_common_ledger_version(BrainTime now) const {
  std::uint32_t version = context_.options.max_ledger_version;
  for (const raft::MemberStatus& member : raft_.get_status(now).members) {
    if (member.id != context_.brain_id) {
      version = std::min(version, context_.peer_versions.find_version(now, member.id).value_or(0));
    }
  }
  return std::max(version, kMinPeerLedgerVersion);
}

void ServiceHost::send_prompt(BrainId brain_id, const proto::RobotPrompt& prompt) {
  proto::LedgerResponse response;
  *response.mutable_robot_prompt() = prompt;
  if (brain_id == context_.brain_id) {
    context_.environment.deliver_prompt(response);
  } else {
    *context_.outbox.add_item(brain_id, site_id_).mutable_forwarded_response()->mutable_response() =
        std::move(response);
  }
}

std::uint64_t ServiceHost::get_voter_change_count() const {
  return raft_.get_committed_membership().voter_change_count;
}

// The generation is a time of another brain's clock, which may have been fast. The quorum's start
// time therefore counts only for a robot that the quorum has served before.
bool ServiceHost::has_outlasted_generation(std::uint32_t generation, RobotId robot_id) const {
  if (history_monitor_.is_covered(generation)) {
    return true;
  }
  if (!initial_permit_numbers_ || !raft_.has_outlasted_generation(generation)) {
    return false;
  }
  const proto::RobotRecord& robot = service_.get_state().get_robots().get_robot(robot_id);
  const auto entry = initial_permit_numbers_->find(robot_id);
  return entry == initial_permit_numbers_->end() ? robot.boot_count() != 0
                                                 : entry->second != get_next_permit_number(robot);
}

void ServiceHost::propose_command(std::string command, CommitCallback callback) {
  unsent_proposals_.push_back({.command = std::move(command), .callback = std::move(callback)});
  has_new_work_ = true;
}

void ServiceHost::confirm_read(ReadCallback callback) {
  unsent_reads_.push_back(std::move(callback));
  has_new_work_ = true;
}

void ServiceHost::request_generation(std::uint32_t used_generation) {
  used_generation_ = std::max(used_generation_, used_generation);
  has_new_work_ = true;
}

void ServiceHost::submit_work(BrainTime now) {
  end_lost_term(now);
  if (used_generation_ != 0 && std::exchange(is_serving_, false)) {
    service_.stop_leadership(now);
    propose_generation(now);
  } else if (generation_retry_time_ && now >= *generation_retry_time_) {
    propose_generation(now);
  }
  if (service_.get_next_deadline() <= now) {
    service_.handle_timeout(now);
  }
  has_new_work_ = false;
  while (leading_term_ && !unsent_proposals_.empty()) {
    Proposal& proposal = unsent_proposals_.front();
    const Result<raft::LogPosition> position = raft_.propose_command(proposal.command);
    if (!position) {
      break;
    }
    sent_proposals_.push_back({.position = *position, .callback = std::move(proposal.callback)});
    unsent_proposals_.pop_front();
  }
  if (leading_term_ && !unsent_reads_.empty()) {
    if (const Result<raft::ReadId> read_id = raft_.request_read()) {
      sent_reads_.push_back({*read_id, std::exchange(unsent_reads_, {})});
    }
  }
}

void ServiceHost::apply_output(BrainTime now, const raft::Output& output) {
  end_lost_term(now);
  if (raft_.get_role() == raft::Role::kRecovering) {
    initial_permit_numbers_.reset();
  }
  if (!output.committed_entries.empty()) {
    for (const raft::Entry& entry : output.committed_entries) {
      apply_entry(now, entry);
    }
    store_.write_state_changes();
  }
  // A snapshot, a backup or a crash can have left state whose records this brain lacks.
  if (!std::exchange(has_saved_records_, true) || !output.committed_entries.empty()) {
    save_external_records();
  }
  history_monitor_.poll_records(now);
  history_monitor_.cover_generation(output.outlasted_generation);
  history_monitor_.update_node(service_.get_state().get_generation(), is_generation_due());
  for (const raft::ReadResult& result : output.read_results) {
    complete_reads(now, result);
  }
  if (!leading_term_ && raft_.is_ready_leader()) {
    begin_term(now);
  }
}

BrainTime ServiceHost::get_next_deadline() const {
  return has_new_work_ ? BrainTime::min() : service_.get_next_deadline();
}

void ServiceHost::begin_term(BrainTime now) {
  leading_term_ = raft_.get_term();
  if (is_generation_due()) {
    propose_generation(now);
  } else {
    start_service(now);
  }
}

// A replica that applies no later command keeps its mark, and passes it on at each election.
bool ServiceHost::has_new_reinstatement() const {
  return store_.get_reinstated_term() >=
         service_.get_state().get_history().get_record().reinstatement_term();
}

bool ServiceHost::is_generation_due() const {
  return has_new_reinstatement() ||
         precedes_term_generation(service_.get_state(), raft::get_generation(raft_.get_term()));
}

void ServiceHost::propose_generation(BrainTime now) {
  Result<proto::RecoveryRecord> record = context_.environment.load_recovery_record(site_id_);
  const auto revocations = context_.environment.load_revocations(site_id_);
  if (!record || !revocations) {
    context_.environment.log_event(
        LedgerEnvironment::Severity::kError, site_id_,
        "cannot start a generation: " + (record ? revocations.error() : record.error()).message);
    generation_retry_time_ = now + 1s;  // The leader's heartbeats keep submit_work running.
    return;
  }
  generation_retry_time_.reset();
  const SiteState& state = service_.get_state();
  proto::GenerationStart start;
  *start.mutable_record() = std::move(*record);
  start.set_is_reinstated(has_new_reinstatement());
  start.set_term(*leading_term_);
  start.set_term_generation(raft::get_generation(*leading_term_));
  // The history that a reinstatement replaces can have started at any time until now.
  const std::uint32_t clock_generation =
      start.is_reinstated() ? to_unix_seconds(get_wall_time()) : 0;
  start.set_generation(
      choose_generation(std::max(start.term_generation(), clock_generation),
                        std::max({state.get_generation(), start.record().generation(),
                                  std::exchange(used_generation_, 0)})));
  context_.environment.log_event(
      LedgerEnvironment::Severity::kWarning, site_id_,
      fmt::format("starting generation {}; no task is assigned until `fleetbrain ledger resume`",
                  start.generation()));
  propose_command(make_generation_command(state, std::move(start), get_wall_time(), *revocations),
                  [this](BrainTime time, const std::optional<CommandResult>& result) {
                    if (result) {
                      start_service(time);
                    }
                  });
}

void ServiceHost::start_service(BrainTime now) {
  is_serving_ = true;
  ++context_.counters.won_election_count;
  proto::RecoveryRecord recovery_record;
  if (const SiteState& state = service_.get_state();
      state.get_history().has_hold() ||
      (state.get_ledger_id() == 0 && state.get_generation() != 0)) {
    // The recovery can have erased purges, and an id that later backups and robots' journals hold.
    if (const auto record = context_.environment.load_recovery_record(site_id_)) {
      recovery_record = *record;
    } else {
      context_.environment.log_event(
          LedgerEnvironment::Severity::kWarning, site_id_,
          "cannot read the recorded ledger id and purges: " + record.error().message);
    }
  }
  // Robots ignore a term below one that they have seen, in whichever history.
  service_.start_leadership(now,
                            kTermSeries.get_base(service_.get_state().get_generation()) +
                                kTermSeries.get_offset_in_generation(*leading_term_),
                            recovery_record);
  warn_of_limited_permits();
}

void ServiceHost::update_config(BrainTime now) {
  raft_.set_possible_members(list_brain_ids(*context_.config));
  service_.update_config(now, context_.config);
  warn_of_limited_permits();
}

void ServiceHost::warn_of_limited_permits() {
  const Duration limit{service_.get_state().get_history().get_record().max_permit_duration_ns()};
  if (const Duration duration = context_.config->tasks.permit_duration;
      limit > 0s && duration > limit) {
    context_.environment.log_event(
        LedgerEnvironment::Severity::kWarning, site_id_,
        fmt::format("permit_duration_s={} is reduced to the site's fixed max_permit_duration_s={}",
                    to_seconds(duration), to_seconds(limit)));
  }
}

void ServiceHost::end_lost_term(BrainTime now) {
  if (leading_term_ && raft_.get_role() == raft::Role::kLeader &&
      raft_.get_term() == *leading_term_) {
    return;
  }
  leading_term_.reset();
  used_generation_ = 0;
  generation_retry_time_.reset();
  if (std::exchange(is_serving_, false)) {
    service_.stop_leadership(now);
  }
  for (std::deque<Proposal>* proposals : {&sent_proposals_, &unsent_proposals_}) {
    for (; !proposals->empty(); proposals->pop_front()) {
      proposals->front().callback(now, std::nullopt);
    }
  }
  if (!unsent_reads_.empty()) {
    sent_reads_.push_back({.callbacks = std::exchange(unsent_reads_, {})});
  }
  complete_reads(now, {.last_read_id = std::numeric_limits<raft::ReadId>::max()});
}

void ServiceHost::apply_entry(BrainTime now, const raft::Entry& entry) {
  store_.mark_applied(entry);
  if (!initial_permit_numbers_ && entry.term() == raft_.get_term() && raft_.get_leader_id() &&
      raft_.get_role() != raft::Role::kRecovering) {
    initial_permit_numbers_.emplace();
    for (const auto& [robot_id, robot] : service_.get_state().get_robots().get_robots()) {
      initial_permit_numbers_->emplace(robot_id, get_next_permit_number(robot));
    }
  }
  if (!entry.has_command()) {
    return;
  }
  CommandResult result;
  try {
    result = service_.apply_command(entry.command());
  } catch (const UnsupportedCommand& error) {
    throw StorageFailure(StorageFailure::Kind::kNewerVersion,
                         fmt::format("cannot apply the entry at index={}: {}; upgrade this brain",
                                     entry.index(), error.what()));
  }
  store_.require_version(service_.get_ledger_version());
  if (entry.term() == raft_.get_term() && raft_.get_leader_id()) {
    // This term's leader has started a generation, or was elected without a reinstated store.
    // Without a leader, a recovery is copying the entries of the store's last term.
    store_.clear_reinstatement();
  }
  ++context_.counters.applied_command_count;
  if (!sent_proposals_.empty() &&
      sent_proposals_.front().position == raft::LogPosition{entry.term(), entry.index()}) {
    const CommitCallback callback = std::move(sent_proposals_.front().callback);
    sent_proposals_.pop_front();
    callback(now, std::move(result));
  }
}

void ServiceHost::save_external_records() {
  if (const proto::RecoveryRecord record = service_.take_recovery_record();
      record.ByteSizeLong() > 0) {
    context_.environment.save_recovery_record(site_id_, record);
  }
  if (service_.get_ledger_version() >= kLedgerVersion5 &&
      !std::exchange(has_migrated_records_, true)) {
    context_.environment.migrate_records(site_id_);
  }
  const RobotRegistry& robots = service_.get_state().get_robots();
  if (saved_revocation_change_count_ != robots.get_revocation_change_count()) {
    saved_revocation_change_count_ = robots.get_revocation_change_count();
    context_.environment.save_revocations(site_id_, robots.list_key_revocations());
  }
}

void ServiceHost::complete_reads(BrainTime now, const raft::ReadResult& result) {
  while (!sent_reads_.empty() && sent_reads_.front().read_id <= result.last_read_id) {
    const ReadGroup group = std::move(sent_reads_.front());
    sent_reads_.pop_front();
    for (const ReadCallback& callback : group.callbacks) {
      callback(now, result.is_confirmed);
    }
  }
}

}  // namespace fleetbrain
