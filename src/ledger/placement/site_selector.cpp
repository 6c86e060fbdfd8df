#include "ledger/placement/site_selector.h"

#include <algorithm>
#include <cstring>
#include <vector>

#include "ledger/placement/site_subset.h"
#include "support/common/random.h"
#include "support/common/text.h"

namespace fleetbrain {
namespace {

constexpr Duration kOfferInterval = 2 * kLoadReportInterval;
// Offers open connections, which must not add to a cold start of the fleet.
constexpr Duration kFirstOfferDelay = 5s;
constexpr double kMaxOfferLoad = 0.5;
// Outlasts an election, during which no reply renews it.
constexpr Duration kNeedLifetime = 3s;
// A longer sample raises the round trip by this fraction of the difference. A shorter one replaces
// it, so that queueing and retransmissions hardly count.
constexpr double kRoundTripRiseGain = 0.02;

}  // namespace

void SiteSelector::update_config(const ClusterConfig& config, BrainId brain_id) {
  const BrainConfig* brain = config.find_brain(brain_id);
  zone_ = brain != nullptr ? brain->zone : "";
  offer_index_ = brain_id.value;
  std::erase_if(sites_, [&](const auto& site) { return config.find_site(site.first) == nullptr; });
  double total_share = 0;
  for (const SiteConfig& configured : config.sites) {
    const std::vector<SubsetMember> subset = compute_site_subset(config, configured.id);
    const auto member = std::ranges::find(subset, brain_id, &SubsetMember::brain_id);
    Site& site = sites_[configured.id];
    site.is_allowed = brain != nullptr && config.is_zone_allowed(configured, brain->zone);
    site.is_home = brain != nullptr && brain->zone == configured.home_zone;
    site.is_selected = member != subset.end();
    site.share = site.is_selected ? member->weight : 0;
    site.subset_size = subset.size();
  }
  if (const std::optional<BrainConfig>& joined = config.joined_brain) {
    select_sites_by_hash(config, brain_id);
    announcement_.emplace().set_zone(joined->zone);
    announcement_->set_rack(joined->rack);
    announcement_->set_worker_count(joined->worker_count);
    announcement_->set_robot_address(joined->robot_endpoint.address.data(),
                                     joined->robot_endpoint.address.size());
    announcement_->set_robot_port(joined->robot_endpoint.port);
  }
  for (const auto& [site_id, site] : sites_) {
    total_share += site.share;
  }
  for (auto& [site_id, site] : sites_) {
    site.share = total_share > 0 ? site.share / total_share : 0;
  }
}

// Weighted rendezvous hashing: a further site changes at most one of each brain's selections.
void SiteSelector::select_sites_by_hash(const ClusterConfig& config, BrainId brain_id) {
  std::vector<std::pair<double, const SiteConfig*>> ranking;
  double total_weight = 0;
  for (const SiteConfig& site : config.sites) {
    if (sites_[site.id].is_allowed) {
      total_weight += get_site_weight(site);
      ranking.emplace_back(
          Random(brain_id.value, site.id.value).draw_exponential(1 / get_site_weight(site)), &site);
    }
  }
  // A small site is selected less often, and then has the share of an average selected one.
  const double min_weight =
      ranking.size() > kMaxSelectedSiteCount ? total_weight / kMaxSelectedSiteCount : 0;
  std::ranges::sort(ranking);
  ranking.resize(std::min(ranking.size(), kMaxSelectedSiteCount));
  for (const auto& [key, site] : ranking) {
    sites_[site->id].is_selected = true;
    sites_[site->id].share = std::max(get_site_weight(*site), min_weight);
  }
}

bool SiteSelector::is_selected(BrainTime now, SiteId site_id) const {
  const Site& site = sites_.at(site_id);
  return site.is_selected || (site.is_allowed && now < site.needed_until);
}

std::size_t SiteSelector::get_subset_size(SiteId site_id) const {
  return sites_.at(site_id).subset_size;
}

void SiteSelector::annotate_report(BrainTime now, SiteId site_id, proto::LoadReport& report) {
  Site& site = sites_.at(site_id);
  if (announcement_) {
    site.reply_time = site.reply_time.value_or(now);
    *report.mutable_announcement() = *announcement_;
    report.mutable_announcement()->set_reply_age_ms(
        static_cast<std::uint32_t>(std::min<Duration>(now - *site.reply_time, 1h) / 1ms));
  }
  if (!site.is_home && site.round_trip) {
    report.set_round_trip_us(
        static_cast<std::uint32_t>(std::max<Duration>(*site.round_trip, 1us) / 1us));
  }
  if (!zone_.empty() || !site.is_home) {
    report.set_site_share(static_cast<float>(site.share));
  }
}

std::optional<SiteId> SiteSelector::select_offer_site(BrainTime now,
                                                      const proto::LoadReport& report) {
  next_offer_time_ = next_offer_time_.value_or(now + kFirstOfferDelay);
  if (now < *next_offer_time_ || !report.can_serve() ||
      report.demand_hz() > kMaxOfferLoad * report.capacity_hz()) {
    return std::nullopt;
  }
  next_offer_time_ = now + kOfferInterval;
  std::vector<SiteId> site_ids;
  for (const auto& [site_id, site] : sites_) {
    if (site.is_allowed && !is_selected(now, site_id)) {
      site_ids.push_back(site_id);
    }
  }
  return site_ids.empty() ? std::nullopt
                          : std::optional(site_ids[offer_index_++ % site_ids.size()]);
}

void SiteSelector::record_reply(BrainTime now, SiteId site_id, Duration round_trip,
                                const proto::LoadReportReply& reply) {
  const auto entry = sites_.find(site_id);
  if (entry == sites_.end()) {
    return;
  }
  Site& site = entry->second;
  site.reply_time = now;
  site.needed_until = reply.needs_brain() ? now + kNeedLifetime : site.needed_until;
  const Duration previous = site.round_trip.value_or(round_trip);
  site.round_trip =
      std::min(round_trip, previous + scale_duration(round_trip - previous, kRoundTripRiseGain));
}

std::optional<BrainConfig> parse_announcement(const proto::LoadReport& report) {
  const proto::BrainAnnouncement& announcement = report.announcement();
  BrainConfig brain{
      .id = BrainId{report.brain_id()},
      .rack = announcement.rack(),
      .worker_count = announcement.worker_count(),
      .robot_endpoint = {.port = static_cast<std::uint16_t>(announcement.robot_port())},
      .zone = announcement.zone()};
  if (announcement.robot_address().size() != brain.robot_endpoint.address.size() ||
      brain.worker_count == 0 || (!brain.zone.empty() && !is_valid_name(brain.zone))) {
    return std::nullopt;
  }
  std::memcpy(brain.robot_endpoint.address.data(), announcement.robot_address().data(),
              brain.robot_endpoint.address.size());
  return brain;
}

}  // namespace fleetbrain
