#include "ledger/replica/admission_queue.h"

#include <fmt/format.h>

#include <array>

#include "ledger/state/responses.h"

namespace fleetbrain {
namespace {

// Indexed by RequestClass.
constexpr std::array kClassNames = {"requests", "large reads", "bulk submissions", "long polls"};

}  // namespace

// A replica that stops destroys its callbacks without calling them, so the destructor releases too.
class AdmissionQueue::Reservation {
 public:
  Reservation(std::shared_ptr<Window> window, std::size_t cost)
      : window_(std::move(window)), cost_(cost) {
    window_->reserved_cost += cost_;
  }
  Reservation(const Reservation&) = delete;
  Reservation& operator=(const Reservation&) = delete;
  ~Reservation() { release_cost(BrainTime::min()); }

  void release_cost(BrainTime pause_end_time) {
    window_->reserved_cost -= std::exchange(cost_, 0);
    window_->pause_end_time = std::max(window_->pause_end_time, pause_end_time);
  }

 private:
  std::shared_ptr<Window> window_;
  std::size_t cost_;
};

bool AdmissionQueue::try_admit(BrainTime now, const proto::LedgerRequest& request,
                               LedgerCallback& callback) {
  const std::optional<RequestCost> cost = estimate_request_cost(request);
  if (!cost) {
    return true;
  }
  const WindowKey key{request.site_id(), cost->request_class};
  if (queues_.contains(key) || !has_capacity(key, *cost)) {
    return false;
  }
  callback = reserve_cost(now, key, cost->cost, std::move(callback));
  return true;
}

void AdmissionQueue::enqueue_request(proto::LedgerRequest request, LedgerCallback callback,
                                     BrainTime deadline, Handler handler) {
  const RequestCost cost = estimate_request_cost(request).value_or(RequestCost{});
  Queue& queue = queues_[{request.site_id(), cost.request_class}];
  queue.emplace(deadline,
                QueuedRequest{std::move(request), cost, std::move(callback), std::move(handler)});
}

void AdmissionQueue::handle_timeout(BrainTime now) {
  for (auto& [key, queue] : queues_) {
    process_queue(now, key, queue);
  }
  std::erase_if(queues_, [](const auto& entry) { return entry.second.empty(); });
}

BrainTime AdmissionQueue::get_next_deadline() const {
  BrainTime next_deadline = BrainTime::max();
  for (const auto& [key, queue] : queues_) {
    if (!queue.empty()) {
      const auto& [deadline, first] = *queue.begin();
      next_deadline = std::min({next_deadline, get_admission_time(key, first.cost), deadline});
    }
  }
  return next_deadline;
}

bool AdmissionQueue::has_capacity(const WindowKey& key, const RequestCost& cost) const {
  const auto entry = windows_.find(key);
  const std::size_t reserved_cost = entry == windows_.end() ? 0 : entry->second->reserved_cost;
  // A request that is larger than the window runs alone.
  return reserved_cost == 0 || reserved_cost + cost.cost <= cost.window_size;
}

BrainTime AdmissionQueue::get_admission_time(const WindowKey& key, const RequestCost& cost) const {
  return has_capacity(key, cost) ? windows_.at(key)->pause_end_time : BrainTime::max();
}

LedgerCallback AdmissionQueue::reserve_cost(BrainTime now, const WindowKey& key, std::size_t cost,
                                            LedgerCallback callback) {
  std::shared_ptr<Window>& window = windows_[key];
  if (!window) {
    window = std::make_shared<Window>();
  }
  const Duration max_pause = key.second == RequestClass::kLargeWrite ? max_write_pause_ : 0s;
  return [reservation = std::make_shared<Reservation>(window, cost), start_time = now, max_pause,
          callback = std::move(callback)](BrainTime end_time, proto::LedgerResponse response) {
    reservation->release_cost(end_time + std::min(end_time - start_time, max_pause));
    callback(end_time, std::move(response));
  };
}

void AdmissionQueue::process_queue(BrainTime now, const WindowKey& key, Queue& queue) {
  // Freeing a refused request takes time too, so one call handles at most one window of requests.
  std::size_t handled_cost = 0;
  while (!queue.empty() && handled_cost < queue.begin()->second.cost.window_size) {
    const bool is_admitted = now >= get_admission_time(key, queue.begin()->second.cost);
    if (!is_admitted && now < queue.begin()->first) {
      return;
    }
    QueuedRequest first = std::move(queue.extract(queue.begin()).mapped());
    handled_cost += first.cost.cost;
    if (is_admitted) {
      first.handler(now, std::move(first.request),
                    reserve_cost(now, key, first.cost.cost, std::move(first.callback)));
    } else {
      first.callback(now, make_error_response(
                              proto::LedgerResponse::STATUS_OVERLOADED,
                              fmt::format("the site has too many {} in progress, and {} more wait",
                                          kClassNames.at(static_cast<std::size_t>(key.second)),
                                          queue.size())));
    }
  }
}

}  // namespace fleetbrain
