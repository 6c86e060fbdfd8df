#pragma once

#include <map>
#include <vector>

#include "protocol/chunk_timing.h"
#include "protocol/timing_histogram.h"

namespace fleetbrain {

// Totals since the brain has started to serve its model version.
struct BrainTimings {
  // Of the policy's chunks. kLatency has no samples.
  std::map<SiteId, ChunkParts<BucketHistogram<kChunkPartBounds>>> sites;
  // Neither includes calibrations, which only use time that no robot needs.
  BucketHistogram<kBatchSizeBounds> batch_sizes;
  std::vector<Duration> busy_times;  // Of each worker.
  double busy_fraction = 0;          // The mean over the workers and the last few seconds.
};

}  // namespace fleetbrain
