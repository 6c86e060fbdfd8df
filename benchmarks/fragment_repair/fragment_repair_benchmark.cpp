// Compares ways of repairing fragment loss on an emulated link, in virtual time, and prints a
// Markdown table. Every delivered message is compared with the one that was sent.

#include <fmt/format.h>

#include <algorithm>
#include <ctime>

#include "fixtures/channel_pair.h"
#include "support/common/check.h"
#include "support/common/random.h"

namespace fleetbrain {
namespace {

constexpr Duration kPeriod = 100ms;  // Also each message's deadline.
constexpr Duration kMeanJitter = 2ms;
constexpr Duration kAirtimePerByte = 27ns;  // 300 Mbit/s.

struct Workload {
  const char* name;
  std::size_t message_bytes;
  int message_count;
  double loss;
  Duration base_delay = 5ms;
  double mean_loss_run_length = 1;
};

struct Method {
  const char* name;
  ChannelOptions options;
};

// Loses packets in runs of geometric length, and queues them for the air.
class LossyLink {
 public:
  explicit LossyLink(const Workload& workload) : workload_(workload) {}

  std::optional<Duration> transmit_packet(Duration now, std::size_t byte_count) {
    total_bytes += byte_count;
    busy_until_ =
        std::max(busy_until_, now) + kAirtimePerByte * static_cast<std::int64_t>(byte_count);
    const double run_length = workload_.mean_loss_run_length;
    is_losing_ = (is_losing_ && random_.draw_bernoulli(1 - 1 / run_length)) ||
                 random_.draw_bernoulli(workload_.loss / run_length);
    if (is_losing_) {
      return std::nullopt;
    }
    return busy_until_ - now + workload_.base_delay +
           scale_duration(kMeanJitter, random_.draw_exponential(1));
  }

  std::size_t total_bytes = 0;

 private:
  Workload workload_;
  Random random_{1};
  Duration busy_until_{};
  bool is_losing_ = false;
};

void print_row(const Workload& workload, const Method& method) {
  LossyLink link(workload);
  ChannelPair pair(method.options, [&](bool /*is_uplink*/, std::size_t byte_count) {
    return link.transmit_packet(pair.now, byte_count);
  });
  Random random(2);
  std::string data(workload.message_bytes, '\0');
  std::ranges::generate(data, [&] { return static_cast<char>(random()); });
  std::vector<double> latencies_ms;
  const std::clock_t start_cpu_time = std::clock();
  for (int index = 0; index < workload.message_count; ++index) {
    const Duration start = pair.now;
    const std::string label = fmt::format("{:08}", index);
    CHECK(pair.send_data(data.replace(0, label.size(), label), kPeriod));
    pair.run_until(start + kPeriod);
    for (const ChannelPair::Delivery& delivery : std::exchange(pair.deliveries, {})) {
      CHECK(delivery.data.substr(label.size()) == data.substr(label.size()));
      if (delivery.data.starts_with(label)) {
        latencies_ms.push_back(to_milliseconds(delivery.time - start));
      }
    }
  }
  const double cpu_us = 1e6 * static_cast<double>(std::clock() - start_cpu_time) / CLOCKS_PER_SEC;
  std::ranges::sort(latencies_ms);
  const std::size_t count = latencies_ms.size();
  const auto format_quantile = [&](std::size_t percent) {
    return count == 0 ? "-" : fmt::format("{:.1f}", latencies_ms[count * percent / 100]);
  };
  const double sent_count = workload.message_count;
  fmt::print("| {} | {} | {:.2f} | {} | {} | {:.3f} | {:.0f} |\n", workload.name, method.name,
             100 * (1 - static_cast<double>(count) / sent_count), format_quantile(50),
             format_quantile(99),
             static_cast<double>(link.total_bytes) / static_cast<double>(data.size()) / sent_count,
             cpu_us / sent_count);
}

}  // namespace
}  // namespace fleetbrain

int main() {
  using namespace fleetbrain;
  const Workload workloads[] = {{"64 KiB, 0.5% loss", 64 << 10, 4000, 0.005},
                                {"64 KiB, 3% loss", 64 << 10, 2000, 0.03},
                                {"64 KiB, 0.5% loss in runs of 4", 64 << 10, 2000, 0.005, 5ms, 4},
                                {"64 KiB, 0.5% loss, 30 ms delay", 64 << 10, 2000, 0.005, 30ms},
                                {"1 MiB, 0.5% loss", 1 << 20, 200, 0.005},
                                {"5.5 KiB, 0.5% loss", 5600, 10'000, 0.005}};
  const Method methods[] = {{"none", {0, false}},
                            {"resend", {0, true}},
                            {"parity 1:16", {16, false}},
                            {"parity 1:4", {4, false}},
                            {"parity 1:16 and resend", {16, true}}};
  fmt::print(
      "| Message and link | Repair | Missed in 100 ms, % | p50, ms | p99, ms | Bytes per byte "
      "| CPU, us |\n|---|---|---|---|---|---|---|\n");
  for (const Workload& workload : workloads) {
    for (const Method& method : methods) {
      print_row(workload, method);
    }
  }
}
