#include "brain/transport/request_prefix.h"

#include <google/protobuf/io/coded_stream.h>
#include <google/protobuf/wire_format_lite.h>

#include "support/common/bytes.h"

namespace fleetbrain {

bool parse_request_prefix(std::string_view prefix, proto::ChunkRequest& request) {
  using WireFormat = google::protobuf::internal::WireFormatLite;
  google::protobuf::io::CodedInputStream input(get_bytes(prefix), static_cast<int>(prefix.size()));
  std::uint32_t request_bytes = 0;
  if (input.ReadTag() != WireFormat::MakeTag(proto::UplinkMessage::kChunkRequestFieldNumber,
                                             WireFormat::WIRETYPE_LENGTH_DELIMITED) ||
      !input.ReadVarint32(&request_bytes)) {
    return false;
  }
  const int start_offset = input.CurrentPosition();
  int end_offset = start_offset;
  std::uint32_t tag = input.ReadTag();
  for (; WireFormat::SkipField(&input, tag); tag = input.ReadTag()) {
    end_offset = input.CurrentPosition();
  }
  if (!request.ParseFromArray(prefix.data() + start_offset, end_offset - start_offset)) {
    return false;
  }
  if (WireFormat::GetTagFieldNumber(tag) == proto::ChunkRequest::kTaskFieldNumber) {
    request.mutable_task();
  }
  return true;
}

}  // namespace fleetbrain
