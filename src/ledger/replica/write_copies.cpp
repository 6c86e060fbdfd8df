#include "ledger/replica/write_copies.h"

#include <algorithm>

#include "ledger/state/responses.h"

namespace fleetbrain {

bool is_client_write(const proto::LedgerRequest& request) {
  const proto::AdminRequest& admin = request.admin_request();
  return is_repeatable_write(request) || request.has_cancel_task() || request.has_resolve_task() ||
         request.has_set_robot_access() || request.has_resume_site() || request.has_retry_task() ||
         request.has_set_task_priority() || request.has_cancel_group() ||
         request.has_purge_tasks() || request.has_release_robot() || admin.has_change_members() ||
         admin.has_declare_lost() || admin.has_force_recovery() || admin.has_bootstrap();
}

bool is_repeatable_write(const proto::LedgerRequest& request) {
  return request.has_submit_tasks() || request.has_submit_extended_tasks() ||
         request.has_record_action();
}

bool has_refusal(const proto::LedgerResponse& response) {
  return !is_ok(response) ||
         std::ranges::count(response.submit_reply().results(), proto::SubmitResult::KIND_QUEUE_FULL,
                            &proto::SubmitResult::kind) > 0;
}

bool ReceivedWrites::add_write(const Key& key) {
  constexpr std::size_t kMinKeptCount = 100'000;
  if (newer_keys_.size() >= kMinKeptCount) {
    older_keys_ = std::exchange(newer_keys_, {});
  }
  return !older_keys_.contains(key) && newer_keys_.insert(key).second;
}

void ReceivedWrites::remove_write(const Key& key) {
  newer_keys_.erase(key);
  older_keys_.erase(key);
}

}  // namespace fleetbrain
