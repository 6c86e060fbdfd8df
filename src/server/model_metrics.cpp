#include "server/model_metrics.h"

#include "api/robot_names.h"
#include "config/pools.h"
#include "ledger/state/model_records.h"
#include "protocol/rollout_order.h"

namespace fleetbrain {
namespace {

void add_pool_metrics(const proto::PoolStatus& pool, Labels labels, MetricList& list) {
  list.add_metric("fleetbrain_site_pool_queued_tasks", "Queued tasks with the pool's label.",
                  pool.queued_task_count(), labels);
  labels.push_back({"mode"});
  for (int mode = 0; mode < std::ssize(kRobotModeNames); ++mode) {
    labels.back().value = kRobotModeNames.at(mode);
    list.add_metric("fleetbrain_site_pool_robots", "The pool's robots by mode.",
                    mode < pool.robot_counts_size() ? pool.robot_counts(mode) : 0, labels);
  }
}

void add_version_metrics(const proto::VersionStatus& version, const proto::VersionCounts& counts,
                         const Labels& labels, MetricList& list) {
  list.add_metric("fleetbrain_site_version_brains", "The site's brains with the model version.",
                  version.brain_count(), labels);
  list.add_metric("fleetbrain_site_version_robots", "The site's robots on those brains.",
                  version.robot_count(), labels);
  list.add_metric("fleetbrain_site_version_picks_total",
                  "Picks of the model version. Each rollout resets it.", counts.picked_count(),
                  labels);
  list.add_metric("fleetbrain_site_version_failed_attempts_total",
                  "Failed attempts of the model version. Each rollout resets it.",
                  counts.failed_count(), labels);
}

void add_rollout_metrics(const proto::PoolStatus& pool, const std::string& site_name,
                         MetricList& list) {
  const proto::ModelStatus& status = pool.model();
  const proto::Rollout& rollout = status.model().rollout();
  const Labels labels = {{"site", site_name},
                         {"pool", format_pool_name(pool.name())},
                         {"model_version", rollout.new_version()},
                         {"rollout", std::to_string(rollout.id())}};
  list.add_metric("fleetbrain_site_rollout_running", "1 until the rollout completes or stops.",
                  is_rollout_running(rollout) ? 1 : 0, labels);
  list.add_metric("fleetbrain_site_rollout_stopped", "1 if the rollout has stopped by itself.",
                  is_rollout_stopped(rollout) && rollout.stop_reason() != kManualStopReason ? 1 : 0,
                  labels);
  list.add_metric("fleetbrain_site_rollout_blocked", "1 while a brain cannot change its version.",
                  status.wait() == proto::ModelStatus::WAIT_OBSTACLE ? 1 : 0, labels);
}

}  // namespace

void add_model_metrics(const proto::SiteStatus& site, const std::string& site_name,
                       MetricList& list) {
  for (const proto::PoolStatus& pool : site.pools()) {
    add_pool_metrics(pool, {{"site", site_name}, {"pool", format_pool_name(pool.name())}}, list);
    for (const proto::VersionStatus& version : pool.model().versions()) {
      add_version_metrics(version, get_version_counts(pool.model().model(), version.name()),
                          {{"site", site_name},
                           {"pool", format_pool_name(pool.name())},
                           {"model_version", version.name()}},
                          list);
    }
    add_rollout_metrics(pool, site_name, list);
  }
}

}  // namespace fleetbrain
