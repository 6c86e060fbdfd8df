#pragma once

#include <cstdint>
#include <optional>

#include "fleetbrain/identifiers.h"
#include "proto/ledger.pb.h"

// A brain of an earlier release sends a copy of each unanswered write to the next leader, and
// reports the first response. It may also omit the audit entry, a precondition or a cursor's
// fields. `ledger_version` is the highest that the forwarding brain supports.
namespace fleetbrain {

// Returns the refusal of a write that is not safe from that brain.
[[nodiscard]] std::optional<proto::LedgerResponse> check_forwarded_write(
    BrainId forwarder_id, std::uint32_t ledger_version, const proto::LedgerRequest& request);

// Returns what that brain can pass on correctly, or std::nullopt if its request must time out.
[[nodiscard]] std::optional<proto::LedgerResponse> adapt_forwarded_response(
    BrainId forwarder_id, std::uint32_t ledger_version, bool is_repeatable,
    proto::LedgerResponse response);

}  // namespace fleetbrain
