#include "ledger/replica/request_cost.h"

#include <algorithm>

#include "ledger/leader/feed_reader.h"
#include "ledger/state/audit_log.h"
#include "ledger/state/task_operator_actions.h"
#include "ledger/state/task_table.h"

namespace fleetbrain {
namespace {

using proto::LedgerRequest;

// A full window occupies the leader's thread for about 10 ms
// (journal/decisions/operations/client_isolation.md).
constexpr std::size_t kWindowSize = 1 << 20;
constexpr std::size_t kRequestCost = 1 << 10;
constexpr std::size_t kRecordCost = 256;
constexpr std::size_t kMaxSmallCost = 32 << 10;
// A listed task with the largest payload.
constexpr std::size_t kMaxTaskCost = kRecordCost + 4096;
// For the responses whose size the request does not limit: days, brains and access points.
constexpr std::size_t kSummaryCost = 64 * kRecordCost;

std::size_t estimate_body_cost(const LedgerRequest& request) {
  switch (request.body_case()) {
    case LedgerRequest::kSubmitExtendedTasks:
    case LedgerRequest::kSubmitTasks: {
      std::size_t cost = 0;
      for (const proto::Task& task : get_submission(request).tasks()) {
        cost += compute_task_cost(task);
        if (cost >= kMaxSliceCost) {
          return kMaxSliceCost;
        }
      }
      return cost;
    }
    case LedgerRequest::kCancelGroup:
      return kGroupSliceSize * kRecordCost;
    case LedgerRequest::kListGroupTasks:
    case LedgerRequest::kListTasks: {
      const std::size_t limit =
          std::max(request.list_tasks().limit(), request.list_group_tasks().limit());
      return std::min(limit * kMaxTaskCost, limit * kRecordCost + TaskTable::kMaxPagePayloadBytes);
    }
    case LedgerRequest::kListExpiredTasks:
      return TaskTable::kMaxPageSize * kRecordCost + TaskTable::kMaxPagePayloadBytes;
    case LedgerRequest::kPurgeTasks:
      return request.purge_tasks().ids_size() * kRecordCost;
    case LedgerRequest::kReadAudit:
      return AuditLog::kMaxPageBytes;
    case LedgerRequest::kReadPicks:
      return request.read_picks().limit() * kRecordCost;
    case LedgerRequest::kListRobots:
      return request.list_robots().limit() * kRecordCost + kSummaryCost;
    case LedgerRequest::kGetSiteStatus:
      return request.get_site_status().sample_count() * kRecordCost + kSummaryCost;
    case LedgerRequest::kReadCounts: {
      const proto::ReadCountsRequest& read = request.read_counts();
      const std::size_t day_count =
          read.time_zone().empty() ? 0 : read.last_day() - read.first_day();
      return std::min(kSummaryCost + day_count * kRecordCost, kWindowSize / 2);
    }
    default:
      return 0;
  }
}

}  // namespace

std::size_t compute_task_cost(const proto::Task& task) {
  return kRecordCost + task.id().size() + get_content_bytes(task);
}

std::optional<RequestCost> estimate_request_cost(const LedgerRequest& request) {
  // A recorded action has already happened, so no client would repeat its refused audit entry.
  if (request.has_robot_call() || request.has_load_report() || request.has_admin_request() ||
      request.has_record_action()) {
    return std::nullopt;
  }
  if (request.read_picks().wait_ns() > 0) {
    return RequestCost{RequestClass::kLongPoll, 1, FeedReader::kMaxWaitingRequestCount};
  }
  const std::size_t cost = kRequestCost + estimate_body_cost(request);
  if (cost <= kMaxSmallCost) {
    return RequestCost{RequestClass::kSmall, cost, kWindowSize};
  }
  const bool is_write = !get_submission(request).tasks().empty() || request.has_cancel_group();
  return is_write ? RequestCost{RequestClass::kLargeWrite, cost, kMaxSliceCost}
                  : RequestCost{RequestClass::kLargeRead, cost, kWindowSize};
}

}  // namespace fleetbrain
