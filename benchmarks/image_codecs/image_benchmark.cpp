// Times the compression of three cameras at 20 Hz, on the session thread and ahead of the request
// on another, and their decoding. The budget is 1/16 of the raw size. Then times a request that
// is due at once, as after a failover, with JPEG and with both kinds of video frame.

#include <algorithm>
#include <cstdio>
#include <thread>

#include "fixtures/test_image.h"
#include "fixtures/test_video.h"
#include "policy/images/jpeg_decoder.h"
#include "policy/images/observation_decoder.h"
#include "protocol/conversion.h"
#include "robot/observation/observation_pipeline.h"
#include "robot/platform/robot_socket.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

constexpr int kRequestCount = 100;

void print_quantiles(std::vector<Duration>& durations) {
  std::ranges::sort(durations);
  std::printf(" %.2f, %.2f |", 1e3 * to_seconds(durations[durations.size() / 2]),
              1e3 * to_seconds(durations[durations.size() * 9 / 10]));
}

// Returns the time inside the pipeline's functions.
Duration wait_until_prepared(ObservationPipeline& pipeline, const UpcomingRequest& request,
                             RobotSocket& socket) {
  for (Duration busy_time{};;) {
    const RobotTime now = read_robot_clock();
    const bool is_ready = pipeline.prepare_observation(now, request);
    busy_time += read_robot_clock() - now;
    if (is_ready && now >= request.send_time) {
      return busy_time;
    }
    const RobotTime deadline = is_ready ? request.send_time : pipeline.take_deadline();
    socket.wait_for_input(std::min(deadline, now + 1s) - now);
  }
}

void measure_shape(const std::vector<std::uint32_t>& shape, bool is_prepared_early) {
  RuntimeOptions options{.jpeg = {{"a", "b", "c"}}};
  std::vector<Tensor> images(options.jpeg.tensor_names.size());
  std::ranges::transform(options.jpeg.tensor_names, images.begin(),
                         [&](const std::string& name) { return make_test_image(name, shape); });
  for (Tensor& image : images) {
    image.capture_time = RobotTime::max();
  }
  UpcomingRequest request{.byte_budget = images.size() * images[0].data.size() / 16};
  options.capture_observation = [&](std::vector<Tensor>& tensors) {
    if (tensors.empty()) {
      tensors.swap(images);
    }
  };
  RobotSocket socket = *RobotSocket::open_socket();
  ObservationPipeline pipeline(options, [&] { socket.interrupt_wait(); });
  JpegEncoder encoder;
  Tensor jpeg;
  Tensor decoded;
  std::array<std::vector<Duration>, 3> columns;
  for (int index = 0; index < kRequestCount; ++index) {
    request.send_time = read_robot_clock() + 50ms;
    const Duration busy_time =
        is_prepared_early ? wait_until_prepared(pipeline, request, socket) : 0ns;
    std::this_thread::sleep_for(request.send_time - read_robot_clock());
    google::protobuf::RepeatedPtrField<proto::Tensor> output;
    const RobotTime start_time = read_robot_clock();
    CHECK(pipeline.take_observation(request.byte_budget, output));
    const RobotTime send_time = read_robot_clock();
    std::size_t sent_bytes = 0;
    for (proto::Tensor& tensor : output) {
      CHECK(decode_tensor(tensor, jpeg) && decompress_image(jpeg, decoded));
      sent_bytes += jpeg.data.size();
    }
    CHECK(sent_bytes <= request.byte_budget);
    columns[0].push_back(busy_time + (send_time - start_time));
    columns[1].push_back(send_time - request.send_time);
    columns[2].push_back(read_robot_clock() - send_time);
  }
  std::printf("| %u x %u x %u | %s |", shape[0], shape[1], shape[2],
              is_prepared_early ? "ahead" : "inline");
  std::ranges::for_each(columns, print_quantiles);
  std::puts("");
}

void measure_due_request(const std::vector<std::uint32_t>& shape, ImageEncoding encoding) {
  constexpr int kFrameCount = 30;
  std::vector<Tensor> images;
  RuntimeOptions options{.capture_observation = [&](auto& tensors) { tensors.swap(images); },
                         .video = {{"camera"}, 75, 75}};
  options.video.tensor_names.resize(3, "camera");
  RobotSocket socket = *RobotSocket::open_socket();
  ObservationPipeline pipeline(options, [&] { socket.interrupt_wait(); });
  CHECK(pipeline.start_threads());
  UpcomingRequest request{.encoding = {.is_video = encoding != ImageEncoding::kJpeg}};
  const ObservationDecoder decoder(kMaxDecodedImageBytes);
  VideoDecoder video_decoder;
  std::array<std::vector<Duration>, 2> columns;
  for (int index = 0; index < kFrameCount; ++index) {
    images = {render_scene(shape, index), render_scene(shape, index, 1), render_scene(shape, 0, 2)};
    images[2].capture_time = RobotTime::max();
    request.send_time = read_robot_clock();
    wait_until_prepared(pipeline, request, socket);
    google::protobuf::RepeatedPtrField<proto::Tensor> output;
    CHECK(pipeline.take_observation(request.byte_budget, output));
    const RobotTime send_time = read_robot_clock();
    std::vector<Tensor> tensors;
    for (proto::Tensor& tensor : output) {
      CHECK(decode_tensor(tensor, tensors.emplace_back()));
    }
    ObservationVideo video{video_decoder, request.encoding.reference.get()};
    CHECK(decoder.decode_tensors(std::move(tensors), &video));
    columns[0].push_back(send_time - request.send_time);
    columns[1].push_back(read_robot_clock() - send_time);
    if (encoding == ImageEncoding::kInterFrame) {
      request.encoding.reference = pipeline.take_frame().picture;
    }
  }
  constexpr std::array kNames = {"raw", "JPEG", "key frame", "inter frame"};
  std::printf("| %u x %u x %u | %s |", shape[0], shape[1], shape[2],
              kNames.at(static_cast<std::size_t>(encoding)));
  std::ranges::for_each(columns, print_quantiles);
  std::puts("");
}

}  // namespace
}  // namespace fleetbrain

int main() {
  std::puts(
      "Milliseconds: median, p90\n| Shape | Mode | Session thread busy | Request late | Decoding "
      "|");
  for (const std::vector<std::uint32_t>& shape :
       {std::vector<std::uint32_t>{224, 224, 3}, {3, 224, 224}, {480, 640, 3}, {1080, 1920, 3}}) {
    fleetbrain::measure_shape(shape, /*is_prepared_early=*/false);
    fleetbrain::measure_shape(shape, /*is_prepared_early=*/true);
  }
  std::puts("\n| Shape | Due request | Encoding | Decoding |");
  for (const std::vector<std::uint32_t>& shape :
       {std::vector<std::uint32_t>{224, 224, 3}, {480, 640, 3}, {1080, 1920, 3}}) {
    using enum fleetbrain::ImageEncoding;
    for (const fleetbrain::ImageEncoding encoding : {kJpeg, kKeyFrame, kInterFrame}) {
      fleetbrain::measure_due_request(shape, encoding);
    }
  }
}
