#pragma once

#include <map>
#include <optional>

#include "config/cluster_config.h"
#include "proto/load.pb.h"

namespace fleetbrain {

// A brain's side of placement: the sites to which it reports, and what it tells each about its
// zone. A listed brain reports to the sites whose subsets contain it, and a joined one to a few
// that its id selects. A lightly loaded brain also offers itself to the other sites in turn.
// Performs no I/O and reads no clock.
class SiteSelector {
 public:
  // Of a joined brain. It bounds the brain's messages and each site's directory in a large fleet.
  static constexpr std::size_t kMaxSelectedSiteCount = 6;

  void update_config(const ClusterConfig& config, BrainId brain_id);

  [[nodiscard]] bool is_selected(BrainTime now, SiteId site_id) const;
  // The number of brains that are expected to report to the site.
  [[nodiscard]] std::size_t get_subset_size(SiteId site_id) const;
  // Sets the announcement, round_trip_us and site_share.
  void annotate_report(BrainTime now, SiteId site_id, proto::LoadReport& report);
  // Returns the site that is due a CapacityOffer, if any. `report` has the brain's load.
  std::optional<SiteId> select_offer_site(BrainTime now, const proto::LoadReport& report);
  [[nodiscard]] const std::string& get_zone() const { return zone_; }
  // For the reply to a report or an offer.
  void record_reply(BrainTime now, SiteId site_id, Duration round_trip,
                    const proto::LoadReportReply& reply);

 private:
  struct Site {
    bool is_allowed = false;  // The site may use the brain's zone.
    bool is_home = false;
    bool is_selected = false;
    double share = 0;
    std::size_t subset_size = 0;
    BrainTime needed_until = BrainTime::min();
    std::optional<BrainTime> reply_time;  // Until the first reply, the time of the first report.
    std::optional<Duration> round_trip;
  };

  void select_sites_by_hash(const ClusterConfig& config, BrainId brain_id);

  std::map<SiteId, Site> sites_;
  std::optional<proto::BrainAnnouncement> announcement_;
  std::string zone_;
  std::optional<BrainTime> next_offer_time_;
  std::size_t offer_index_ = 0;
};

// Returns std::nullopt if the report's announcement is absent or malformed.
std::optional<BrainConfig> parse_announcement(const proto::LoadReport& report);

}  // namespace fleetbrain
