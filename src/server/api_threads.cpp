#include "server/api_threads.h"

#include <pthread.h>

#include <boost/asio/executor_work_guard.hpp>
#include <boost/asio/post.hpp>
#include <deque>
#include <thread>

#include "server/required_thread.h"

namespace fleetbrain {
namespace {

// A request costs an API thread about three times what it costs the leader's ledger thread.
constexpr unsigned kMaxThreadCount = 4;
constexpr unsigned kCoresPerThread = 4;

// Returns a callback for any thread, which runs `callback` on `loop` and releases it there.
template <typename Response>
auto bind_to_loop(EventLoop& loop, std::function<void(BrainTime, Response)> callback) {
  return [&loop, callback = std::move(callback)](BrainTime now, Response response) mutable {
    boost::asio::post(
        loop, [callback = std::exchange(callback, nullptr), now,
               response = std::move(response)]() mutable { callback(now, std::move(response)); });
  };
}

}  // namespace

class ApiThreads::Worker : public LedgerClient {
 public:
  Worker(EventLoop& ledger_loop, LedgerClient& ledger, ApiHandler& ledger_thread_api,
         const std::shared_ptr<const ClusterConfig>& config, const TokenSet& tokens)
      : ledger_loop_(ledger_loop),
        ledger_(ledger),
        ledger_thread_api_(ledger_thread_api),
        api_(config, tokens, *this) {}

  void start_thread(HttpServer& server) {
    server.add_worker(loop_, std::bind_front(&Worker::handle_request, this),
                      std::bind_front(&ApiHandler::authenticate_request, &api_));
    thread_ = start_required_thread([this] {
      pthread_setname_np(pthread_self(), "api");
      const auto guard = boost::asio::make_work_guard(loop_);
      loop_.run();
    });
  }

  void stop_thread() {
    loop_.stop();
    if (thread_.joinable()) {
      thread_.join();
    }
  }

  void update_config(const std::shared_ptr<const ClusterConfig>& config, const TokenSet& tokens) {
    boost::asio::post(loop_, [this, config, tokens] {
      api_.update_config(config);
      api_.update_tokens(tokens);
    });
  }

  void submit_request(BrainTime now, proto::LedgerRequest request, Duration timeout,
                      LedgerCallback callback) override {
    boost::asio::post(
        ledger_loop_,
        [this, now, request = std::move(request), timeout,
         callback = LedgerCallback(bind_to_loop(loop_, std::move(callback)))]() mutable {
          // A request that has expired while the ledger thread was stalled must not be sent.
          const BrainTime time = read_brain_clock();
          ledger_.submit_request(time, std::move(request), time - now < timeout ? timeout : 0s,
                                 std::move(callback));
        });
  }

 private:
  void handle_request(BrainTime now, const HttpRequest& request, HttpCallback callback) {
    if (request.target.starts_with("/v1/sites/")) {
      api_.handle_request(now, request, callback);
      return;
    }
    forwarded_requests_.emplace_back(request, std::move(callback));
    if (forwarded_requests_.size() == 1) {
      forward_next_request();
    }
  }

  // One at a time, so that requests that need no token cannot fill the ledger thread's queue.
  void forward_next_request() {
    auto& [request, callback] = forwarded_requests_.front();
    // ApiHandler copies its callback, and no copy may keep the connection on the ledger thread.
    const auto shared_callback =
        std::make_shared<HttpCallback>(bind_to_loop(loop_, std::move(callback)));
    boost::asio::post(ledger_loop_, [this, request = std::move(request), shared_callback] {
      ledger_thread_api_.handle_request(read_brain_clock(), request,
                                        [shared_callback](BrainTime time, HttpResponse response) {
                                          (*shared_callback)(time, std::move(response));
                                        });
      boost::asio::post(loop_, [this] {
        forwarded_requests_.pop_front();
        if (!forwarded_requests_.empty()) {
          forward_next_request();
        }
      });
    });
  }

  EventLoop loop_{/*concurrency_hint=*/1};
  EventLoop& ledger_loop_;
  LedgerClient& ledger_;
  ApiHandler& ledger_thread_api_;
  ApiHandler api_;
  std::deque<std::pair<HttpRequest, HttpCallback>> forwarded_requests_;
  std::thread thread_;
};

ApiThreads::ApiThreads() = default;
ApiThreads::~ApiThreads() = default;

void ApiThreads::start_threads(EventLoop& ledger_loop, LedgerClient& ledger,
                               ApiHandler& ledger_thread_api, HttpServer& server,
                               const std::shared_ptr<const ClusterConfig>& config,
                               const TokenSet& tokens) {
  const unsigned thread_count =
      std::clamp(std::thread::hardware_concurrency() / kCoresPerThread, 1U, kMaxThreadCount);
  while (workers_.size() < thread_count) {
    workers_
        .emplace_back(
            std::make_unique<Worker>(ledger_loop, ledger, ledger_thread_api, config, tokens))
        ->start_thread(server);
  }
}

void ApiThreads::update_config(const std::shared_ptr<const ClusterConfig>& config,
                               const TokenSet& tokens) {
  for (const auto& worker : workers_) {
    worker->update_config(config, tokens);
  }
}

void ApiThreads::stop_threads() {
  for (const auto& worker : workers_) {
    worker->stop_thread();
  }
}

}  // namespace fleetbrain
