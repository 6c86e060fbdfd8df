#include "server/priority_mutex.h"

#include <gtest/gtest.h>

#include <thread>
#include <vector>

namespace fleetbrain {
namespace {

TEST(PriorityMutexTest, ExcludesBothPrioritiesAndLosesNoWaiter) {
  constexpr int kThreadCount = 6;
  constexpr int kIncrementCount = 20'000;
  for (const Duration spin_time : {Duration{0us}, Duration{5us}}) {
    PriorityMutex mutex(spin_time);
    int count = 0;
    std::vector<std::jthread> threads;
    threads.reserve(kThreadCount);
    for (int index = 0; index < kThreadCount; ++index) {
      threads.emplace_back([&, has_priority = index % 2 == 0] {
        for (int step = 0; step < kIncrementCount; ++step) {
          const auto lock = has_priority ? mutex.lock_with_priority() : std::unique_lock(mutex);
          ++count;
        }
      });
    }
    threads.clear();
    EXPECT_EQ(count, kThreadCount * kIncrementCount);
  }
}

TEST(PriorityMutexTest, APriorityWaiterOvertakesAnEarlierOne) {
  PriorityMutex mutex(0ns);
  std::string order;
  mutex.lock();
  std::jthread reader([&] {
    const std::lock_guard lock(mutex);
    order += "reader ";
  });
  std::this_thread::sleep_for(10ms);
  std::jthread worker([&] {
    const auto lock = mutex.lock_with_priority();
    order += "worker ";
  });
  while (!mutex.has_priority_waiter()) {
    std::this_thread::sleep_for(1ms);
  }
  mutex.unlock();
  reader.join();
  worker.join();
  EXPECT_EQ(order, "worker reader ");
}

}  // namespace
}  // namespace fleetbrain
