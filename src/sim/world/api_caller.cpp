#include "sim/world/api_caller.h"

#include <nlohmann/json.hpp>

namespace fleetbrain::sim {

ApiCaller::ApiCaller(Options options, Random random, HttpTransport& transport)
    : options_(std::move(options)), random_(random), transport_(transport) {
  for (std::uint32_t& brain : brains_) {
    brain = draw_brain();
  }
}

void ApiCaller::call_api(Duration now, const std::string& path, std::string body,
                         Callback callback) {
  HttpRequest request{body.empty() ? "GET" : "POST",
                      "/v1/sites/" + options_.site_name + path,
                      {{"Authorization", "Bearer " + options_.token}},
                      std::move(body)};
  const std::uint64_t request_id = next_request_id_++;
  const std::size_t slot = random_.draw_index(brains_.size());
  pending_calls_.emplace(request_id, PendingCall{now, slot, std::move(callback)});
  transport_.send_request(options_.site, request_id, brains_[slot], std::move(request));
}

void ApiCaller::handle_response(Duration now, std::uint64_t request_id,
                                const std::optional<HttpResponse>& response) {
  auto node = pending_calls_.extract(request_id);
  if (node.empty()) {
    return;
  }
  const PendingCall& call = node.mapped();
  if (!response || response->status >= 500) {
    brains_[call.brain_slot] = draw_brain();
  }
  const nlohmann::json body =
      response ? nlohmann::json::parse(response->body, nullptr, /*allow_exceptions=*/false)
               : nlohmann::json();
  call.callback(
      {call.request_time, now - call.request_time, response ? response->status : 0, body});
}

void ApiCaller::handle_timeout(Duration now) {
  while (get_next_deadline() <= now) {
    handle_response(now, pending_calls_.begin()->first, std::nullopt);
  }
}

std::uint32_t ApiCaller::draw_brain() {
  return options_.brains.first +
         static_cast<std::uint32_t>(random_.draw_index(options_.brains.count));
}

Duration ApiCaller::get_next_deadline() const {
  return pending_calls_.empty() ? Duration::max()
                                : pending_calls_.begin()->second.request_time + kHttpTimeout;
}

}  // namespace fleetbrain::sim
