#pragma once

#include <cstdint>
#include <map>
#include <string>
#include <string_view>
#include <vector>

namespace fleetbrain {

struct McapSchema {
  std::string_view name;         // A Protobuf message's full name.
  std::string_view descriptors;  // A FileDescriptorSet that defines it.
};

using McapMetadata = std::map<std::string, std::string>;

// Encodes one MCAP file (https://mcap.dev/spec) with uncompressed chunks, indexes, a summary and
// every CRC. It does no I/O: the file is the concatenation of the results of take_output.
class McapEncoder {
 public:
  explicit McapEncoder(std::string_view library);

  // A topic keeps its first schema. A file has at most 65,535 topics.
  void add_message(const std::string& topic, const McapSchema& schema, std::uint64_t time_ns,
                   std::string_view data);
  void finish_file(std::string_view metadata_name, const McapMetadata& metadata);
  // Empty until a chunk is full or the file is finished, except for the header.
  std::string take_output();

 private:
  struct Channel {
    std::uint16_t id = 0;
    std::uint64_t message_count = 0;
    std::string index_entries;  // Of the open chunk.
  };

  struct TimeRange {
    void add_time(std::uint64_t time_ns);

    bool is_empty = true;
    std::uint64_t start_ns = 0;
    std::uint64_t end_ns = 0;
  };

  Channel& register_channel(const std::string& topic, const McapSchema& schema);
  void finish_chunk();
  [[nodiscard]] std::string encode_statistics() const;
  void append_output(std::string_view bytes);

  std::string output_;
  std::uint64_t file_offset_ = 0;
  std::uint32_t section_crc_ = 0;
  std::string chunk_records_;
  TimeRange chunk_times_;
  TimeRange file_times_;
  std::uint32_t chunk_count_ = 0;
  std::map<std::string, std::uint16_t> schema_ids_;
  std::map<std::string, Channel> channels_;
  // The summary's groups.
  std::string schema_records_;
  std::string channel_records_;
  std::string chunk_index_records_;
};

}  // namespace fleetbrain
