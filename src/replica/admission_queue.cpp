#include "replica/admission_queue.h"

#include <fmt/format.h>

#include <array>

#include "ledger/responses.h"

namespace fleetbrain {
namespace {

// Indexed by RequestClass.
constexpr std::array kClassNames = {"requests", "large reads", "bulk submissions", "long polls"};

// A replica that stops destroys its callbacks without calling them, so the destructor releases too.
class CostReservation {
 public:
  CostReservation(std::shared_ptr<std::size_t> total_cost, std::size_t cost)
      : total_cost_(std::move(total_cost)), cost_(cost) {
    *total_cost_ += cost_;
  }
  CostReservation(const CostReservation&) = delete;
  CostReservation& operator=(const CostReservation&) = delete;
  ~CostReservation() { release_cost(); }

  void release_cost() { *total_cost_ -= std::exchange(cost_, 0); }

 private:
  std::shared_ptr<std::size_t> total_cost_;
  std::size_t cost_;
};

}  // namespace

bool AdmissionQueue::try_admit(const proto::LedgerRequest& request, LedgerCallback& callback) {
  const std::optional<RequestCost> cost = estimate_request_cost(request);
  if (!cost) {
    return true;
  }
  const WindowKey key{request.site_id(), cost->request_class};
  if (queues_.contains(key) || !has_capacity(key, *cost)) {
    return false;
  }
  callback = reserve_cost(key, cost->cost, std::move(callback));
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
      next_deadline =
          std::min(next_deadline, has_capacity(key, first.cost) ? BrainTime::min() : deadline);
    }
  }
  return next_deadline;
}

bool AdmissionQueue::has_capacity(const WindowKey& key, const RequestCost& cost) const {
  const auto entry = reserved_costs_.find(key);
  // A request that is larger than the window runs alone.
  return entry == reserved_costs_.end() || *entry->second == 0 ||
         *entry->second + cost.cost <= cost.window_size;
}

LedgerCallback AdmissionQueue::reserve_cost(const WindowKey& key, std::size_t cost,
                                            LedgerCallback callback) {
  std::shared_ptr<std::size_t>& total_cost = reserved_costs_[key];
  if (!total_cost) {
    total_cost = std::make_shared<std::size_t>();
  }
  return [reservation = std::make_shared<CostReservation>(total_cost, cost),
          callback = std::move(callback)](BrainTime now, proto::LedgerResponse response) {
    reservation->release_cost();
    callback(now, std::move(response));
  };
}

void AdmissionQueue::process_queue(BrainTime now, const WindowKey& key, Queue& queue) {
  while (!queue.empty()) {
    const bool is_admitted = has_capacity(key, queue.begin()->second.cost);
    if (!is_admitted && now < queue.begin()->first) {
      return;
    }
    QueuedRequest first = std::move(queue.extract(queue.begin()).mapped());
    if (is_admitted) {
      first.handler(now, std::move(first.request),
                    reserve_cost(key, first.cost.cost, std::move(first.callback)));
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
