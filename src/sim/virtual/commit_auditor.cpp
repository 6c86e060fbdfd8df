#include "sim/virtual/commit_auditor.h"

#include <fmt/core.h>

#include <algorithm>

#include "ledger/replica/offline.h"

namespace fleetbrain::sim {
namespace {

std::optional<std::string> read_image(const DiskImage& image, SiteId site_id,
                                      std::string_view key) {
  const auto table = image.tables.find(site_id);
  if (table == image.tables.end()) {
    return std::nullopt;
  }
  const auto entry = table->second.find(key);
  return entry == table->second.end() ? std::nullopt : std::optional(entry->second);
}

}  // namespace

void CommitAuditor::add_disk(std::uint32_t brain, const MemoryDisk& disk) {
  disks_.emplace(brain, &disk);
}

void CommitAuditor::add_lost_image(std::uint32_t brain, DiskImage image) {
  lost_images_.emplace(brain, std::move(image));
}

Result<> CommitAuditor::check_commit(const CommitEvent& event) {
  const std::size_t holder_count = std::ranges::count_if(
      event.voters, [&](BrainId voter) { return holds_entry(voter.value, event); });
  if (2 * holder_count <= event.voters.size()) {
    return Error{fmt::format("site={} committed index={} term={} while {} of {} disks held it",
                             event.site_id.value, event.index, event.term, holder_count,
                             event.voters.size())};
  }
  const std::uint32_t generation = raft::get_generation(event.term);
  const std::uint32_t newest_generation = get_generation(event.site_id);
  raft::LogPosition& inherited = inherited_commits_[event.site_id];
  const bool repeats_inherited_commit = generation == raft::get_generation(inherited.term) &&
                                        event.term <= inherited.term &&
                                        event.index <= inherited.index;
  if (generation < newest_generation && !repeats_inherited_commit) {
    return Error{fmt::format("site={} committed in generation={} after generation={} had begun",
                             event.site_id.value, generation, newest_generation)};
  }
  if (generation > newest_generation) {
    const raft::LogPosition last = get_commit_position(event.site_id);
    const bool is_inherited = std::ranges::all_of(event.voters, [&](BrainId voter) {
      return holds_entry(voter.value, {event.site_id, last.index, last.term, {}});
    });
    inherited = is_inherited ? last : raft::LogPosition{};
  }
  auto& ranges = committed_ranges_[event.site_id][generation];
  const auto entry = ranges.try_emplace(event.term, IndexRange{event.index, event.index}).first;
  IndexRange& range = entry->second;
  range = {std::min(range.first, event.index), std::max(range.last, event.index)};
  if ((entry != ranges.begin() && std::prev(entry)->second.last >= range.first) ||
      (std::next(entry) != ranges.end() && std::next(entry)->second.first <= range.last)) {
    return Error{
        fmt::format("site={} committed index={} in term={}, which overlaps the committed "
                    "entries of another term",
                    event.site_id.value, event.index, event.term)};
  }
  return {};
}

void CommitAuditor::forget_later_generations(SiteId site_id, std::uint32_t generation) {
  auto& ranges = committed_ranges_[site_id];
  ranges.erase(ranges.upper_bound(generation), ranges.end());
  inherited_commits_.erase(site_id);
}

raft::LogPosition CommitAuditor::get_commit_position(SiteId site_id) const {
  const auto ranges = committed_ranges_.find(site_id);
  if (ranges == committed_ranges_.end()) {
    return {};
  }
  const auto& [term, range] = *ranges->second.rbegin()->second.rbegin();
  return {term, range.last};
}

std::optional<Duration> CommitAuditor::find_first_missing_commit(
    SiteId site_id, const std::vector<std::uint32_t>& brains) const {
  for (const auto& commit : commits_) {
    const CommitEvent& event = commit.second;
    if (event.site_id == site_id && raft::get_generation(event.term) == get_generation(site_id) &&
        !std::ranges::all_of(brains,
                             [&](std::uint32_t brain) { return holds_entry(brain, event); })) {
      return commit.first;
    }
  }
  return std::nullopt;
}

bool CommitAuditor::holds_entry(std::uint32_t brain, const CommitEvent& event) const {
  const auto [first_disk, disks_end] = disks_.equal_range(brain);
  const auto [first_image, images_end] = lost_images_.equal_range(brain);
  const auto is_on_disk = [&](const auto& disk) {
    return holds_log_entry(
        [&](std::string_view key) { return disk.second->get_durable_value(event.site_id, key); },
        event.index, event.term);
  };
  const auto is_in_image = [&](const auto& image) {
    return holds_log_entry(
        [&](std::string_view key) { return read_image(image.second, event.site_id, key); },
        event.index, event.term);
  };
  return std::any_of(first_disk, disks_end, is_on_disk) ||
         std::any_of(first_image, images_end, is_in_image);
}

}  // namespace fleetbrain::sim
