#include "video/vp9_encoder.h"

#include <vpx/vp8cx.h>
#include <vpx/vpx_encoder.h>

#include <limits>

#include "support/common/check.h"
#include "video/vpx_context.h"

namespace fleetbrain {
namespace {

// libvpx's speed setting. A key frame is on the path of a failover, and a large frame delays its
// request. A small one can afford a search that saves 10%. See
// journal/decisions/policy/video_codec.md.
int select_speed(const YuvImage& image, bool is_key_frame) {
  constexpr int kMaxSmallPixelCount = 352 * 288;
  if (is_key_frame) {
    return 8;
  }
  return image.width * image.height <= kMaxSmallPixelCount ? 5 : 6;
}

// The error of a chroma sample reaches four pixels, so its step should be half of luma's. VP9
// allows no lower offset.
constexpr int kChromaQuantizerOffset = -15;

constexpr vpx_enc_frame_flags_t kInterFrameFlags =
    VP8_EFLAG_NO_REF_GF | VP8_EFLAG_NO_REF_ARF | VP8_EFLAG_NO_UPD_GF | VP8_EFLAG_NO_UPD_ARF;

}  // namespace

struct Vp9Encoder::Context : VpxContext {
  using VpxContext::VpxContext;

  Result<> start_encoder() {
    RETURN_IF_ERROR(check_status(vpx_codec_enc_config_default(vpx_codec_vp9_cx(), &settings, 0)));
    settings.g_w = width;
    settings.g_h = height;
    settings.g_timebase = {1, 10};
    settings.g_threads = 1;
    settings.g_lag_in_frames = 0;
    // Probabilities and motion vectors then do not carry over from the previous frame.
    settings.g_error_resilient = VPX_ERROR_RESILIENT_DEFAULT;
    settings.kf_mode = VPX_KF_DISABLED;
    // The caller fixes the quantizer, but VPX_CBR would also shorten the search, which costs 4%.
    // The other modes insert key frames at kf_max_dist despite kf_mode.
    settings.rc_end_usage = VPX_VBR;
    settings.kf_max_dist = std::numeric_limits<int>::max();
    settings.rc_dropframe_thresh = 0;
    RETURN_IF_ERROR(check_status(vpx_codec_enc_init(&codec, vpx_codec_vp9_cx(), &settings, 0)));
    RETURN_IF_ERROR(
        check_status(vpx_codec_control(&codec, VP9E_SET_DELTA_Q_UV, kChromaQuantizerOffset)));
    RETURN_IF_ERROR(check_status(vpx_codec_control(&codec, VP9E_SET_TILE_COLUMNS, 0)));
    return check_status(vpx_codec_control(&codec, VP9E_SET_AQ_MODE, 0));
  }

  Result<> encode_frame(const YuvImage& source, const YuvImage* reference, int quantizer,
                        std::string& output) {
    settings.rc_min_quantizer = settings.rc_max_quantizer = quantizer;
    RETURN_IF_ERROR(check_status(vpx_codec_enc_config_set(&codec, &settings)));
    const bool is_key_frame = reference == nullptr;
    RETURN_IF_ERROR(check_status(
        vpx_codec_control(&codec, VP8E_SET_CPUUSED, select_speed(source, is_key_frame))));
    if (!is_key_frame) {
      RETURN_IF_ERROR(load_reference(*reference));
    }
    const vpx_image_t image = wrap_image(source);
    RETURN_IF_ERROR(check_status(
        vpx_codec_encode(&codec, &image, frame_count++, /*duration=*/1,
                         is_key_frame ? VPX_EFLAG_FORCE_KF : kInterFrameFlags, VPX_DL_REALTIME)));
    vpx_codec_iter_t iterator = nullptr;
    const vpx_codec_cx_pkt_t* const packet = vpx_codec_get_cx_data(&codec, &iterator);
    if (packet == nullptr || packet->kind != VPX_CODEC_CX_FRAME_PKT) {
      return Error{"libvpx returned no frame"};
    }
    output.assign(static_cast<const char*>(packet->data.frame.buf), packet->data.frame.sz);
    return {};
  }

  vpx_codec_enc_cfg_t settings{};
  vpx_codec_pts_t frame_count = 0;
};

Vp9Encoder::Vp9Encoder() = default;
Vp9Encoder::~Vp9Encoder() = default;

Result<> Vp9Encoder::encode_frame(const YuvImage& source, const YuvImage* reference, int quantizer,
                                  std::string& output, YuvImage& reconstruction) {
  // A context is reused only after a success.
  std::unique_ptr<Context> context = std::move(context_);
  if (context == nullptr || !context->has_size_of(source)) {
    context = std::make_unique<Context>(source);
    RETURN_IF_ERROR(context->start_encoder());
    // The first frame allocates the buffer that a reference is loaded into.
    if (reference != nullptr) {
      RETURN_IF_ERROR(context->encode_frame(source, nullptr, kMaxQuantizer, output));
    }
  }
  RETURN_IF_ERROR(context->encode_frame(source, reference, quantizer, output));
  reconstruction.resize_planes({.height = source.height, .width = source.width});
  RETURN_IF_ERROR(context->save_reference(reconstruction));
  context_ = std::move(context);
  return {};
}

}  // namespace fleetbrain
