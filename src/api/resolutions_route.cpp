#include "api/request_input.h"
#include "api/routes.h"
#include "api/task_json.h"
#include "ledger/state/responses.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

// Sends each resolution as a request of its own, so that it has the checks and the audit entry of a
// single one.
class BulkResolution : public std::enable_shared_from_this<BulkResolution> {
 public:
  BulkResolution(LedgerClient& ledger, proto::LedgerRequest empty_call,
                 std::vector<proto::ResolveRequest> requests, HttpCallback callback)
      : ledger_(ledger),
        empty_call_(std::move(empty_call)),
        requests_(std::move(requests)),
        responses_(requests_.size()),
        callback_(std::move(callback)) {}

  void send_next_batch(BrainTime now) {
    constexpr std::size_t kBatchSize = 100;
    const std::size_t batch_end = std::min(sent_count_ + kBatchSize, requests_.size());
    for (std::size_t index = std::exchange(sent_count_, batch_end); index < batch_end; ++index) {
      const proto::ResolveRequest& request = requests_[index];
      proto::LedgerRequest call = empty_call_;
      *call.mutable_resolve_task() = request;
      if (!call.write_id().empty()) {
        call.mutable_write_id()->append(std::to_string(index));
      }
      call.mutable_audit_entry()->set_target(request.id());
      call.mutable_audit_entry()->set_request(fmt::format(R"({{"resolution":"{}","attempt":{}}})",
                                                          get_task_state_name(request.resolution()),
                                                          request.attempt()));
      ledger_.submit_request(
          now, std::move(call), kLedgerTimeout,
          std::bind_front(&BulkResolution::handle_response, shared_from_this(), index));
    }
  }

 private:
  void handle_response(std::size_t index, BrainTime now, proto::LedgerResponse response) {
    responses_[index] = std::move(response);
    if (++answered_count_ < sent_count_) {
      return;
    }
    const auto unavailable = std::ranges::find(
        responses_, proto::LedgerResponse::STATUS_UNAVAILABLE, &proto::LedgerResponse::status);
    if (unavailable != responses_.end()) {
      callback_(now, make_problem_response(*unavailable));
    } else if (sent_count_ < requests_.size()) {
      send_next_batch(now);
    } else {
      callback_(now, render_results());
    }
  }

  [[nodiscard]] HttpResponse render_results() const {
    JsonWriter writer;
    writer.begin_object().begin_array("results");
    for (std::size_t index = 0; index < requests_.size(); ++index) {
      const proto::LedgerResponse& response = responses_[index];
      writer.begin_object().add_string("id", requests_[index].id());
      if (is_ok(response)) {
        writer.add_number("status", 200)
            .add_string("state", get_task_state_name(response.task().state()));
      } else {
        writer.add_number("status", make_problem_response(response).status)
            .add_string("detail", response.error_message());
      }
      writer.end_object();
    }
    return make_json_response(200, writer.end_array().end_object().finish_text());
  }

  LedgerClient& ledger_;
  proto::LedgerRequest empty_call_;
  std::vector<proto::ResolveRequest> requests_;
  std::vector<proto::LedgerResponse> responses_;
  HttpCallback callback_;
  std::size_t sent_count_ = 0;
  std::size_t answered_count_ = 0;
};

Result<> resolve_tasks(ApiHandler& api, const RouteRequest& request, HttpCallback callback) {
  Result<std::vector<proto::ResolveRequest>> resolutions = parse_resolutions(request.http.body);
  RETURN_IF_ERROR(resolutions);
  std::make_shared<BulkResolution>(api.get_ledger(), make_site_request(request),
                                   std::move(*resolutions), std::move(callback))
      ->send_next_batch(request.now);
  return {};
}

}  // namespace

void add_resolutions_route(ApiHandler& api) {
  api.add_route({"POST", "/v1/sites/{site}/resolutions", ApiRole::kAdmin, /*query_names=*/{},
                 bind_api(api, resolve_tasks), "task.resolve"});
}

}  // namespace fleetbrain
