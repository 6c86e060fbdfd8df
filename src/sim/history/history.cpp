#include "sim/history/history.h"

#include <xxhash.h>

#include "sim/history/event_codec.h"
#include "support/common/check.h"

namespace fleetbrain::sim {
namespace {

constexpr std::size_t kBlockBytes = 32 << 10;

}  // namespace

HistoryWriter::HistoryWriter(std::unique_ptr<BlockSink> sink)
    : sink_(std::move(sink)), buffers_(kShardCount) {}

void HistoryWriter::record_event(const Event& event) {
  const std::uint32_t shard = get_shard(event);
  append_event(buffers_[shard], event);
  // Shards fill at equal rates, so unequal sizes keep their flushes from coinciding.
  if (buffers_[shard].size() >= kBlockBytes - shard * 97 % (kBlockBytes / 2)) {
    flush_shard(shard);
  }
}

Result<> HistoryWriter::close_output() {
  for (std::uint32_t shard = 0; shard < kShardCount; ++shard) {
    flush_shard(shard);
  }
  RETURN_IF_ERROR(status_);
  return sink_->finish_output();
}

void HistoryWriter::flush_shard(std::uint32_t shard) {
  if (status_ && !buffers_[shard].empty()) {
    status_ = sink_->write_block(shard, buffers_[shard]);
  }
  buffers_[shard].clear();
}

class MemoryHistory::Sink final : public BlockSink {
 public:
  explicit Sink(MemoryHistory& history) : history_(history) {}

  Result<> write_block(std::uint32_t shard, std::string_view block) override {
    const std::scoped_lock lock(history_.mutex_);
    history_.blocks_[shard].emplace_back(block);
    return {};
  }
  Result<> finish_output() override { return {}; }

 private:
  MemoryHistory& history_;
};

Result<std::unique_ptr<HistoryWriter>> MemoryHistory::open_writer(const std::string& /*name*/) {
  return std::make_unique<HistoryWriter>(std::make_unique<Sink>(*this));
}

Result<> MemoryHistory::read_blocks(std::uint32_t shard, const BlockCallback& callback) const {
  for (const std::string& block : blocks_[shard]) {
    RETURN_IF_ERROR(callback(block));
  }
  return {};
}

Result<std::uint64_t> read_events(const HistorySource& source, std::uint32_t shard,
                                  const std::function<void(Event& event)>& callback) {
  const std::uint32_t version = source.get_version();
  std::uint64_t hash_sum = 0;
  Event event;
  const auto read_block = [&](std::string_view block) -> Result<> {
    while (!block.empty()) {
      const char* const begin = block.data();
      if (!consume_event(block, event, version) || get_shard(event) != shard) {
        return Error{"history shard " + std::to_string(shard) + " holds a malformed event"};
      }
      hash_sum += XXH3_64bits(begin, static_cast<std::size_t>(block.data() - begin));
      callback(event);
    }
    return {};
  };
  RETURN_IF_ERROR(source.read_blocks(shard, read_block));
  return hash_sum;
}

}  // namespace fleetbrain::sim
