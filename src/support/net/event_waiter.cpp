#include "support/net/event_waiter.h"

#include <sys/epoll.h>
#include <sys/eventfd.h>

#include <algorithm>
#include <array>
#include <span>

#include "support/common/check.h"

namespace fleetbrain {

EventWaiter::EventWaiter()
    : epoll_descriptor_(epoll_create1(EPOLL_CLOEXEC)),
      wakeup_descriptor_(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)) {
  // These are edge-triggered, so they need no read call.
  for (const int descriptor : {timer_.get_descriptor(), wakeup_descriptor_.get()}) {
    epoll_event event{.events = EPOLLIN | EPOLLET};
    CHECK(epoll_ctl(epoll_descriptor_.get(), EPOLL_CTL_ADD, descriptor, &event) == 0);
  }
}

bool EventWaiter::wait_for_event() {
  std::array<epoll_event, 4> events{};
  const int count = epoll_wait(epoll_descriptor_.get(), events.data(), events.size(), -1);
  return std::ranges::any_of(std::span(events).first(std::max(count, 0)),
                             [](const epoll_event& event) { return event.data.u32 != 0; });
}

void EventWaiter::wake_thread() { eventfd_write(wakeup_descriptor_.get(), 1); }

void EventWaiter::set_polling(int descriptor, bool is_polling) {
  epoll_event event{.events = EPOLLIN, .data = {.u32 = 1}};
  CHECK(epoll_ctl(epoll_descriptor_.get(), is_polling ? EPOLL_CTL_ADD : EPOLL_CTL_DEL, descriptor,
                  &event) == 0);
}

void EventWaiter::set_deadline(BrainTime now, BrainTime deadline) {
  // An expired edge-triggered timer does not fire again until it is set.
  if (deadline != timer_.get_deadline() || deadline <= now) {
    timer_.set_deadline(now, deadline);
  }
}

}  // namespace fleetbrain
