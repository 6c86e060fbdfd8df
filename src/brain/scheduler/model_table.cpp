#include "brain/scheduler/model_table.h"

#include <cstring>

#include "protocol/keys.h"
#include "protocol/quarantine.h"

namespace fleetbrain {
namespace {

// Of a directive against one from a lower term, and of a request that keeps its version loaded.
constexpr Duration kModelDemandLifetime = 2s;
// At any horizon, so that P4's limit leaves time to recover.
constexpr Duration kMaxCanaryHangTime = 400ms;
// A candidate has failed after this many consecutive refusals of one robot.
constexpr int kMaxCandidateRefusalCount = 3;
// Robots can make a brain load as many versions as one directive names.
constexpr int kMaxUnnamedModelCount = 2;

std::uint64_t compute_model_fingerprint(const std::string& version) {
  std::uint64_t fingerprint = 0;
  if (!version.empty()) {
    std::memcpy(&fingerprint, derive_key({}, "model", version).data(), sizeof(fingerprint));
  }
  return fingerprint;
}

}  // namespace

ModelTable::ModelTable(const ClusterConfig& config, std::size_t worker_count,
                       BrainEnvironment& environment)
    : environment_(environment), workers_(worker_count) {
  update_config(config);
  models_.front().is_loaded = models_.front().is_required = true;
}

void ModelTable::update_config(const ClusterConfig& config) {
  horizon_ = config.control.horizon;
  for (const std::string& version : config.policy.list_versions()) {
    if (std::ranges::count(models_, version, &Model::version) == 0) {
      models_.push_back(
          {version, compute_model_fingerprint(version), std::vector<bool>(workers_.size())});
    }
  }
  for (Model& model : models_) {
    model.is_declared = config.policy.has_version(model.version);
  }
  initial_model_ = find_model(config.policy.version);
  std::erase_if(sites_, [&](const auto& site) { return config.find_site(site.first) == nullptr; });
}

ModelIndex ModelTable::find_model(std::string_view version) const {
  const auto model = std::ranges::find(models_, version, &Model::version);
  return model != models_.end() && (model->is_declared || model->is_loaded)
             ? static_cast<ModelIndex>(model - models_.begin())
             : kUnknownModel;
}

ModelIndex ModelTable::find_stable_model(SiteId site_id) const {
  const auto site = sites_.find(site_id);
  return site != sites_.end() && models_[site->second.stable_model].is_required
             ? site->second.stable_model
             : fallback_model_;
}

bool ModelTable::is_worker_ready(std::size_t worker_index) const {
  return std::ranges::all_of(models_, [&](const Model& model) {
    return !model.is_required || model.ready_workers[worker_index];
  });
}

bool ModelTable::is_warm(const Model& model) const {
  for (std::size_t index = 0; index < workers_.size(); ++index) {
    if (!model.ready_workers[index] && is_worker_ready(index)) {
      return false;
    }
  }
  return model.is_loaded;
}

bool ModelTable::is_canary(ModelIndex model) const {
  const Roles& roles = models_[model].roles;
  return (roles.is_candidate || !roles.is_named) && !roles.is_stable && model != fallback_model_;
}

bool ModelTable::has_candidate(const Site& site, ModelIndex model) const {
  return site.directive && site.directive->is_candidate() &&
         site.directive->other_version() == models_[model].version;
}

bool ModelTable::is_aborted(const proto::ModelDirective& directive) const {
  const auto stop = stops_.find(directive.rollout_id());
  return directive.is_candidate() && stop != stops_.end() && stop->second.aborts_tasks();
}

void ModelTable::assign_roles() {
  for (Model& model : models_) {
    model.roles = {};
  }
  for (auto& [site_id, site] : sites_) {
    if (!site.directive) {
      models_[initial_model_].roles.is_named = true;
      continue;
    }
    const proto::ModelDirective& directive = *site.directive;
    const ModelIndex stable_model = find_model(directive.stable_version());
    site.stable_model = stable_model != kUnknownModel ? stable_model : initial_model_;
    Roles& stable = models_[site.stable_model].roles;
    stable.is_stable = stable.is_named = stable.is_serving = true;
    const ModelIndex other_model = find_model(directive.other_version());
    if (!directive.has_other_version() || other_model == kUnknownModel) {
      continue;
    }
    Roles& other = models_[other_model].roles;
    if (is_aborted(directive)) {
      other.is_aborted = true;
    } else {
      other.is_named = true;
      other.is_candidate |= directive.is_candidate();
      other.is_serving |= directive.is_serving();
    }
  }
}

void ModelTable::set_loaded(Model& model, bool is_loaded) {
  if (std::exchange(model.is_loaded, is_loaded) == is_loaded) {
    return;
  }
  model.ready_workers.assign(workers_.size(), false);
  model.is_required = false;
  if (is_loaded) {
    environment_.load_model(model.version);
  } else {
    environment_.unload_model(model.version);
  }
}

void ModelTable::update_models(BrainTime now) {
  assign_roles();
  for (ModelIndex index = 0; index < models_.size(); ++index) {
    Model& model = models_[index];
    Roles& roles = model.roles;
    const bool is_fallback = index == fallback_model_;
    const bool is_requested = now < model.request_time + kModelDemandLifetime + horizon_;
    // The next rollout's directive omits the stop, while requests can still name its version.
    model.has_failed = (model.has_failed || roles.is_aborted) && !roles.is_named;
    roles.is_aborted = model.has_failed && !is_fallback;
    set_loaded(model, is_fallback || (model.is_declared && !roles.is_aborted &&
                                      (roles.is_named || is_requested)));
    // A version becomes required only if that takes no worker out of service.
    model.is_required = is_fallback || ((roles.is_serving || is_requested) &&
                                        (model.is_required || is_warm(model)));
    if (roles.is_stable && model.is_required && !models_[fallback_model_].roles.is_stable) {
      fallback_model_ = index;
    }
    if (!roles.is_candidate || !roles.is_serving) {
      model.slowdown_meter.reset();
    }
  }
}

void ModelTable::fill_report(SiteId site_id, proto::ModelReport& report) {
  const Site& site = sites_[site_id];
  for (const LoadedModel& model : list_loaded_models()) {
    if (model.is_warm) {
      report.add_warm_versions(model.version);
    }
  }
  if (site.directive) {
    report.set_rollout_id(site.directive->rollout_id());
    const ModelIndex other_model = find_model(site.directive->other_version());
    report.set_is_stable_elsewhere(other_model != kUnknownModel &&
                                   has_candidate(site, other_model) &&
                                   models_[other_model].roles.is_stable);
  }
  if (const auto stop = stops_.find(report.rollout_id()); stop != stops_.end()) {
    *report.mutable_stop() = stop->second;
  }
  report.set_batch_count(site.batch_count);
  report.set_log_slowdown_sum(site.log_slowdown_sum);
}

void ModelTable::apply_directive(BrainTime now, SiteId site_id,
                                 const proto::ModelDirective& directive) {
  Site& site = sites_[site_id];
  if (site.directive && directive.leader_term() < site.directive->leader_term() &&
      now < site.directive_time + kModelDemandLifetime) {
    return;
  }
  if (site.directive && site.directive->rollout_id() != directive.rollout_id()) {
    site = {};
  }
  // The site completed the rollout before this brain's stop reached it, and will roll it back.
  if (site.directive && is_aborted(*site.directive) && !directive.is_candidate() &&
      !directive.stop().aborts_tasks()) {
    return;
  }
  site.directive = directive;
  site.directive_time = now;
  if (directive.has_stop()) {
    proto::RolloutStop& stop = stops_[directive.rollout_id()];
    stop = stop.aborts_tasks() ? stop : directive.stop();
  }
  std::erase_if(stops_, [&](const auto& stop) {
    return std::ranges::none_of(sites_, [&](const auto& entry) {
      return entry.second.directive && entry.second.directive->rollout_id() == stop.first;
    });
  });
  update_models(now);
}

void ModelTable::abort_candidate(ModelIndex model, const std::string& reason) {
  if (!is_canary(model)) {
    return;
  }
  models_[model].has_failed = true;
  for (const auto& [site_id, site] : sites_) {
    if (!site.directive || !has_candidate(site, model)) {
      continue;
    }
    if (proto::RolloutStop& stop = stops_[site.directive->rollout_id()]; !stop.aborts_tasks()) {
      stop.set_rollout_id(site.directive->rollout_id());
      stop.set_reason(shorten_cause(reason));
      stop.set_aborts_tasks(true);
    }
  }
}

void ModelTable::mark_ready(BrainTime now, std::size_t worker_index, std::string_view version,
                            Duration warm_up_time) {
  if (const ModelIndex model = find_model(version); model != kUnknownModel) {
    models_[model].ready_workers.at(worker_index) = models_[model].is_loaded;
    workers_[worker_index].warm_up_time = warm_up_time;
    update_models(now);
  }
}

void ModelTable::mark_failed(BrainTime now, std::size_t worker_index, std::string_view version,
                             const std::string& cause) {
  if (const ModelIndex model = find_model(version); model != kUnknownModel) {
    models_[model].ready_workers.at(worker_index) = false;
    // On an accelerator that runs no version, a failure says nothing about this one.
    if (models_[fallback_model_].ready_workers[worker_index]) {
      abort_candidate(model, "a worker failed: " + cause);
    }
    update_models(now);
  }
}

bool ModelTable::select_model(BrainTime now, const proto::ChunkRequest& request,
                              RobotModelState& robot, RequestContext& context) {
  const SiteId site_id = get_site_id(context.robot_key);
  context.named_model = find_model(request.model_version());
  ModelIndex index = context.named_model;
  if (!request.has_max_delay_ns()) {  // A released SDK names no version.
    const bool continues_task = request.has_task() && robot.task_hash == context.task_hash;
    index = continues_task ? robot.model : find_stable_model(site_id);
  } else if (robot.is_refused && !request.has_task()) {
    // It shows whether the robot's input is valid, and covers it between a candidate's refusals.
    index = find_stable_model(site_id);
  }
  if (index != kUnknownModel && !models_[index].roles.is_aborted) {
    Model& model = models_[index];
    if (!model.is_required) {
      // A task can need a version that no directive names, as after a restart without a leader.
      const auto unnamed_count = std::ranges::count_if(models_, [&](const Model& other) {
        return other.is_loaded && !other.roles.is_named && &other != &models_[fallback_model_];
      });
      if (model.is_loaded || (request.has_task() && unnamed_count < kMaxUnnamedModelCount)) {
        model.request_time = now;
        update_models(now);
      }
    }
    if (model.is_required) {
      model.request_time = now;
    } else if (request.has_task() && (model.is_loaded || model.is_declared)) {
      return false;  // Another version would break P9.
    }
  }
  context.model = index;
  robot.model = context.model = resolve_model(context);
  // The stable version does not see the inputs of a task, so its earlier refusal would excuse all.
  if (std::exchange(robot.task_hash, context.task_hash) != context.task_hash &&
      request.has_task()) {
    robot.refusal_count = robot.refusal_count.value_or(0);
  }
  return true;
}

ModelIndex ModelTable::resolve_model(const RequestContext& context) const {
  return context.model != kUnknownModel && models_[context.model].is_required
             ? context.model
             : find_stable_model(get_site_id(context.robot_key));
}

void ModelTable::label_chunk(const RequestContext& context, proto::Chunk& chunk) const {
  chunk.clear_model_version();
  chunk.clear_is_version_aborted();
  if (context.model != context.named_model) {
    chunk.set_model_version(models_[context.model].version);
    chunk.set_is_version_aborted(context.task_hash != 0 && context.named_model != kUnknownModel &&
                                 models_[context.named_model].roles.is_aborted);
  }
}

void ModelTable::start_batch(std::size_t worker_index, std::optional<ModelIndex> model,
                             const CostModel& cost_model) {
  ModelIndex& index = workers_[worker_index].model;
  index = model.value_or(models_[index].is_required ? index : fallback_model_);
  if (is_canary(index) && !models_[index].slowdown_meter) {
    models_[index].slowdown_meter = SlowdownMeter::create_meter(cost_model);
  }
  environment_.select_model(worker_index, models_[index].version);
}

void ModelTable::record_result(ModelIndex model, bool has_chunk, const InputFault* fault,
                               RobotModelState& robot) {
  const bool was_refused = std::exchange(robot.is_refused, !has_chunk);
  if (has_chunk) {
    ++models_[model].chunk_count;
    robot.refusal_count = was_refused && !is_canary(model) ? robot.refusal_count.value_or(0) : 0;
  } else if (!is_canary(model) || !robot.refusal_count) {
    robot.refusal_count.reset();
  } else if (++*robot.refusal_count >= kMaxCandidateRefusalCount ||
             (fault != nullptr && fault->has_raised)) {
    abort_candidate(model, fault != nullptr ? "it refuses inputs: " + fault->message
                                            : "its chunks are empty or not finite");
  }
}

void ModelTable::finish_batch(BrainTime now, const WorkerBatch& batch, BatchOutcome outcome,
                              const Result<>& result) {
  const ModelIndex index = workers_[batch.worker_index].model;
  Model& model = models_[index];
  if (!result) {
    if (!is_batch_cancelled(batch.worker_index)) {
      mark_failed(now, batch.worker_index, model.version, result.error().message);
    }
    return;
  }
  if (!is_canary(index)) {
    return;
  }
  if (model.slowdown_meter && outcome == BatchOutcome::kComputed && !batch.was_paused &&
      !batch.request_contexts.empty()) {
    const std::optional<double> log_slowdown =
        model.slowdown_meter->record_batch(batch.size, batch.duration);
    for (auto& [site_id, site] : sites_) {
      if (log_slowdown && has_candidate(site, index)) {
        ++site.batch_count;
        site.log_slowdown_sum += *log_slowdown;
      }
    }
  }
  update_models(now);
}

void ModelTable::abort_hung_candidates(BrainTime now, const WorkerPool& workers) {
  for (std::size_t index = 0; index < workers_.size(); ++index) {
    // Soon afterwards its robots fail over, and would take the version to their standbys.
    if (const WorkerBatch* batch = workers.find_running_batch(index);
        batch != nullptr && batch->is_overdue && !batch->was_paused &&
        now - batch->start_time >= std::min(horizon_ / 3, kMaxCanaryHangTime)) {
      abort_candidate(
          workers_[index].model,
          "a batch had no result after " + std::to_string((now - batch->start_time) / 1ms) + " ms");
    }
  }
}

std::vector<LoadedModel> ModelTable::list_loaded_models() const {
  std::vector<LoadedModel> models;
  for (const Model& model : models_) {
    if (model.is_loaded) {
      models.push_back(
          {.version = model.version,
           .is_warm = is_warm(model) && std::ranges::count(model.ready_workers, true) > 0,
           .is_required = model.is_required,
           .chunk_count = model.chunk_count});
    }
  }
  return models;
}

}  // namespace fleetbrain
