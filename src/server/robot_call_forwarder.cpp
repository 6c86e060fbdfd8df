#include "server/robot_call_forwarder.h"

#include <boost/asio/post.hpp>

namespace fleetbrain {
namespace {

// Robots repeat their calls, so one that is dropped or has timed out costs only time.
constexpr std::size_t kMaxPostedRequestCount = 65'536;
constexpr Duration kRobotCallTimeout = 1s;

}  // namespace

void RobotCallForwarder::post_requests(LedgerRequests requests) {
  if (posted_request_count_ >= kMaxPostedRequestCount) {
    return;
  }
  posted_request_count_ += requests.size();
  boost::asio::post(ledger_loop_, [this, requests = std::move(requests)]() mutable {
    posted_request_count_ -= requests.size();
    for (auto& [request_id, request] : requests) {
      ledger_.submit_request(read_brain_clock(), std::move(request), kRobotCallTimeout,
                             [this, id = request_id](BrainTime, proto::LedgerResponse response) {
                               handle_response_(id, std::move(response));
                             });
    }
  });
}

}  // namespace fleetbrain
