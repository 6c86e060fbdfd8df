#include "server/shard_service.h"

#include <pthread.h>

#include <algorithm>

#include "server/gcrypt_decryptor.h"
#include "server/required_thread.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

// One nominal request period, so that a window sees every phase.
constexpr Duration kUtilizationWindow = 100ms;
// A backlog that lasts this long is not the result of one preemption.
constexpr Duration kMaxBacklogTime = 8ms;
// The thread count rises at once, and falls only after this long without a need for it.
constexpr Duration kReductionDelay = 1s;
// Of one thread's time. The gap is hysteresis.
constexpr double kMaxThreadUtilization = 0.55;
constexpr double kMaxMergedUtilization = 0.45;
// Sending this many messages takes about as long as waking another thread and its CPU.
constexpr std::size_t kMaxInlineMessageCount = 16;

}  // namespace

ShardService::ShardService(std::unique_ptr<DatagramSocket> socket,
                           const ClusterSecrets& cluster_secrets, std::size_t core_count)
    : shards_(std::min(core_count, ShardTable::kMaxShardCount), cluster_secrets) {
  set_aes_decryptor_factory(&create_gcrypt_decryptor);
  add_driver(std::move(socket));
  if (const Result<> result = open_siblings(); result) {
    drivers_.front().mark_urgent();
  } else {
    log_event(LogLevel::kWarning, "packet_steering_failed", {{"error", result.error().message}});
    while (drivers_.size() > 1) {
      drivers_.pop_back();
    }
  }
  window_start_busy_times_.resize(drivers_.size());
  get_owner(0).set_own_shards((1U << shards_.get_shard_count()) - 1);
}

Result<> ShardService::open_siblings() {
  DatagramSocket& socket = drivers_.front().get_socket();
  while (drivers_.size() <= shards_.get_shard_count()) {
    auto sibling = socket.open_sibling();
    RETURN_IF_ERROR(sibling);
    add_driver(*std::move(sibling));
  }
  return steer_packets(socket, shards_.get_shard_count(), /*sibling_count=*/1);
}

void ShardService::add_driver(std::unique_ptr<DatagramSocket> socket) {
  drivers_.emplace_back(std::move(socket), shards_,
                        [this](std::size_t shard_index) { get_owner(shard_index).wake_thread(); });
}

SocketDriver& ShardService::get_owner(std::size_t shard_index) {
  return drivers_[drivers_.size() > 1 ? 1 + shard_index % thread_count_ : 0];
}

void ShardService::start_threads(InboxHandler handle_inbox) {
  handle_inbox_ = std::move(handle_inbox);
  for (SocketDriver& driver : drivers_) {
    threads_.push_back(start_required_thread([this, &driver] { run_thread(driver); }));
  }
}

void ShardService::stop_threads() {
  is_stopping_ = true;
  std::ranges::for_each(drivers_, &SocketDriver::wake_thread);
  for (std::thread& thread : std::exchange(threads_, {})) {
    thread.join();
  }
}

Result<> ShardService::set_dscp(int dscp) {
  for (SocketDriver& driver : drivers_) {
    RETURN_IF_ERROR(set_socket_dscp(driver.get_socket().get_descriptor(), dscp));
  }
  return {};
}

void ShardService::queue_message(const OutgoingMessage& message) {
  get_owner(shards_.find_shard_index(message.robot_key)).queue_message(message);
}

void ShardService::flush_messages() {
  for (SocketDriver& driver : drivers_) {
    driver.flush_messages(shards_.get_shard_count() > 1 ? kMaxInlineMessageCount : SIZE_MAX);
  }
}

bool ShardService::allow_deferral(bool is_allowed) {
  return drivers_.size() > 1 && drivers_[1].allow_deferral(is_allowed);
}

void ShardService::read_deferred_packets(Inbox& inbox) {
  get_owner(0).read_deferred_packets(inbox);
}

void ShardService::add_discard_counts(PacketCounts& counts) const {
  for (const SocketDriver& driver : drivers_) {
    driver.add_discard_counts(counts);
  }
}

void ShardService::run_thread(SocketDriver& driver) {
  pthread_setname_np(pthread_self(), "shard");
  cpu_meter_.add_current_thread();
  Inbox inbox;
  BrainTime backlog_start_time = BrainTime::max();
  while (!is_stopping_) {
    driver.wait_for_work();
    const bool has_backlog = driver.serve_socket(inbox);
    if (!inbox.is_empty()) {
      driver.record_busy_time(handle_inbox_(inbox));
      inbox.clear();
    }
    const BrainTime now = read_brain_clock();
    backlog_start_time = has_backlog ? std::min(backlog_start_time, now) : BrainTime::max();
    const bool has_long_backlog = now - kMaxBacklogTime > backlog_start_time &&
                                  &driver != &drivers_.front() &&
                                  thread_count_ < shards_.get_shard_count();
    if (has_long_backlog || now >= window_start_time_.load() + kUtilizationWindow) {
      adapt_thread_count(now, has_long_backlog);
    }
  }
}

void ShardService::adapt_thread_count(BrainTime now, bool has_long_backlog) {
  const std::lock_guard lock(adaptation_mutex_);
  const std::size_t max_count = std::max<std::size_t>(drivers_.size() - 1, 1);
  const std::size_t thread_count = thread_count_;
  bool needs_threads = has_long_backlog && now > change_time_ + kMaxBacklogTime;
  if (const Duration window = now - window_start_time_.load(); window >= kUtilizationWindow) {
    window_start_time_ = now;
    double utilization = 0;
    for (std::size_t index = drivers_.size() > 1 ? 1 : 0; index < drivers_.size(); ++index) {
      const Duration busy_time = drivers_[index].get_busy_time();
      const Duration start_time = std::exchange(window_start_busy_times_[index], busy_time);
      utilization = std::max(utilization, to_seconds(busy_time - start_time) / to_seconds(window));
    }
    utilization_ = utilization * static_cast<double>(thread_count) / static_cast<double>(max_count);
    needs_threads |= utilization > kMaxThreadUtilization;
    if (2 * utilization > kMaxMergedUtilization) {
      next_reduction_time_ = now + kReductionDelay;
    }
  }
  if (needs_threads && thread_count < max_count) {
    set_thread_count(now, std::min(2 * thread_count, max_count));
  } else if (thread_count > 1 && now > next_reduction_time_) {
    set_thread_count(now, (thread_count + 1) / 2);
  }
}

// A socket that loses its shards still reads the packets that it has already received.
void ShardService::set_thread_count(BrainTime now, std::size_t thread_count) {
  change_time_ = now;
  next_reduction_time_ = now + kReductionDelay;
  if (!steer_packets(drivers_.front().get_socket(), shards_.get_shard_count(), thread_count)) {
    return;
  }
  thread_count_ = thread_count;
  for (SocketDriver& driver : drivers_) {
    ShardSet own_shards;
    for (std::size_t index = 0; index < shards_.get_shard_count(); ++index) {
      own_shards[index] = &get_owner(index) == &driver;
    }
    driver.set_own_shards(own_shards);
    driver.wake_thread();
  }
}

}  // namespace fleetbrain
