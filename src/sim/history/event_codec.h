#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "sim/history/events.h"

namespace fleetbrain::sim {

void append_event(std::string& output, const Event& event);

// Decodes the event at the front of `input` and removes it. Returns false if it is malformed.
bool consume_event(std::string_view& input, Event& event, std::uint32_t version = kHistoryVersion);

std::uint32_t get_shard(const Event& event);

}  // namespace fleetbrain::sim
