#include "raft/log.h"

#include <algorithm>
#include <utility>

#include "support/common/check.h"

namespace fleetbrain::raft {

std::size_t get_entry_size(const Entry& entry) {
  constexpr std::size_t kOverheadBytes = 96;
  return entry.command().size() + kOverheadBytes;
}

Log::Log(const Options& options, const StoredState& stored_state, LogReader& reader)
    : options_(options),
      reader_(reader),
      compacted_(stored_state.compacted),
      last_(decode_position(stored_state.applied.position())),
      commit_index_(last_.index),
      applied_index_(last_.index),
      synced_index_(stored_state.last_index),
      written_index_(stored_state.last_index),
      configurations_{{last_.index, stored_state.applied.configuration()}} {
  CHECK(compacted_.index <= applied_index_ && applied_index_ <= stored_state.last_index);
  load_unapplied_entries(stored_state.last_index);
}

void Log::load_unapplied_entries(LogIndex last_index) {
  while (last_.index < last_index) {
    const std::vector<Entry> entries =
        reader_.read_entries(last_.index + 1, last_index, options_.max_apply_bytes);
    if (entries.empty()) {
      is_unreadable_ = true;
      return;
    }
    for (const Entry& entry : entries) {
      if (entry.has_configuration()) {
        configurations_.push_back({entry.index(), entry.configuration()});
      }
    }
    last_ = {entries.back().term(), entries.back().index()};
  }
}

const Configuration& Log::get_configuration() const { return configurations_.back().configuration; }

const Configuration& Log::get_committed_configuration() const {
  return configurations_.front().configuration;
}

bool Log::is_configuration_committed() const { return configurations_.size() == 1; }

std::optional<Term> Log::find_term(LogIndex index) const {
  if (index < compacted_.index || index > last_.index) {
    return std::nullopt;
  }
  if (index == compacted_.index) {
    return compacted_.term;
  }
  if (index == last_.index) {
    return last_.term;
  }
  if (index >= get_first_cached_index()) {
    return cache_[index - get_first_cached_index()].term();
  }
  const std::vector<Entry> entries = reader_.read_entries(index, index, 1);
  return entries.empty() ? std::nullopt : std::optional(entries.front().term());
}

std::optional<LogPosition> Log::find_possible_match(LogPosition position) const {
  if (position.index < compacted_.index || position.term < compacted_.term) {
    return std::nullopt;
  }
  // Binary search for the last entry with at most that term and index. The first probe is the
  // upper end, which is the usual reply.
  LogPosition low = compacted_;
  LogIndex high_index = std::min(position.index, last_.index);
  LogIndex probe_index = high_index;
  while (low.index < high_index) {
    const std::optional<Term> term = find_term(probe_index);
    if (term && *term <= position.term) {
      low = {*term, probe_index};
    } else {
      high_index = probe_index - 1;
    }
    probe_index = low.index + (high_index - low.index + 1) / 2;
  }
  return low;
}

LogPosition Log::get_rejection_hint(const LogSegment& segment) const {
  return find_possible_match(decode_position(segment.previous())).value_or(last_);
}

std::vector<Entry> Log::read_entries(LogIndex first_index, LogIndex last_index,
                                     std::size_t max_bytes) const {
  const LogIndex first_cached_index = get_first_cached_index();
  if (first_index < first_cached_index) {
    return reader_.read_entries(first_index, std::min(last_index, first_cached_index - 1),
                                max_bytes);
  }
  std::vector<Entry> entries;
  std::size_t byte_count = 0;
  for (LogIndex index = first_index; index <= last_index && byte_count < max_bytes; ++index) {
    byte_count += get_entry_size(entries.emplace_back(cache_[index - first_cached_index]));
  }
  return entries;
}

bool Log::read_segment(LogIndex next_index, std::size_t max_bytes, LogSegment& segment) const {
  if (next_index <= compacted_.index) {
    segment.set_needs_snapshot(true);
    encode_position(compacted_, *segment.mutable_previous());
    return true;
  }
  const std::optional<Term> previous_term = find_term(next_index - 1);
  if (!previous_term) {
    return false;
  }
  encode_position({*previous_term, next_index - 1}, *segment.mutable_previous());
  if (max_bytes == 0 || next_index > last_.index) {
    return true;
  }
  for (Entry& entry : read_entries(next_index, last_.index, max_bytes)) {
    *segment.add_entries() = std::move(entry);
  }
  return !segment.entries().empty();
}

std::optional<LogIndex> Log::merge_segment(LogSegment& segment) {
  const LogPosition previous = decode_position(segment.previous());
  if (find_term(previous.index) != previous.term) {
    return std::nullopt;
  }
  for (Entry& entry : *segment.mutable_entries()) {
    if (entry.index() <= last_.index) {
      const std::optional<Term> term = find_term(entry.index());
      if (term == entry.term()) {
        continue;
      }
      // A deposed leader can conflict with a committed entry that came from a snapshot.
      if (!term || entry.index() <= commit_index_) {
        return std::nullopt;
      }
      truncate_entries(entry.index());
    }
    append_entry(std::move(entry));
  }
  return previous.index + segment.entries_size();
}

LogPosition Log::append_entry(Entry entry) {
  last_ = {entry.term(), last_.index + 1};
  entry.set_index(last_.index);
  if (entry.has_configuration()) {
    configurations_.push_back({last_.index, entry.configuration()});
  }
  cache_bytes_ += get_entry_size(entry);
  backlog_bytes_ += get_entry_size(entry);
  cache_.push_back(std::move(entry));
  return last_;
}

// The caller appends an entry next, which restores last_.term.
void Log::truncate_entries(LogIndex first_index) {
  while (!cache_.empty() && cache_.back().index() >= first_index) {
    cache_bytes_ -= get_entry_size(cache_.back());
    backlog_bytes_ -= get_entry_size(cache_.back());
    cache_.pop_back();
  }
  while (configurations_.back().index >= first_index) {
    configurations_.pop_back();
  }
  last_.index = first_index - 1;
  if (first_index <= written_index_) {
    written_index_ = last_.index;
    unwritten_truncation_index_ = first_index;
  }
  limit_synced_index(last_.index);
}

void Log::limit_synced_index(LogIndex index) {
  synced_index_ = std::min(synced_index_, index);
  for (PendingWrite& write : pending_writes_) {
    write.last_index = std::min(write.last_index, index);
  }
}

void Log::advance_commit_index(LogIndex index) {
  CHECK(index <= last_.index);
  commit_index_ = std::max(commit_index_, index);
  while (configurations_.size() > 1 && configurations_[1].index <= commit_index_) {
    configurations_.pop_front();
  }
}

void Log::compact_entries(LogIndex index) {
  index = std::min(index, applied_index_);
  if (index <= compacted_.index) {
    return;
  }
  if (const std::optional<Term> term = find_term(index)) {
    compacted_ = {*term, index};
    has_unwritten_compaction_ = true;
    evict_applied_entries();
  }
}

void Log::reset_to_snapshot(const SnapshotMetadata& metadata) {
  compacted_ = last_ = decode_position(metadata.position());
  commit_index_ = applied_index_ = written_index_ = last_.index;
  limit_synced_index(0);
  cache_.clear();
  cache_bytes_ = backlog_bytes_ = 0;
  configurations_ = {{last_.index, metadata.configuration()}};
  unwritten_snapshot_ = metadata;
  unwritten_truncation_index_.reset();
  has_unwritten_compaction_ = false;
}

bool Log::has_unwritten_changes() const {
  return written_index_ < last_.index || unwritten_snapshot_ || has_unwritten_compaction_;
}

void Log::fill_write(Write& write) {
  write.snapshot = std::exchange(unwritten_snapshot_, std::nullopt);
  write.truncation_index = std::exchange(unwritten_truncation_index_, std::nullopt);
  write.entries.assign(cache_.end() - static_cast<std::ptrdiff_t>(last_.index - written_index_),
                       cache_.end());
  if (std::exchange(has_unwritten_compaction_, false)) {
    write.compacted = compacted_;
  }
  written_index_ = last_.index;
  pending_writes_.push_back({write.id, last_.index});
}

void Log::complete_writes(WriteId write_id) {
  while (!pending_writes_.empty() && pending_writes_.front().id <= write_id) {
    synced_index_ = pending_writes_.front().last_index;
    pending_writes_.pop_front();
  }
}

bool Log::has_deliverable_entries() const {
  return applied_index_ < std::min(commit_index_, synced_index_);
}

std::vector<Entry> Log::take_committed_entries() {
  if (!has_deliverable_entries()) {
    return {};
  }
  const std::size_t max_bytes =
      std::min(std::max(backlog_bytes_ / 4, options_.min_apply_bytes), options_.max_apply_bytes);
  std::vector<Entry> entries =
      read_entries(applied_index_ + 1, std::min(commit_index_, synced_index_), max_bytes);
  for (const Entry& entry : entries) {
    if (entry.index() >= get_first_cached_index()) {
      backlog_bytes_ -= get_entry_size(entry);
    }
  }
  applied_index_ += entries.size();
  evict_applied_entries();
  return entries;
}

void Log::evict_applied_entries() {
  while (!cache_.empty() && (cache_.front().index() <= compacted_.index ||
                             cache_bytes_ - backlog_bytes_ > options_.max_cache_bytes)) {
    cache_bytes_ -= get_entry_size(cache_.front());
    cache_.pop_front();
  }
}

}  // namespace fleetbrain::raft
