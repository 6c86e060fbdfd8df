#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "fleetbrain/result.h"
#include "protocol/keys.h"
#include "support/common/endpoint.h"

namespace fleetbrain {

// What a robot needs to join a cluster.
struct RobotCredentials {
  RobotIdentity identity;
  SecretKey key{};
  // The robot ports of some brains, for reaching the ledger without a grant. Not empty.
  std::vector<Endpoint> seed_endpoints;
  std::vector<std::string> seed_names;  // Further seeds, as "HOST:PORT" with a host name.
  std::string pool;                     // Empty for the default pool.
};

// The credentials file is a subset of TOML, with one `key = value` on each line:
//   version = 1
//   site_id = 0
//   robot_id = 17
//   key_generation = 0
//   key = "<64 hexadecimal digits>"
//   brains = ["10.0.0.1:7400", "brain-2.example:7400"]
//   pool = "suction"
// The default pool has no `pool` key. An SDK without pools refuses a file that has one.
std::string format_robot_credentials(const RobotCredentials& credentials);
// Blocks on the resolver if `brains` holds only host names. An Error names the line and the key.
Result<RobotCredentials> parse_robot_credentials(std::string_view text);

}  // namespace fleetbrain
