#include "site_fixture/test_site.h"

#include "common/check.h"
#include "ledger/recovery.h"
#include "ledger/site_state.h"

namespace fleetbrain {
namespace {

constexpr Duration kTimeStep = 100ms;

}  // namespace

ClusterConfig make_site_config(std::uint32_t brain_count) {
  ClusterConfig config;
  for (std::uint32_t index = 0; index < brain_count; ++index) {
    config.brains.push_back({.id = BrainId{index},
                             .rack = index,
                             .robot_endpoint = make_ipv4_endpoint(0x0a000001 + index, 7400)});
  }
  config.sites.push_back({.name = "north", .replicas = {BrainId{0}}, .expected_robot_count = 10});
  return config;
}

TestSite::TestSite(ClusterConfig cluster_config, std::uint32_t ledger_version)
    : config(std::make_shared<ClusterConfig>(std::move(cluster_config))),
      common_ledger_version(ledger_version) {
  for (const BrainConfig& brain : config->brains) {
    reporting_brains.push_back(brain.id);
  }
  start_leader();
  for (const auto& [command, callback] : std::exchange(commands_, {})) {
    callback(now, commit_command(command));  // Activates `ledger_version`.
  }
}

proto::LedgerResponse TestSite::call_ledger(const proto::LedgerRequest& request) {
  std::optional<proto::LedgerResponse> result;
  service_->handle_request(now, request, [&](BrainTime, proto::LedgerResponse response) {
    result = std::move(response);
  });
  run_due_work();
  CHECK(result.has_value());
  return std::move(*result);
}

void TestSite::submit_request(BrainTime /*time*/, proto::LedgerRequest request,
                              Duration /*timeout*/, LedgerCallback callback) {
  service_->handle_request(now, request, std::move(callback));
}

void TestSite::run_due_work() {
  while (true) {
    if (service_->get_next_deadline() <= now) {
      service_->handle_timeout(now);
    } else if (!is_log_stalled && !commands_.empty()) {
      const auto [command, callback] = std::move(commands_.front());
      commands_.pop_front();
      callback(now, commit_command(command));
    } else if (!is_log_stalled && !reads_.empty()) {
      for (const ReadCallback& callback : std::exchange(reads_, {})) {
        callback(now, true);
      }
    } else {
      return;
    }
  }
}

void TestSite::advance_time(Duration duration) {
  for (const BrainTime end = now + duration; now < end;) {
    now = std::min(end, now + kTimeStep);
    send_load_reports();
    run_due_work();
  }
}

void TestSite::crash_leader(bool commits_pending) {
  for (const auto& entry : std::exchange(commands_, {})) {
    if (commits_pending) {
      commit_command(entry.first);
    }
  }
  reads_.clear();
  start_leader();
}

void TestSite::depose_leader() {
  service_->stop_leadership(now);
  for (const auto& entry : std::exchange(commands_, {})) {
    entry.second(now, std::nullopt);
  }
  for (const ReadCallback& callback : std::exchange(reads_, {})) {
    callback(now, false);
  }
  service_->start_leadership(now, ++term);
}

void TestSite::restore_backup(const MemoryStateStore& backup) {
  const std::uint32_t generation = read_generation(store) + 1;
  store = backup;
  SiteState(store).apply_command(
      make_generation_command(generation, get_wall_time(), common_ledger_version));
  crash_leader();
}

void TestSite::update_config(ClusterConfig cluster_config) {
  config = std::make_shared<ClusterConfig>(std::move(cluster_config));
  service_->update_config(now, config);
}

decltype(MemoryStateStore::values) TestSite::replay_log(std::size_t restart_interval) const {
  MemoryStateStore replica_store;
  std::optional<SiteState> state;
  for (std::size_t index = 0; index < log_.size(); ++index) {
    if (index % restart_interval == 0) {
      state.emplace(replica_store);
    }
    state->apply_command(log_[index]);
  }
  return std::move(replica_store.values);
}

void TestSite::propose_command(std::string command, CommitCallback callback) {
  commands_.emplace_back(std::move(command), std::move(callback));
}

void TestSite::start_leader() {
  service_ = std::make_unique<SiteService>(config, SiteId{0}, kClusterSecret, term, *this);
  service_->start_leadership(now, ++term);
  send_load_reports();
}

void TestSite::send_load_reports() {
  for (const BrainId brain_id : reporting_brains) {
    proto::LedgerRequest request;
    request.mutable_load_report()->set_brain_id(brain_id.value);
    request.mutable_load_report()->set_can_serve(true);
    request.mutable_load_report()->set_capacity_hz(333);
    service_->handle_request(now, request, [](BrainTime, const proto::LedgerResponse&) {});
  }
}

CommandResult TestSite::commit_command(const std::string& command) {
  log_.push_back(command);
  return service_->apply_command(command);
}

}  // namespace fleetbrain
