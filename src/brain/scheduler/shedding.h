#pragma once

#include <map>
#include <vector>

#include "brain/robot_entry.h"

namespace fleetbrain {

// Chooses which robots are served when not all of them fit at the minimum rate. Robots with a task
// come first, sites get equal fractions, and the shed subset changes slowly.
class SheddingPlan {
 public:
  // `robots` are the served and shed ones; they must outlive the plan.
  SheddingPlan(BrainTime now, const std::vector<RobotService*>& robots);

  // Sheds or readmits robots until `served_count` are served, if there are that many.
  void set_served_count(std::size_t served_count);
  // Exchanges one served robot for a shed one that has the better claim. Returns false if there is
  // no such pair.
  bool exchange_robots();

 private:
  // Each list has its next candidate for a change of state at the back.
  struct Site {
    std::vector<RobotService*> served;
    std::vector<RobotService*> shed;
    [[nodiscard]] double get_served_fraction(int change) const;
  };

  // Each returns nullptr if no site has a candidate.
  Site* find_site_to_shed();
  Site* find_site_to_readmit();
  void move_robot(std::vector<RobotService*>& source, std::vector<RobotService*>& target,
                  ServiceState state);

  BrainTime now_;
  std::map<SiteId, Site> sites_;
  std::size_t served_count_ = 0;
};

}  // namespace fleetbrain
