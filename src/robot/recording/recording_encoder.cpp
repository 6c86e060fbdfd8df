#include "robot/recording/recording_encoder.h"

#include <algorithm>

#include "fleetbrain/tensor.h"
#include "proto/robot_recording.pb.h"
#include "support/common/check.h"
#include "video/video_picture.h"

namespace fleetbrain {
namespace {

constexpr int kRecordingFormatVersion = 1;
constexpr std::size_t kMaxImageNameCount = 256;
// Fewer than a reader keeps.
constexpr std::size_t kMaxKnownPictureCount = 24;

constexpr auto kControlDescriptors = std::to_array<char>({
#include "proto/robot_control.descriptors.inc"
});
constexpr auto kRecordingDescriptors = std::to_array<char>({
#include "proto/robot_recording.descriptors.inc"
});
constexpr auto kImageDescriptors = std::to_array<char>({
#include "proto/images.descriptors.inc"
});

constexpr McapSchema make_schema(std::string_view name, const auto& descriptors) {
  return {name, {descriptors.data(), descriptors.size()}};
}

// In the order of Topic.
constexpr auto kTopics = std::to_array<std::pair<const char*, McapSchema>>({
    {"/robot", make_schema("fleetbrain.proto.RecordedRobot", kRecordingDescriptors)},
    {"/ticks", make_schema("fleetbrain.proto.RecordedTick", kRecordingDescriptors)},
    {"/picks", make_schema("fleetbrain.proto.RecordedPick", kRecordingDescriptors)},
    {"/pictures", make_schema("fleetbrain.proto.RecordedPicture", kRecordingDescriptors)},
    {"", {}},
    {"/requests", make_schema("fleetbrain.proto.ChunkRequest", kControlDescriptors)},
    {"/chunks", make_schema("fleetbrain.proto.Chunk", kControlDescriptors)},
    {"/refusals", make_schema("fleetbrain.proto.GoLocal", kControlDescriptors)},
});

std::string encode_image(auto& image, std::uint64_t time_ns, proto::Tensor& tensor) {
  image.mutable_timestamp()->set_seconds(static_cast<std::int64_t>(time_ns / std::nano::den));
  image.mutable_timestamp()->set_nanos(static_cast<std::int32_t>(time_ns % std::nano::den));
  image.set_frame_id(tensor.name());
  image.mutable_data()->swap(*tensor.mutable_data());
  return image.SerializeAsString();
}

bool is_raw_image(const proto::Tensor& tensor) {
  return tensor.element_type() == static_cast<std::uint32_t>(ElementType::kUint8) &&
         (tensor.shape_size() == 2 ||
          (tensor.shape_size() == 3 && (tensor.shape(2) == 1 || tensor.shape(2) == 3)));
}

}  // namespace

RecordingEncoder::RecordingEncoder(Duration clock_offset)
    : clock_offset_(clock_offset), mcap_("fleetbrain " FLEETBRAIN_SDK_VERSION) {}

std::uint64_t RecordingEncoder::to_log_time(RobotTime time) const {
  return std::max<std::int64_t>(to_nanoseconds(time + clock_offset_), 0);
}

void RecordingEncoder::add_message(const RecordedMessage& message) {
  if (message.topic == Topic::kRequests || message.topic == Topic::kPreviews) {
    add_request(message);
  } else if (message.topic == Topic::kPictures) {
    add_picture(message);
  } else {
    write_message(message, message.data);
  }
  if (picture_sequences_.size() > kMaxKnownPictureCount) {
    picture_sequences_.erase(picture_sequences_.begin());
  }
}

void RecordingEncoder::write_message(const RecordedMessage& message, std::string_view data) {
  const auto& [topic, schema] = kTopics.at(static_cast<std::size_t>(message.topic));
  mcap_.add_message(topic, schema, to_log_time(message.time), data);
}

void RecordingEncoder::add_picture(const RecordedMessage& message) {
  proto::RecordedPicture picture;
  CHECK(picture.ParseFromString(message.data));
  if (!picture_sequences_.insert(picture.sequence()).second) {
    return;
  }
  for (const YuvImage& image : dynamic_cast<const VideoPicture&>(*message.picture).images) {
    proto::RecordedPicture::Image& entry = *picture.add_images();
    entry.set_width(image.width);
    entry.set_height(image.height);
    entry.set_planes(image.planes);
  }
  write_message(message, picture.SerializeAsString());
}

void RecordingEncoder::add_request(const RecordedMessage& message) {
  const bool is_preview = message.topic == Topic::kPreviews;
  proto::ChunkRequest request;
  CHECK(request.ParseFromString(message.data));
  for (proto::Tensor& tensor : *request.mutable_tensors()) {
    // A reader finds the image by its name, which must therefore be unique and valid text.
    if (std::ranges::count(request.tensors(), tensor.name(), &proto::Tensor::name) == 1 &&
        std::ranges::all_of(tensor.name(), [](char code) { return code >= ' ' && code <= '~'; })) {
      extract_image(to_log_time(message.time), tensor, is_preview);
    }
  }
  if (const std::uint64_t gap = request.frame().reference_gap();
      request.has_frame() && (gap == 0 || picture_sequences_.contains(request.sequence() - gap))) {
    picture_sequences_.insert(request.sequence());
  }
  if (!is_preview) {
    write_message(message, request.SerializeAsString());
  }
}

void RecordingEncoder::extract_image(std::uint64_t time_ns, proto::Tensor& tensor,
                                     bool is_preview) {
  const bool is_jpeg = tensor.element_type() == static_cast<std::uint32_t>(ElementType::kJpeg);
  if ((!is_jpeg && !is_raw_image(tensor)) || image_names_.size() == kMaxImageNameCount) {
    return;
  }
  image_names_.insert(tensor.name());
  const std::string topic = "/images/" + tensor.name();
  if (is_jpeg) {
    proto::RecordedJpegImage image;
    image.set_format("jpeg");
    return mcap_.add_message(topic + (is_preview ? "/preview" : "/jpeg"),
                             make_schema("foxglove.CompressedImage", kImageDescriptors), time_ns,
                             encode_image(image, time_ns, tensor));
  }
  const std::uint32_t channel_count = tensor.shape_size() == 3 ? tensor.shape(2) : 1;
  proto::RecordedRawImage image;
  image.set_height(tensor.shape(0));
  image.set_width(tensor.shape(1));
  image.set_step(image.width() * channel_count);
  image.set_encoding(channel_count == 3 ? "rgb8" : "mono8");
  mcap_.add_message(topic + "/raw", make_schema("foxglove.RawImage", kImageDescriptors), time_ns,
                    encode_image(image, time_ns, tensor));
}

void RecordingEncoder::finish_file(Trigger trigger, RobotTime trigger_time, McapMetadata metadata) {
  metadata["format_version"] = std::to_string(kRecordingFormatVersion);
  metadata["trigger"] = get_trigger_name(trigger);
  metadata["trigger_time_ns"] = std::to_string(to_log_time(trigger_time));
  mcap_.finish_file("fleetbrain", metadata);
}

}  // namespace fleetbrain
