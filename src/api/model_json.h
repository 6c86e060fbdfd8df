#pragma once

#include "api/json_writer.h"
#include "proto/rollout.pb.h"
#include "support/common/default_name.h"

namespace fleetbrain {

void write_model_status(JsonWriter& writer, const proto::ModelStatus& status);

// Adds the key "model_version", which is null if `message` has none.
template <typename Message>
void write_model_version(JsonWriter& writer, const Message& message) {
  writer.add_string_or_null("model_version", message.has_model_version()
                                                 ? decode_default_name(message.model_version())
                                                 : std::string_view());
}

}  // namespace fleetbrain
