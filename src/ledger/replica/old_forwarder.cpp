#include "ledger/replica/old_forwarder.h"

#include <fmt/core.h>

#include "ledger/replica/write_copies.h"
#include "ledger/state/ledger_version.h"
#include "ledger/state/responses.h"

namespace fleetbrain {
namespace {

// `status` must become HTTP 429 or 503, after which clients repeat a request on another brain.
proto::LedgerResponse make_forwarder_refusal(proto::LedgerResponse::Status status,
                                             BrainId forwarder_id) {
  return make_error_response(
      status,
      fmt::format("brain {} runs an earlier release, which cannot forward this request safely; "
                  "send it to an upgraded brain",
                  forwarder_id.value));
}

}  // namespace

std::optional<proto::LedgerResponse> check_forwarded_write(BrainId forwarder_id,
                                                           std::uint32_t ledger_version,
                                                           const proto::LedgerRequest& request) {
  if (ledger_version < kLedgerVersion4 && is_client_write(request) &&
      !is_repeatable_write(request)) {
    return make_forwarder_refusal(proto::LedgerResponse::STATUS_OUTDATED_FORWARDER, forwarder_id);
  }
  return std::nullopt;
}

std::optional<proto::LedgerResponse> adapt_forwarded_response(BrainId forwarder_id,
                                                              std::uint32_t ledger_version,
                                                              bool is_repeatable,
                                                              proto::LedgerResponse response) {
  // The brain would report the refusal as definite, although the next leader may accept its copy.
  if (ledger_version < kLedgerVersion4 && is_repeatable && has_definite_refusal(response)) {
    return std::nullopt;
  }
  if (ledger_version < kLedgerVersion2 && !response.pick_page().next().erased_cursors().empty()) {
    return make_forwarder_refusal(proto::LedgerResponse::STATUS_OVERLOADED, forwarder_id);
  }
  return response;
}

}  // namespace fleetbrain
