#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "fleetbrain/identifiers.h"
#include "fleetbrain/motion.h"
#include "fleetbrain/time.h"
#include "support/common/endpoint.h"

namespace fleetbrain {

inline constexpr std::uint32_t kMaxWorkerCount = 256;  // Of one brain.

// The endpoints are the ones that other machines connect to.
struct BrainConfig {
  BrainId id;
  std::uint32_t rack = 0;
  std::uint32_t worker_count = 1;
  Endpoint robot_endpoint;  // UDP.
  Endpoint peer_endpoint;   // TCP, between brains.
  Endpoint api_endpoint;    // HTTP.
  // "HOST:PORT" if the address has a host name, and otherwise empty. Its endpoint is Endpoint{}
  // until the name has resolved.
  std::string robot_name;
  std::string peer_name;
  std::string api_name;
  // All endpoints of each name. The brain listens on one of them.
  std::vector<Endpoint> robot_candidates;
  std::vector<Endpoint> peer_candidates;
  std::vector<Endpoint> api_candidates;
  std::string zone;  // Empty for the default zone. A rack's number is local to its zone.
  bool listens_on_all_addresses = false;  // Of robot_candidates, as the brain has announced.
  std::string pool;                       // Empty for the default pool.

  [[nodiscard]] bool lacks_robot_endpoint() const {
    return !robot_name.empty() && robot_endpoint == Endpoint{};
  }
};

struct SiteConfig {
  SiteId id;
  std::string name;
  std::uint64_t group_id = 0;  // Random; every consensus message carries it.
  // The members at bootstrap, and the brains that others ask for the leader.
  std::vector<BrainId> replicas;
  // Sizes the site's fraction of the pool. It is an estimate, not a limit.
  std::uint32_t expected_robot_count = 0;
  // Holds the majority of the replicas, and at least one of each robot's two brains.
  std::string home_zone;
  // The other zones that the site may use. If absent, every zone that is no site's home_zone.
  std::optional<std::vector<std::string>> overflow_zones;
};

struct ScalingConfig {
  // From the request for a further brain to the end of its warm-up.
  Duration start_delay = 30s;
};

struct ControlConfig {
  double rate_hz = 10;
  double min_rate_hz = 5;
  Duration horizon = 800ms;
  std::optional<double> idle_rate_hz;
  // If absent, it is derived from the horizon and the measured delay.
  std::optional<double> min_idle_rate_hz;
  int dscp = 0;  // Of the packets that brains send to robots.

  [[nodiscard]] double get_idle_rate_hz() const { return idle_rate_hz.value_or(rate_hz); }
};

// The effects of a defective simulated model on each input with a task, in the order of
// InputEffect.
inline const std::vector<std::string_view> kEffectNames = {"refuse", "nan",   "raise",
                                                           "slow",   "crash", "hang"};

// Batch time = get_mean_batch_time(size) * lognormal(jitter_sigma, mean 1), plus stalls.
struct SimulatedPolicyConfig {
  Duration batch_base = 8ms;
  Duration per_robot = 2ms;
  double jitter_sigma = 0.1;
  double stall_probability = 0.001;
  Duration stall = 50ms;
  // Unless empty, it replaces batch_base and per_robot: a batch is padded to the next listed size.
  std::map<std::uint32_t, Duration> batch_times;
  // Of the slow stage, if CacheConfig has one.
  Duration refresh_base{};
  Duration refresh_per_robot{};
  Duration warm_up_time{};
  std::optional<std::uint8_t> effect{};  // Index into kEffectNames.

  // `refresh_count` can be a mean. Below 1, it is the probability of one refresh.
  [[nodiscard]] Duration get_mean_refresh_time(double refresh_count) const {
    return scale_duration(refresh_base, std::min(refresh_count, 1.0)) +
           scale_duration(refresh_per_robot, refresh_count);
  }
  // A batch above the largest listed size takes that size's time for each part.
  [[nodiscard]] Duration get_mean_batch_time(std::uint32_t size) const {
    if (batch_times.empty()) {
      return batch_base + per_robot * size;
    }
    const auto& [max_size, max_time] = *batch_times.rbegin();
    return size <= max_size ? batch_times.lower_bound(size)->second
                            : max_time * ((size + max_size - 1) / max_size);
  }
};

// Whether the model runs for an arm that is at rest without a task.
enum class IdleMode : std::uint8_t { kRun, kHold };
// In the order of the enumerators.
inline const std::vector<std::string_view> kIdleModeNames = {"run", "hold"};

// A cache for each robot on one worker; see docs/guides/worker_caches.md.
struct CacheConfig {
  double robot_mib = 0;
  double worker_mib = 0;
  double refresh_rate_hz = 0;  // Of the slow stage; 0 for none.
  std::optional<Duration> max_age;

  [[nodiscard]] std::size_t get_slot_count() const {
    return static_cast<std::size_t>(worker_mib / robot_mib);
  }
  [[nodiscard]] Duration get_max_age() const {
    return max_age.value_or(from_seconds(2 / refresh_rate_hz));
  }
  bool operator==(const CacheConfig&) const = default;
};

// A cache that no request has used for this long is void. A served robot asks once per horizon.
inline Duration get_cache_idle_timeout(const ControlConfig& control) { return 2 * control.horizon; }

struct PolicyConfig {
  std::uint32_t max_batch = 8;
  // The joints that the policy drives. A robot with other joints gets no chunk.
  std::vector<JointSpecification> joints;
  SimulatedPolicyConfig simulated;
  IdleMode idle_mode = IdleMode::kRun;
  std::string model_version;  // Empty if the model has no name.
  std::optional<CacheConfig> cache{};
  // Those that a rollout may name. Unless it is empty, it includes model_version.
  std::map<std::string, SimulatedPolicyConfig> versions;
};

// What the brains and robots of one pool have in common.
struct PoolConfig {
  ControlConfig control;
  PolicyConfig policy;
};

// Users know the default pool by this name. Inside the product its name is empty.
inline constexpr std::string_view kDefaultPoolName = "default";

inline std::string format_pool_name(std::string_view pool) {
  return std::string(pool.empty() ? kDefaultPoolName : pool);
}

struct TaskConfig {
  std::uint32_t max_attempts = 3;
  std::uint32_t max_returns = 5;
  std::uint32_t max_queued_tasks = 200'000;  // Per site.
  Duration permit_duration = 5s;
  std::optional<Duration> max_permit_duration;
  // A task may be purged this long after it has closed, which saves disk space. Absent by default,
  // because a purged task can be read only from its archive
  // (journal/decisions/ledger/retention.md).
  std::optional<std::chrono::days> retention;

  // A site commits this value once, and limits its permits to it from then on.
  [[nodiscard]] Duration get_max_permit_duration() const {
    return max_permit_duration.value_or(std::max<Duration>(60s, permit_duration));
  }
};

// The part of the configuration file that the protocol cores read. Shared and immutable: a reload
// replaces the whole object.
struct ClusterConfig {
  // The listed brains, sorted by id. A BrainDirectory also has those that have joined.
  std::vector<BrainConfig> brains;
  std::vector<SiteConfig> sites;
  // Of the selected pool, pool_name. A brain selects its own.
  ControlConfig control;
  PolicyConfig policy;
  TaskConfig tasks;
  ScalingConfig scaling;
  // Set only in the configuration of a brain that has joined: that brain itself.
  std::optional<BrainConfig> joined_brain;
  std::string pool_name;
  std::map<std::string, PoolConfig, std::less<>> other_pools;

  [[nodiscard]] bool has_named_pools() const { return !other_pools.empty(); }
  [[nodiscard]] bool has_pool(std::string_view name) const {
    return name == pool_name || other_pools.contains(name);
  }
  // The default pool first.
  [[nodiscard]] std::vector<std::string> list_pool_names() const {
    std::vector<std::string> names = {pool_name};
    for (const auto& entry : other_pools) {
      names.push_back(entry.first);
    }
    std::ranges::sort(names);
    return names;
  }
  // These two require has_pool(name).
  [[nodiscard]] PoolConfig get_pool(const std::string& name) const {
    return name == pool_name ? PoolConfig{control, policy} : other_pools.at(name);
  }
  void select_pool(const std::string& name) {
    other_pools[pool_name] = {control, policy};
    auto selected = other_pools.extract(name);
    control = selected.mapped().control;
    policy = std::move(selected.mapped().policy);
    pool_name = std::move(selected.key());
  }

  [[nodiscard]] bool is_zone_allowed(const SiteConfig& site, std::string_view zone) const {
    if (zone == site.home_zone) {
      return true;
    }
    return site.overflow_zones ? std::ranges::count(*site.overflow_zones, zone) > 0
                               : std::ranges::count(sites, zone, &SiteConfig::home_zone) == 0;
  }

  // Each returns nullptr if there is no match.
  [[nodiscard]] const BrainConfig* find_brain(BrainId id) const {
    if (joined_brain && joined_brain->id == id) {
      return &*joined_brain;
    }
    const auto brain = std::ranges::lower_bound(brains, id, {}, &BrainConfig::id);
    return brain != brains.end() && brain->id == id ? &*brain : nullptr;
  }
  [[nodiscard]] const SiteConfig* find_site(SiteId id) const {
    const auto site = std::ranges::find(sites, id, &SiteConfig::id);
    return site != sites.end() ? &*site : nullptr;
  }
  [[nodiscard]] const SiteConfig* find_site(std::string_view name) const {
    const auto site = std::ranges::find(sites, name, &SiteConfig::name);
    return site != sites.end() ? &*site : nullptr;
  }
};

}  // namespace fleetbrain
