#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <memory>

// The headers of ns-3 3.37 do not compile as C++20, so this one is C++17 and includes neither them
// nor the project's.
namespace fleetbrain::sim {

// An 802.11ax access point at 80 MHz with associated stations, none of them hidden. ns-3 has one
// global simulator, so only one network may exist at a time.
class Ns3Network {
 public:
  struct Options {
    std::uint32_t station_count;
    std::uint32_t spatial_streams;
    std::uint32_t max_attempt_count;
    std::chrono::nanoseconds packet_lifetime;
    bool has_video_downlink;
    std::uint64_t seed;
    std::chrono::nanoseconds start_time;  // The caller's time at the end of the constructor.
  };

  explicit Ns3Network(const Options& options);
  ~Ns3Network();

  void run_until(std::chrono::nanoseconds time);
  void set_station_mcs(std::uint32_t station_index, std::uint32_t mcs);
  void set_rts_threshold(std::uint32_t byte_count);
  // `handler` receives the time of the delivery.
  void send_packet(std::uint32_t station_index, bool is_uplink, std::uint32_t byte_count,
                   std::function<void(std::chrono::nanoseconds)> handler);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace fleetbrain::sim
