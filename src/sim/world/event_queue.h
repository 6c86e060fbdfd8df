#pragma once

#include <algorithm>
#include <cstdint>
#include <mutex>
#include <tuple>
#include <utility>
#include <vector>

#include "fleetbrain/time.h"

namespace fleetbrain::sim {

// Orders events with equal times. `serial` increases within one `source`, so the order is total and
// does not depend on which thread posted first.
struct EventOrigin {
  std::uint32_t source = 0;
  std::uint64_t serial = 0;
};

// The pending events of one shard, in time order.
template <typename Event>
class EventQueue {
 public:
  // Only for the thread that runs the shard. Events with equal times keep their order.
  void push_event(Duration time, Event event) {
    insert_event(time, EventOrigin{kOwnSource, next_serial_++}, std::move(event));
  }

  // For any thread. The event is invisible until the next collect_posted_events.
  void post_event(Duration time, EventOrigin origin, Event event) {
    const std::lock_guard lock(mutex_);
    posted_.push_back({time, origin, std::move(event)});
  }

  void collect_posted_events() {
    const std::lock_guard lock(mutex_);
    for (PostedEvent& posted : posted_) {
      insert_event(posted.time, posted.origin, std::move(posted.event));
    }
    posted_.clear();
  }

  // Duration::max() if the queue is empty.
  [[nodiscard]] Duration get_next_time() const {
    return heap_.empty() ? Duration::max() : heap_.front().time;
  }

  // Calls visitor(event) for each event before `end_time`, in no defined order.
  template <typename Visitor>
  void visit_events_before(Duration end_time, const Visitor& visitor, std::size_t index = 0) const {
    if (index < heap_.size() && heap_[index].time < end_time) {
      visitor(slots_[heap_[index].slot]);
      visit_events_before(end_time, visitor, 2 * index + 1);
      visit_events_before(end_time, visitor, 2 * index + 2);
    }
  }

  // Requires a non-empty queue.
  Event pop_event() {
    std::pop_heap(heap_.begin(), heap_.end(), IsLater{});
    const std::uint32_t slot = heap_.back().slot;
    heap_.pop_back();
    free_slots_.push_back(slot);
    return std::move(slots_[slot]);
  }

 private:
  static constexpr std::uint32_t kOwnSource = UINT32_MAX;

  // The heap moves keys only; an event stays in its slot.
  struct Key {
    Duration time;
    std::uint64_t serial;
    std::uint32_t source;
    std::uint32_t slot;
  };
  struct IsLater {
    bool operator()(const Key& first, const Key& second) const {
      return std::tie(first.time, first.source, first.serial) >
             std::tie(second.time, second.source, second.serial);
    }
  };
  struct PostedEvent {
    Duration time;
    EventOrigin origin;
    Event event;
  };

  void insert_event(Duration time, EventOrigin origin, Event event) {
    auto slot = static_cast<std::uint32_t>(slots_.size());
    if (free_slots_.empty()) {
      slots_.push_back(std::move(event));
    } else {
      slot = free_slots_.back();
      free_slots_.pop_back();
      slots_[slot] = std::move(event);
    }
    heap_.push_back({time, origin.serial, origin.source, slot});
    std::push_heap(heap_.begin(), heap_.end(), IsLater{});
  }

  std::vector<Key> heap_;
  std::vector<Event> slots_;
  std::vector<std::uint32_t> free_slots_;
  std::uint64_t next_serial_ = 0;
  std::mutex mutex_;
  std::vector<PostedEvent> posted_;
};

}  // namespace fleetbrain::sim
