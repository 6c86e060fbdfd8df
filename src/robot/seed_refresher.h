#pragma once

#include "robot/session/credentials.h"
#include "support/common/host_names.h"

namespace fleetbrain {

// Follows the host names in a robot's credentials. No call waits for the resolver.
class SeedRefresher {
 public:
  explicit SeedRefresher(const RobotCredentials& credentials)
      : names_(credentials.seed_names),
        initial_endpoints_(credentials.seed_endpoints),
        endpoints_(credentials.seed_endpoints) {}

  // Returns the seed endpoints if they have changed: the initial ones, and the last of each name.
  std::optional<std::vector<Endpoint>> poll_endpoints(RobotTime now, bool is_urgent);

 private:
  NameRefresher names_;
  std::vector<Endpoint> initial_endpoints_;
  std::map<std::string, std::vector<Endpoint>> named_endpoints_;
  std::vector<Endpoint> endpoints_;
};

}  // namespace fleetbrain
