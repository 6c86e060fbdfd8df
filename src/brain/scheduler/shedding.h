#pragma once

#include <map>
#include <tuple>
#include <vector>

#include "brain/scheduler/rate_plan.h"

namespace fleetbrain {

// Chooses which robots are served when not all of them fit at the minimum rates. A higher ShedRank
// is served first, sites get equal fractions, and the shed subset changes slowly. At least one
// robot is served, whatever the limits are.
class SheddingPlan {
 public:
  // `robots` are the served and shed ones; they must outlive the plan.
  SheddingPlan(BrainTime now, const std::vector<RobotService*>& robots,
               const RequestRates& min_rates);

  // Each `limit_hz` bounds the demand of the served robots at `min_rates`.
  void shed_robots(double limit_hz);
  void readmit_robots(double limit_hz);
  // Exchanges one served robot for a shed one that precedes it, and returns whether there was such
  // a pair. Up to `max_fair_rank`, an equal one precedes it if its site has too small a fraction.
  bool exchange_robots(ShedRank max_fair_rank);

 private:
  // A heap of robots, with the next candidate for a change of state at the top.
  class Candidates {
   public:
    // Call build_heap after the last of these.
    void append_robot(RobotService* robot);
    void build_heap();
    void push_robot(RobotService* robot);
    RobotService* pop_robot();
    [[nodiscard]] const RobotService& get_next() const { return *entries_.front().robot; }
    [[nodiscard]] std::ptrdiff_t get_size() const { return std::ssize(entries_); }

   private:
    struct Entry {
      std::tuple<int, BrainTime, int> key;  // The lowest is next.
      RobotService* robot;
    };
    std::vector<Entry> entries_;
    int append_count_ = 0;
  };
  struct Site {
    Candidates served;
    Candidates shed;
    [[nodiscard]] double get_served_fraction(int change) const;
  };

  // Each returns nullptr if no site has a candidate.
  Site* find_site_to_shed();
  Site* find_site_to_readmit();
  // Gives `state` to the site's next candidate for it.
  void change_state(Site& site, ServiceState state);

  BrainTime now_;
  RequestRates min_rates_;
  std::map<SiteId, Site> sites_;
  std::ptrdiff_t served_count_ = 0;
  double served_demand_hz_ = 0;
};

}  // namespace fleetbrain
