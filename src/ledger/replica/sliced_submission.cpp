#include "ledger/replica/sliced_submission.h"

#include "ledger/state/responses.h"

namespace fleetbrain {
namespace {

using TaskList = google::protobuf::RepeatedPtrField<proto::Task>;

TaskList& modify_tasks(proto::LedgerRequest& request) {
  return *(request.has_submit_tasks() ? request.mutable_submit_tasks()
                                      : request.mutable_submit_extended_tasks())
              ->mutable_tasks();
}

// Returns the end of the slice that starts at `index`.
int find_slice_end(const TaskList& tasks, int index) {
  for (std::size_t cost = 0; index < tasks.size() && cost < kMaxSliceCost; ++index) {
    cost += compute_task_cost(tasks[index]);
  }
  return index;
}

class SlicedSubmission : public std::enable_shared_from_this<SlicedSubmission> {
 public:
  SlicedSubmission(proto::LedgerRequest request, LedgerCallback callback,
                   AdmissionQueue::Handler send_request)
      : empty_request_(std::move(request)),
        callback_(std::move(callback)),
        send_request_(std::move(send_request)) {
    tasks_.Swap(&modify_tasks(empty_request_));
  }

  void send_next_slice(BrainTime now) {
    proto::LedgerRequest slice = empty_request_;
    for (const int end = find_slice_end(tasks_, sent_count_); sent_count_ < end; ++sent_count_) {
      modify_tasks(slice).Add()->Swap(&tasks_[sent_count_]);
    }
    send_request_(now, std::move(slice),
                  std::bind_front(&SlicedSubmission::handle_response, shared_from_this()));
  }

 private:
  void handle_response(BrainTime now, proto::LedgerResponse response) {
    proto::SubmitReply& reply = *merged_response_.mutable_submit_reply();
    if (is_ok(response)) {
      for (proto::SubmitResult& result : *response.mutable_submit_reply()->mutable_results()) {
        *reply.add_results() = std::move(result);
      }
      if (sent_count_ < tasks_.size()) {
        return send_next_slice(now);
      }
    } else if (response.status() == proto::LedgerResponse::STATUS_OVERLOADED &&
               !reply.results().empty()) {
      // STATUS_OVERLOADED means that nothing has changed, which holds only for the other tasks.
      while (reply.results_size() < tasks_.size()) {
        proto::SubmitResult& result = *reply.add_results();
        result.set_kind(proto::SubmitResult::KIND_QUEUE_FULL);
        result.set_error_message(response.error_message());
      }
    } else {
      if (!reply.results().empty()) {  // The earlier slices are saved.
        response.set_status(proto::LedgerResponse::STATUS_UNAVAILABLE);
      }
      return callback_(now, std::move(response));
    }
    callback_(now, std::move(merged_response_));
  }

  proto::LedgerRequest empty_request_;
  LedgerCallback callback_;
  AdmissionQueue::Handler send_request_;
  TaskList tasks_;
  int sent_count_ = 0;
  proto::LedgerResponse merged_response_;
};

}  // namespace

void send_in_slices(BrainTime now, proto::LedgerRequest request, LedgerCallback callback,
                    AdmissionQueue::Handler send_request) {
  const TaskList& tasks = get_submission(request).tasks();
  if (find_slice_end(tasks, 0) == tasks.size()) {
    send_request(now, std::move(request), std::move(callback));
  } else {
    std::make_shared<SlicedSubmission>(std::move(request), std::move(callback),
                                       std::move(send_request))
        ->send_next_slice(now);
  }
}

}  // namespace fleetbrain
