#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "fleetbrain/result.h"
#include "ledger/replica/ledger_environment.h"
#include "raft/types.h"
#include "sim/disk/memory_disk.h"

namespace fleetbrain::sim {

// Checks each commit against the disks, before any client learns of it.
class CommitAuditor {
 public:
  // The disk of `brain`, or of its clone; it must outlive the auditor.
  void add_disk(std::uint32_t brain, const MemoryDisk& disk);

  // A fault has destroyed `image`. An acknowledgement that the brain sent earlier can still be
  // counted, so the image stands for the brain's disk until the brain has recovered.
  void add_lost_image(std::uint32_t brain, DiskImage image);
  void forget_lost_images(std::uint32_t brain) { lost_images_.erase(brain); }

  // Returns an Error unless a majority of the voters has synced the entry, and its term fits those
  // of all earlier commits. No generation may commit after a later one has. A deposed leader
  // may only repeat a commit that preceded the later generation, and that this one has inherited.
  Result<> check_commit(const CommitEvent& event);
  // For a reinstatement, after which `generation` commits again.
  void forget_later_generations(SiteId site_id, std::uint32_t generation);
  // The highest position that any leader of the site has committed.
  [[nodiscard]] raft::LogPosition get_commit_position(SiteId site_id) const;
  [[nodiscard]] std::uint32_t get_generation(SiteId site_id) const {
    return raft::get_generation(get_commit_position(site_id).term);
  }

  // Keeps the commit for find_first_missing_commit.
  void record_commit_time(Duration now, const CommitEvent& event) {
    commits_.emplace_back(now, event);
  }
  // The time of the current generation's first recorded commit that a disk of `brains` lacks.
  [[nodiscard]] std::optional<Duration> find_first_missing_commit(
      SiteId site_id, const std::vector<std::uint32_t>& brains) const;

 private:
  [[nodiscard]] bool holds_entry(std::uint32_t brain, const CommitEvent& event) const;

  struct IndexRange {
    std::uint64_t first;
    std::uint64_t last;
  };
  std::multimap<std::uint32_t, const MemoryDisk*> disks_;
  std::multimap<std::uint32_t, DiskImage> lost_images_;
  // By generation and term.
  std::map<SiteId, std::map<std::uint32_t, std::map<std::uint64_t, IndexRange>>> committed_ranges_;
  // The previous generation's last commit, if the newest generation began with that entry.
  std::map<SiteId, raft::LogPosition> inherited_commits_;
  std::vector<std::pair<Duration, CommitEvent>> commits_;
};

}  // namespace fleetbrain::sim
