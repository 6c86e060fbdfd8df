#include "robot/recording/mcap_encoder.h"

#include <zlib.h>

#include <algorithm>
#include <utility>

#include "support/common/bytes.h"

namespace fleetbrain {
namespace {

enum class Opcode : std::uint8_t {
  kHeader = 0x01,
  kFooter = 0x02,
  kSchema = 0x03,
  kChannel = 0x04,
  kMessage = 0x05,
  kChunk = 0x06,
  kMessageIndex = 0x07,
  kChunkIndex = 0x08,
  kStatistics = 0x0B,
  kMetadata = 0x0C,
  kMetadataIndex = 0x0D,
  kSummaryOffset = 0x0E,
  kDataEnd = 0x0F,
};

constexpr std::string_view kMcapMagic = "\x89MCAP0\r\n";
constexpr std::string_view kMcapEncoding = "protobuf";
constexpr std::string_view kNoCompression;
constexpr std::size_t kMcapChunkBytes = 1 << 20;
constexpr std::uint64_t kFooterContentBytes = 20;

// A string, an array or a map is its length in bytes and then its content.
template <typename... Values>
std::string encode_values(const Values&... values) {
  std::string output;
  const auto append_value = [&]<typename Value>(const Value& value) {
    if constexpr (std::is_same_v<Value, Opcode>) {
      output += static_cast<char>(value);
    } else if constexpr (std::is_integral_v<Value>) {
      append_fields(output, value);
    } else {
      append_fields(output, static_cast<std::uint32_t>(value.size()));
      output += value;
    }
  };
  (append_value(values), ...);
  return output;
}

// The record continues with `tail_bytes` bytes, which the caller appends.
std::string encode_record_start(Opcode opcode, std::uint64_t tail_bytes, const auto&... values) {
  const std::string content = encode_values(values...);
  return encode_values(opcode, std::uint64_t{content.size() + tail_bytes}) + content;
}

std::string encode_mcap_record(Opcode opcode, const auto&... values) {
  return encode_record_start(opcode, 0, values...);
}

std::uint32_t update_crc(std::uint32_t crc, std::string_view bytes) {
  return static_cast<std::uint32_t>(crc32_z(crc, get_bytes(bytes), bytes.size()));
}

}  // namespace

void McapEncoder::TimeRange::add_time(std::uint64_t time_ns) {
  start_ns = std::exchange(is_empty, false) ? time_ns : std::min(start_ns, time_ns);
  end_ns = std::max(end_ns, time_ns);
}

McapEncoder::McapEncoder(std::string_view library) {
  append_output(kMcapMagic);
  append_output(encode_mcap_record(Opcode::kHeader, /*profile*/ std::string(), library));
}

McapEncoder::Channel& McapEncoder::register_channel(const std::string& topic,
                                                    const McapSchema& schema) {
  Channel& channel = channels_[topic];
  if (channel.id != 0) {
    return channel;
  }
  std::uint16_t& schema_id = schema_ids_[std::string(schema.name)];
  if (schema_id == 0) {
    schema_id = static_cast<std::uint16_t>(schema_ids_.size());
    const std::string record = encode_mcap_record(Opcode::kSchema, schema_id, schema.name,
                                                  kMcapEncoding, schema.descriptors);
    chunk_records_ += record;
    schema_records_ += record;
  }
  channel.id = static_cast<std::uint16_t>(channels_.size());
  const std::string record = encode_mcap_record(Opcode::kChannel, channel.id, schema_id, topic,
                                                kMcapEncoding, /*metadata*/ std::string());
  chunk_records_ += record;
  channel_records_ += record;
  return channel;
}

void McapEncoder::add_message(const std::string& topic, const McapSchema& schema,
                              std::uint64_t time_ns, std::string_view data) {
  Channel& channel = register_channel(topic, schema);
  append_fields(channel.index_entries, time_ns, std::uint64_t{chunk_records_.size()});
  chunk_records_ +=
      encode_record_start(Opcode::kMessage, data.size(), channel.id,
                          static_cast<std::uint32_t>(channel.message_count++), time_ns, time_ns);
  chunk_records_ += data;
  chunk_times_.add_time(time_ns);
  file_times_.add_time(time_ns);
  if (chunk_records_.size() >= kMcapChunkBytes) {
    finish_chunk();
  }
}

void McapEncoder::finish_chunk() {
  if (chunk_records_.empty()) {
    return;
  }
  const std::uint64_t chunk_offset = file_offset_;
  const std::uint64_t size = chunk_records_.size();
  const TimeRange times = std::exchange(chunk_times_, {});
  append_output(encode_record_start(Opcode::kChunk, size, times.start_ns, times.end_ns, size,
                                    update_crc(0, chunk_records_), kNoCompression, size));
  append_output(chunk_records_);
  chunk_records_.clear();
  ++chunk_count_;

  const std::uint64_t index_offset = file_offset_;
  std::string index_offsets;
  for (auto& [topic, channel] : channels_) {
    if (!channel.index_entries.empty()) {
      append_fields(index_offsets, channel.id, file_offset_);
      append_output(encode_mcap_record(Opcode::kMessageIndex, channel.id, channel.index_entries));
      channel.index_entries.clear();
    }
  }
  chunk_index_records_ += encode_mcap_record(
      Opcode::kChunkIndex, times.start_ns, times.end_ns, chunk_offset, index_offset - chunk_offset,
      index_offsets, file_offset_ - index_offset, kNoCompression, size, size);
}

std::string McapEncoder::encode_statistics() const {
  std::uint64_t message_count = 0;
  std::string channel_counts;
  for (const auto& [topic, channel] : channels_) {
    message_count += channel.message_count;
    append_fields(channel_counts, channel.id, channel.message_count);
  }
  return encode_mcap_record(
      Opcode::kStatistics, message_count, static_cast<std::uint16_t>(schema_ids_.size()),
      static_cast<std::uint32_t>(channels_.size()), /*attachment_count*/ std::uint32_t{0},
      /*metadata_count*/ std::uint32_t{1}, chunk_count_, file_times_.start_ns, file_times_.end_ns,
      channel_counts);
}

void McapEncoder::finish_file(std::string_view metadata_name, const McapMetadata& metadata) {
  finish_chunk();
  std::string entries;
  for (const auto& [key, value] : metadata) {
    entries += encode_values(key, value);
  }
  const std::uint64_t metadata_offset = file_offset_;
  append_output(encode_mcap_record(Opcode::kMetadata, metadata_name, entries));
  const std::string metadata_index = encode_mcap_record(
      Opcode::kMetadataIndex, metadata_offset, file_offset_ - metadata_offset, metadata_name);
  append_output(encode_mcap_record(Opcode::kDataEnd, section_crc_));

  section_crc_ = 0;
  const std::uint64_t summary_offset = file_offset_;
  std::string group_offsets;
  for (const std::string& group : {schema_records_, channel_records_, encode_statistics(),
                                   chunk_index_records_, metadata_index}) {
    if (!group.empty()) {
      group_offsets += encode_mcap_record(Opcode::kSummaryOffset, group.front(), file_offset_,
                                          std::uint64_t{group.size()});
      append_output(group);
    }
  }
  append_output(group_offsets +
                encode_values(Opcode::kFooter, kFooterContentBytes, summary_offset, file_offset_));
  append_output(encode_values(section_crc_).append(kMcapMagic));
}

std::string McapEncoder::take_output() { return std::exchange(output_, {}); }

void McapEncoder::append_output(std::string_view bytes) {
  output_ += bytes;
  file_offset_ += bytes.size();
  section_crc_ = update_crc(section_crc_, bytes);
}

}  // namespace fleetbrain
