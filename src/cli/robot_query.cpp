#include "cli/robot_query.h"

#include "support/common/check.h"

namespace fleetbrain {

Result<std::vector<Json>> query_robots(ApiClient& client, const std::string& site_name,
                                       const std::string& mode, const std::string& access_point) {
  std::vector<Json> robots;
  for (std::string after; after != "null";) {
    const auto page = client.get_json(make_target(
        get_site_path(site_name) + "/robots",
        {{"mode", mode}, {"access_point", access_point}, {"after", after}, {"limit", "1000"}}));
    RETURN_IF_ERROR(page);
    robots.insert(robots.end(), page->at("robots").begin(), page->at("robots").end());
    after = format_json(page->at("next"));
  }
  return robots;
}

}  // namespace fleetbrain
