#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "brain/brain_status.h"
#include "brain/robot_entry.h"
#include "brain/scheduler/slowdown_meter.h"
#include "brain/scheduler/worker_pool.h"

namespace fleetbrain {

// The model versions of one brain: which are loaded, which one computes each request, and whether a
// candidate has failed. The versions of a worker share its accelerator, one batch at a time. See
// docs/rollouts.md.
class ModelTable {
 public:
  // The driver has started to load policy.version.
  ModelTable(const ClusterConfig& config, std::size_t worker_count, BrainEnvironment& environment);

  void update_config(const ClusterConfig& config);
  // Loads and unloads versions. Call it periodically.
  void update_models(BrainTime now);

  void fill_report(SiteId site_id, proto::ModelReport& report);
  void apply_directive(BrainTime now, SiteId site_id, const proto::ModelDirective& directive);
  // The brain no longer reports to the site.
  void erase_site(SiteId site_id) { sites_.erase(site_id); }

  void mark_ready(BrainTime now, std::size_t worker_index, std::string_view version,
                  Duration warm_up_time);
  void mark_failed(BrainTime now, std::size_t worker_index, std::string_view version,
                   const std::string& cause);
  // Every version that robots use is warm on the worker.
  [[nodiscard]] bool is_worker_ready(std::size_t worker_index) const;
  [[nodiscard]] Duration get_warm_up_time(std::size_t worker_index) const {
    return workers_[worker_index].warm_up_time;
  }

  // Sets context.named_model and context.model. False if the task's version is not warm yet.
  bool select_model(BrainTime now, const proto::ChunkRequest& request, RobotModelState& robot,
                    RequestContext& context);
  // context.model, unless that has been unloaded since select_model.
  [[nodiscard]] ModelIndex resolve_model(const RequestContext& context) const;
  [[nodiscard]] ModelIndex find_stable_model(SiteId site_id) const;
  // A candidate, or a version that only robots name, as after a restart without a leader.
  [[nodiscard]] bool is_canary(ModelIndex model) const;
  // Equal on all brains.
  [[nodiscard]] std::uint64_t get_fingerprint(ModelIndex model) const {
    return models_[model].fingerprint;
  }
  void label_chunk(const RequestContext& context, proto::Chunk& chunk) const;

  // A calibration passes no `model`, and runs that of the worker's previous batch.
  void start_batch(std::size_t worker_index, std::optional<ModelIndex> model,
                   const CostModel& cost_model);
  // The version of the worker's batch has been unloaded, and may be loading again.
  [[nodiscard]] bool is_batch_cancelled(std::size_t worker_index) const {
    return !models_[workers_[worker_index].model].ready_workers[worker_index];
  }
  // Call it for each input of a batch that did not fail, before finish_batch.
  void record_result(ModelIndex model, bool has_chunk, const InputFault* fault,
                     RobotModelState& robot);
  void finish_batch(BrainTime now, const WorkerBatch& batch, BatchOutcome outcome,
                    const Result<>& result);
  // Unloads a candidate whose batch hangs, which frees its worker for the stable version.
  void abort_hung_candidates(BrainTime now, const WorkerPool& workers);

  [[nodiscard]] std::vector<LoadedModel> list_loaded_models() const;

 private:
  // What the sites' directives say about a version.
  struct Roles {
    bool is_stable = false;
    bool is_candidate = false;
    bool is_named = false;
    bool is_serving = false;
    bool is_aborted = false;
  };
  struct Model {
    std::string version;
    std::uint64_t fingerprint = 0;
    std::vector<bool> ready_workers;
    bool is_declared = true;
    bool is_loaded = false;
    bool is_required = false;  // A worker is ready only while this version is warm on it.
    bool has_failed = false;   // As a canary on any brain, since a site last named it.
    Roles roles{};
    BrainTime request_time = BrainTime::min();
    std::uint64_t chunk_count = 0;
    std::optional<SlowdownMeter> slowdown_meter{};
  };
  struct Site {
    std::optional<proto::ModelDirective> directive;
    BrainTime directive_time = BrainTime::min();
    ModelIndex stable_model = 0;
    std::uint64_t batch_count = 0;
    double log_slowdown_sum = 0;
  };
  struct Worker {
    ModelIndex model = 0;  // Of its newest batch.
    Duration warm_up_time{};
  };

  // kUnknownModel unless the configuration declares `version`, or it is still loaded.
  [[nodiscard]] ModelIndex find_model(std::string_view version) const;
  // On every ready worker.
  [[nodiscard]] bool is_warm(const Model& model) const;
  [[nodiscard]] bool has_candidate(const Site& site, ModelIndex model) const;
  // The directive has a candidate, and a stop that this brain knows of ends its tasks.
  [[nodiscard]] bool is_aborted(const proto::ModelDirective& directive) const;
  void assign_roles();
  void set_loaded(Model& model, bool is_loaded);
  void abort_candidate(ModelIndex model, const std::string& reason);

  BrainEnvironment& environment_;
  Duration horizon_{};
  std::vector<Worker> workers_;
  std::vector<Model> models_;      // Append-only, so that indices stay valid.
  ModelIndex initial_model_ = 0;   // policy.version.
  ModelIndex fallback_model_ = 0;  // Always required. It follows the sites' stable versions.
  std::map<SiteId, Site> sites_;
  std::map<std::uint64_t, proto::RolloutStop> stops_;  // By rollout_id.
};

}  // namespace fleetbrain
