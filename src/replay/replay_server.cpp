#include "replay/replay_server.h"

#include <unistd.h>

#include <iostream>

#include "fleetbrain/robot_types.h"
#include "policy/python/worker_protocol.h"
#include "protocol/attachments.h"
#include "protocol/conversion.h"
#include "replay/input_replayer.h"
#include "replay/picture_replayer.h"
#include "support/common/bytes.h"
#include "support/common/check.h"
#include "support/common/file.h"

namespace fleetbrain {
namespace {

// A picture of the largest observation.
constexpr std::size_t kMaxReplayMessageBytes = 2 * kMaxDecodedImageBytes;
constexpr std::array<std::size_t, 1> kSingleInputIndex = {0};

Result<std::string> read_input_bytes(std::size_t size) {
  std::string bytes(size <= kMaxReplayMessageBytes ? size : 0, '\0');
  if (size != bytes.size() || !std::cin.read(bytes.data(), static_cast<std::streamsize>(size))) {
    return Error{"stdin has no message of " + std::to_string(size) + " bytes"};
  }
  return bytes;
}

Result<> read_framed_message(google::protobuf::MessageLite& message) {
  std::uint32_t size = 0;
  std::cin.read(reinterpret_cast<char*>(&size), sizeof(size));
  const Result<std::string> bytes = read_input_bytes(size);
  RETURN_IF_ERROR(bytes);
  return message.ParseFromString(*bytes) ? Result<>()
                                         : Error{"stdin has no valid " + message.GetTypeName()};
}

Result<ClusterConfig> make_recorded_config(const proto::RecordedRobot& robot) {
  ClusterConfig config;
  config.control.horizon = Duration{robot.horizon_ns()};
  for (const proto::RecordedRobot::Joint& joint : robot.joints()) {
    if (joint.type() > static_cast<std::uint32_t>(JointType::kContinuous)) {
      return Error{"a joint has the unknown type " + std::to_string(joint.type())};
    }
    config.policy.joints.push_back({joint.name(), static_cast<JointType>(joint.type()),
                                    joint.min_position(), joint.max_position(),
                                    joint.max_velocity(), joint.max_acceleration()});
  }
  RETURN_IF_ERROR(validate_robot_options({.joints = config.policy.joints}));
  return config;
}

// Has the client compute a chunk, and returns it to the client with its actions spliced.
Result<> exchange_batch(std::span<const JointSpecification> joints, const PolicyInput& input) {
  std::string message;
  python_protocol::encode_batch({&input, 1}, kSingleInputIndex, nullptr, message);
  RETURN_IF_ERROR(write_all(STDOUT_FILENO, message));
  const Result<std::string> prefix = read_input_bytes(python_protocol::kPrefixBytes);
  RETURN_IF_ERROR(prefix);
  const Result<python_protocol::MessageSizes> sizes = python_protocol::decode_prefix(*prefix);
  RETURN_IF_ERROR(sizes);
  const Result<std::string> data = read_input_bytes(sizes->data_bytes);
  const Result<std::string> header = read_input_bytes(sizes->header_bytes);
  RETURN_IF_ERROR(data);
  RETURN_IF_ERROR(header);
  PolicyChunk chunk;
  std::vector<InputFault> faults;
  RETURN_IF_ERROR(python_protocol::decode_reply(*data, *header, joints, {&input, 1},
                                                kSingleInputIndex, {&chunk, 1}, faults));
  proto::Chunk reply;
  encode_trajectory(chunk, *reply.mutable_trajectory());
  encode_outputs(chunk.outputs, reply);
  reply.mutable_policy_state()->set_data(chunk.state);
  message.clear();
  append_fields(message, static_cast<std::uint32_t>(reply.ByteSizeLong()));
  return write_all(STDOUT_FILENO, message + reply.SerializeAsString());
}

Result<> replay_request(std::span<const JointSpecification> joints, InputReplayer& inputs,
                        PictureReplayer& pictures) {
  proto::RecordedPicture picture;
  proto::ChunkRequest request;
  proto::Chunk chunk;
  RETURN_IF_ERROR(read_framed_message(picture));
  RETURN_IF_ERROR(read_framed_message(request));
  RETURN_IF_ERROR(read_framed_message(chunk));
  if (!picture.images().empty()) {
    RETURN_IF_ERROR(pictures.add_picture(picture));
  }
  // A later frame can refer to a request without a chunk, and the brain can have refused its
  // images.
  const Result<SharedTensors> tensors = pictures.decode_tensors(request);
  InputFidelity fidelity = InputFidelity::kNone;
  if (chunk.has_trajectory()) {
    RETURN_IF_ERROR(tensors);
    const Result<InputFidelity> result = inputs.rebuild_input(request, chunk);
    RETURN_IF_ERROR(result);
    fidelity = *tensors == nullptr ? InputFidelity::kNone : *result;
  }
  RETURN_IF_ERROR(write_all(STDOUT_FILENO, std::string(1, static_cast<char>(fidelity))));
  if (fidelity == InputFidelity::kNone) {
    inputs.skip_request();
    return {};
  }
  inputs.get_input().decoded_tensors = *tensors;
  return exchange_batch(joints, inputs.get_input());
}

}  // namespace

Result<> serve_replay() {
  proto::RecordedRobot robot;
  RETURN_IF_ERROR(read_framed_message(robot));
  const Result<ClusterConfig> config = make_recorded_config(robot);
  RETURN_IF_ERROR(config);
  std::string message;
  python_protocol::encode_warm_up(*config, config->control.horizon, message);
  RETURN_IF_ERROR(write_all(STDOUT_FILENO, message));
  InputReplayer inputs(SiteId{robot.site_id()}, RobotId{robot.robot_id()}, config->policy.joints);
  PictureReplayer pictures;
  while (std::cin.peek() != EOF) {
    RETURN_IF_ERROR(replay_request(config->policy.joints, inputs, pictures));
  }
  return {};
}

}  // namespace fleetbrain
