// The process behind python/fleetbrain/recording/replay.py, which gets its inputs from the brain's
// own code. Stdin has Protobuf messages, each after its size as u32: a RecordedRobot, then pairs of
// a ChunkRequest and its Chunk. Stdout has a worker's warm-up message, then for each pair an
// InputFidelity as u8 and, unless that is kNone, a worker's batch message.
#include <iostream>

#include "brain/input_replayer.h"
#include "cli/command.h"
#include "policy/images/image_decoding_policy.h"
#include "policy/python/worker_protocol.h"
#include "proto/robot_recording.pb.h"
#include "protocol/channel.h"
#include "protocol/jpeg_codec.h"
#include "protocol/pool_joints.h"
#include "support/common/check.h"
#include "support/common/file.h"

namespace fleetbrain {
namespace {

Result<> read_framed_message(google::protobuf::MessageLite& message) {
  std::uint32_t size = 0;
  std::cin.read(reinterpret_cast<char*>(&size), sizeof(size));
  std::string bytes(size <= kMaxMessageBytes ? size : 0, '\0');
  if (size != bytes.size() || !std::cin.read(bytes.data(), size) ||
      !message.ParseFromString(bytes)) {
    return Error{"stdin has no valid " + message.GetTypeName()};
  }
  return {};
}

// Encodes a batch as PythonPolicy does, and computes nothing.
class BatchEncoder final : public Policy {
 public:
  explicit BatchEncoder(std::string& message) : message_(message) {}

  Result<> warm_up() override { return {}; }
  Result<> compute_chunks(std::span<const PolicyInput> inputs,
                          std::span<PolicyChunk> /*chunks*/) override {
    python_protocol::encode_batch(inputs, message_);
    return {};
  }

 private:
  std::string& message_;
};

ClusterConfig make_recorded_config(const proto::RecordedRobot& robot) {
  ClusterConfig config;
  config.control.horizon = Duration{robot.horizon_ns()};
  std::ranges::transform(robot.joints(), std::back_inserter(config.policy.joints), decode_joint);
  config.policy.joints = widen_joints(config.policy.joints, robot.pool_joints());
  return config;
}

Result<> decode_requests() {
  proto::RecordedRobot robot;
  RETURN_IF_ERROR(read_framed_message(robot));
  const ClusterConfig config = make_recorded_config(robot);
  RETURN_IF_ERROR(validate_robot_options({.joints = config.policy.joints}));
  std::string message;
  python_protocol::encode_warm_up(config, message);
  RETURN_IF_ERROR(write_all(STDOUT_FILENO, message));

  InputReplayer replayer(SiteId{robot.site_id()}, RobotId{robot.robot_id()}, config.policy.joints);
  ImageDecodingPolicy policy(std::make_unique<BatchEncoder>(message), kMaxDecodedImageBytes);
  while (std::cin.peek() != EOF) {
    proto::ChunkRequest request;
    proto::Chunk chunk;
    RETURN_IF_ERROR(read_framed_message(request));
    RETURN_IF_ERROR(read_framed_message(chunk));
    const Result<InputFidelity> fidelity = replayer.rebuild_input(std::move(request), chunk);
    RETURN_IF_ERROR(fidelity);
    RETURN_IF_ERROR(write_all(STDOUT_FILENO, std::string(1, static_cast<char>(*fidelity))));
    if (*fidelity != InputFidelity::kNone) {
      PolicyChunk unused_chunk;
      RETURN_IF_ERROR(policy.compute_chunks({&replayer.get_input(), 1}, {&unused_chunk, 1}));
      if (!policy.get_input_faults().empty()) {
        return Error{policy.get_input_faults().front().message};
      }
      RETURN_IF_ERROR(write_all(STDOUT_FILENO, message));
    }
  }
  return {};
}

}  // namespace

void add_decode_requests_command(CLI::App& app, const GlobalOptions& /*options*/) {
  // The empty group hides it from --help.
  set_action(*app.add_subcommand("decode-requests")->group(""), decode_requests);
}

}  // namespace fleetbrain
