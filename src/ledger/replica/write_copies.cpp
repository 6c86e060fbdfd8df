#include "ledger/replica/write_copies.h"

#include <algorithm>
#include <memory>

#include "ledger/state/responses.h"
#include "support/common/bytes.h"

namespace fleetbrain {
namespace {

bool needs_write_id(const proto::LedgerRequest& request) {
  return request.has_cancel_task() || request.has_resolve_task() ||
         request.has_set_robot_access() || request.has_resume_site() || request.has_retry_task() ||
         request.has_set_task_priority() || request.has_cancel_group() ||
         request.has_purge_tasks() || request.has_set_robot_pause() ||
         request.has_change_takeover() || request.has_change_model();
}

}  // namespace

bool is_client_write(const proto::LedgerRequest& request) {
  const proto::AdminRequest& admin = request.admin_request();
  return is_repeatable_write(request) || needs_write_id(request) || request.has_release_robot() ||
         admin.has_change_members() || admin.has_declare_lost() || admin.has_force_recovery() ||
         admin.has_bootstrap() || admin.has_choose_history();
}

bool is_repeatable_write(const proto::LedgerRequest& request) {
  return request.has_submit_tasks() || request.has_submit_extended_tasks() ||
         request.has_record_action();
}

void set_action_id(proto::LedgerRequest& request, std::uint64_t request_id) {
  if (request.has_record_action()) {
    request.mutable_record_action()->set_action_id(request_id);
  }
}

bool is_recorded_after_success(const proto::LedgerRequest& request) {
  return request.has_release_robot() || request.admin_request().has_change_members();
}

proto::LedgerRequest make_read_for_copy(const proto::LedgerRequest& request) {
  proto::LedgerRequest read;
  read.set_site_id(request.site_id());
  if (request.has_release_robot()) {
    *read.mutable_get_robot() = request.release_robot();
  } else {
    read.mutable_admin_request()->mutable_get_status();
  }
  return read;
}

void set_write_id(proto::LedgerRequest& request, BrainId brain_id, std::uint64_t request_id) {
  if (request.has_record_action() || is_recorded_after_success(request)) {
    return;
  }
  if (!needs_write_id(request)) {
    request.clear_write_id();
  } else if (request.write_id().empty()) {
    append_fields(*request.mutable_write_id(), brain_id.value, request_id);
  }
}

bool has_refusal(const proto::LedgerResponse& response) {
  return !is_ok(response) ||
         std::ranges::count(response.submit_reply().results(), proto::SubmitResult::KIND_QUEUE_FULL,
                            &proto::SubmitResult::kind) > 0;
}

bool has_definite_refusal(const proto::LedgerResponse& response) {
  return has_refusal(response) && response.status() != proto::LedgerResponse::STATUS_UNAVAILABLE;
}

// A replica that stops destroys its callbacks without calling them, so the destructor ends it too.
class ReceivedWrites::Attempt {
 public:
  Attempt(ReceivedWrites& writes, Key key, bool is_repeatable)
      : writes_(writes), key_(std::move(key)), is_repeatable_(is_repeatable) {}
  Attempt(const Attempt&) = delete;
  Attempt& operator=(const Attempt&) = delete;
  ~Attempt() { end_attempt(is_repeatable_); }

  void record_response(const proto::LedgerResponse& response) {
    end_attempt(response.is_unexecuted() || response.records_write_id() ||
                (is_repeatable_ && !has_definite_refusal(response)));
  }

 private:
  void end_attempt(bool allows_copy) {
    if (std::exchange(has_ended_, true) || !allows_copy) {
      return;
    }
    if (const auto entry = writes_.permissions_.find(key_); entry != writes_.permissions_.end()) {
      entry->second = true;
    }
  }

  ReceivedWrites& writes_;
  Key key_;
  bool is_repeatable_;
  bool has_ended_ = false;
};

bool ReceivedWrites::admit_write(const Key& key, bool is_repeatable, LedgerCallback& callback) {
  constexpr std::size_t kMaxKeyCount = 200'000;
  const auto [entry, is_new] = permissions_.try_emplace(key);
  if (is_new) {
    keys_by_age_.push_back(key);
  } else if (!std::exchange(entry->second, false)) {
    return false;
  }
  if (keys_by_age_.size() > kMaxKeyCount) {
    permissions_.erase(keys_by_age_.front());
    keys_by_age_.pop_front();
  }
  callback = [attempt = std::make_shared<Attempt>(*this, key, is_repeatable),
              reply = std::move(callback)](BrainTime now, proto::LedgerResponse response) {
    attempt->record_response(response);
    reply(now, std::move(response));
  };
  return true;
}

}  // namespace fleetbrain
