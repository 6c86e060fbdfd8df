#pragma once

#include "cli/api_client.h"

namespace fleetbrain {

// Reads every page of a site's robots. An empty filter matches all.
Result<std::vector<Json>> query_robots(ApiClient& client, const std::string& site_name,
                                       const std::string& mode = {},
                                       const std::string& access_point = {});

}  // namespace fleetbrain
