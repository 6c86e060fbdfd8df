#pragma once

#include <string_view>

#include "api/json_writer.h"
#include "config/cluster_config.h"
#include "proto/rollout.pb.h"

namespace fleetbrain {

// Each writes one object under `key`.
void write_model_status(JsonWriter& writer, std::string_view key, const proto::ModelStatus& status);
void write_comparison(JsonWriter& writer, std::string_view key,
                      const proto::VersionCounts& baseline, const proto::VersionCounts& candidate);

// Of an attempt, a pick or an event. Writes nothing if there is none.
void write_model_versions(JsonWriter& writer,
                          const google::protobuf::RepeatedPtrField<std::string>& versions);

}  // namespace fleetbrain
