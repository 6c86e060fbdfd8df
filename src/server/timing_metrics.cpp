#include "server/timing_metrics.h"

#include "protocol/conversion.h"

namespace fleetbrain {
namespace {

double to_metric_value(Duration duration) { return to_seconds(duration); }
double to_metric_value(std::uint64_t count) { return static_cast<double>(count); }

std::vector<double> convert_bounds(const auto& bounds) {
  std::vector<double> values(bounds.size());
  std::ranges::transform(bounds, values.begin(), [](auto bound) { return to_metric_value(bound); });
  return values;
}

Labels extend_labels(Labels labels, const Labels& further_labels) {
  labels.insert(labels.end(), further_labels.begin(), further_labels.end());
  return labels;
}

Labels make_owner_labels(std::string zone, std::string_view pool, std::string model_version) {
  return {{"zone", std::move(zone)},
          {"pool", format_pool_name(pool)},
          {"model_version", std::move(model_version)}};
}

void add_chunk_parts(const ChunkParts<BucketHistogram<kChunkPartBounds>>& parts,
                     const Labels& labels, MetricList& list) {
  for (std::size_t index = 0; index < static_cast<std::size_t>(ChunkPart::kLatency); ++index) {
    list.add_histogram("fleetbrain_chunk_part_seconds", "One part of the time of a policy's chunk.",
                       convert_bounds(kChunkPartBounds), parts.values[index].counts,
                       to_seconds(parts.values[index].sum),
                       extend_labels(labels, {{"part", std::string(kChunkPartNames[index])}}));
  }
}

}  // namespace

void add_timing_metrics(const ServerStatus& status, const ClusterConfig& config, MetricList& list) {
  const BrainTimings& timings = status.brain.timings;
  const BrainConfig* brain = config.find_brain(status.brain_id);
  const Labels labels = make_owner_labels(brain != nullptr ? brain->zone : "", config.pool_name,
                                          status.brain.model_version);
  for (const auto& [site_id, parts] : timings.sites) {
    add_chunk_parts(parts, extend_labels(labels, {{"site", get_site_label(config, site_id)}}),
                    list);
  }
  list.add_histogram("fleetbrain_batch_size", "Robots in a batch of the policy.",
                     convert_bounds(kBatchSizeBounds), timings.batch_sizes.counts,
                     to_metric_value(timings.batch_sizes.sum), labels);
  for (std::size_t index = 0; index < timings.busy_times.size(); ++index) {
    list.add_metric("fleetbrain_worker_busy_seconds_total", "Time spent on robots' batches.",
                    to_seconds(timings.busy_times[index]),
                    extend_labels(labels, {{"worker", std::to_string(index)}}));
  }
  for (const auto& [site_id, site] : status.led_sites) {
    for (const proto::PickCycleCounts& cycles : site.pick_cycles()) {
      list.add_histogram(
          "fleetbrain_pick_cycle_seconds", "From a task's assignment to its pick.",
          convert_bounds(kPickCycleBounds), to_span(cycles.counts()), cycles.sum_s(),
          extend_labels(make_owner_labels(cycles.zone(), cycles.pool(), cycles.model_version()),
                        {{"site", get_site_label(config, site_id)}}));
    }
  }
}

}  // namespace fleetbrain
