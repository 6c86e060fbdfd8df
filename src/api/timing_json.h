#pragma once

#include "api/json_writer.h"
#include "config/cluster_config.h"
#include "proto/site_status.pb.h"

namespace fleetbrain {

// Writes null unless `is_present`.
void write_timings(JsonWriter& writer, std::string_view key, bool is_present,
                   const proto::TimingSummary& summary);
// Writes the fields into an open object.
void write_capacity_fields(JsonWriter& writer, const proto::CapacitySample& sample);
void write_task_trace(JsonWriter& writer, const proto::Task& task);
// `status` answers a request with includes_timings.
void write_site_timings(JsonWriter& writer, const proto::SiteStatus& status,
                        const ClusterConfig& config);

}  // namespace fleetbrain
