#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "proto/ledger.pb.h"

// Estimates of what a client's request costs the leader's thread and the peer connections. The unit
// is one byte of a message; a record or a request counts as the bytes that take as long to process.
namespace fleetbrain {

// A submission above this cost is sent to the leader in slices.
inline constexpr std::size_t kMaxSliceCost = 256 << 10;

// Each class has its own window, so that it cannot starve another.
enum class RequestClass : std::uint8_t { kSmall, kLargeRead, kLargeWrite, kLongPoll };

struct RequestCost {
  RequestClass request_class = RequestClass::kSmall;
  std::size_t cost = 0;
  std::size_t window_size = 0;  // The limit on the total cost of the class's requests in progress.
};

std::size_t compute_task_cost(const proto::Task& task);

// Empty unless the request is a submission.
inline const proto::SubmitRequest& get_submission(const proto::LedgerRequest& request) {
  return request.has_submit_tasks() ? request.submit_tasks() : request.submit_extended_tasks();
}

// Returns std::nullopt for robots' calls, load reports and operators' requests to a replica, which
// never wait for clients.
std::optional<RequestCost> estimate_request_cost(const proto::LedgerRequest& request);

}  // namespace fleetbrain
