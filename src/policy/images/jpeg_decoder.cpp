#include "policy/images/jpeg_decoder.h"

#include <algorithm>
#include <array>
#include <csetjmp>
#include <cstdio>
#include <numeric>

// These need <cstdio> first.
#include <jerror.h>
#include <jpeglib.h>

#include "protocol/jpeg_codec.h"
#include "support/common/check.h"

namespace fleetbrain {
namespace {

// Returns whether runs of one value account for the `skipped_count` bytes that libjpeg has skipped
// in `data`, which ends before a marker. The count includes bytes before earlier restart markers,
// for which libjpeg gives no warning if its bit buffer has already reached the marker.
bool is_constant_padding(std::string_view data, std::size_t skipped_count) {
  std::array<std::size_t, 256> counts_by_value{};
  for (std::size_t end = data.size(); end > 0; --end) {
    const bool is_before_marker =
        end == data.size() || (end + 1 < data.size() && data[end] == '\xFF' && data[end + 1] != 0);
    if (const char value = data[end - 1]; is_before_marker && value != '\xFF') {
      std::size_t& count = counts_by_value[static_cast<unsigned char>(value)];
      count += end - (data.find_last_not_of(value, end - 1) + 1);
      if (count >= skipped_count) {
        return true;
      }
    }
  }
  return false;
}

// Returns whether `data` has a marker that is not a restart marker.
bool has_segment_marker(std::string_view data) {
  return std::ranges::adjacent_find(data, [](unsigned char prefix, unsigned char code) {
           return prefix == 0xFF && code != 0 && code != 0xFF && (code & 0xF8) != JPEG_RST0;
         }) != data.end();
}

// Returns whether `ac_table` may encode a smooth area as a run of the byte `value`. Zero bits are
// the table's first code, which must then end the block. Other values need an optimized table.
bool can_encode_as_run(const JHUFF_TBL& ac_table, char value) {
  constexpr int kEndOfBlockSymbol = 0;
  constexpr int kStandardSymbolCount = 162;
  return value == 0 ? ac_table.huffval[0] == kEndOfBlockSymbol
                    : std::accumulate(std::begin(ac_table.bits) + 1, std::end(ac_table.bits), 0) !=
                          kStandardSymbolCount;
}

// Decodes one file. A reused decoder would keep the tables of a file that another robot has sent.
// TurboJPEG's interface reports only the first warning, and allows 500 scans.
class JpegDecoder {
 public:
  explicit JpegDecoder(const ImageLayout& layout)
      : layout_(layout), row_(static_cast<std::size_t>(layout.width) * layout.channel_count) {
    state_.err = jpeg_std_error(&errors_);
    state_.client_data = this;
    errors_.error_exit = [](j_common_ptr state) { get_decoder(state).abort_with_library_error(); };
    errors_.emit_message = [](j_common_ptr state, int level) {
      if (level < 0) {
        get_decoder(state).check_warning();
      }
    };
    progress_.progress_monitor = [](j_common_ptr state) { get_decoder(state).check_scan_count(); };
  }
  JpegDecoder(const JpegDecoder&) = delete;
  JpegDecoder& operator=(const JpegDecoder&) = delete;
  ~JpegDecoder() { jpeg_destroy_decompress(&state_); }

  // libjpeg returns from an error by longjmp, so no object with a destructor may span its calls.
  Result<> decode_file(std::string_view file, std::string& pixels) {
    if (setjmp(error_target_) != 0) {
      return Error{problem_};
    }
    unchecked_data_ = file;
    jpeg_create_decompress(&state_);
    state_.progress = &progress_;
    jpeg_mem_src(&state_, reinterpret_cast<const unsigned char*>(file.data()), file.size());
    jpeg_read_header(&state_, TRUE);
    consume_read_data();
    if (std::cmp_not_equal(state_.image_height, layout_.height) ||
        std::cmp_not_equal(state_.image_width, layout_.width)) {
      return Error{"is a JPEG file with height=" + std::to_string(state_.image_height) +
                   " and width=" + std::to_string(state_.image_width)};
    }
    // The arithmetic decoder gives no warning for missing data.
    if (state_.arith_code) {
      return Error{"is a JPEG file with arithmetic coding, expected Huffman coding"};
    }
    state_.out_color_space = layout_.channel_count == 1 ? JCS_GRAYSCALE : JCS_RGB;
    jpeg_start_decompress(&state_);
    has_single_scan_ = !jpeg_has_multiple_scans(&state_);
    pixels.resize(layout_.get_byte_count());
    while (state_.output_scanline < state_.output_height) {
      read_row(reinterpret_cast<JSAMPLE*>(pixels.data()));
    }
    jpeg_finish_decompress(&state_);
    return {};
  }

 private:
  static JpegDecoder& get_decoder(j_common_ptr state) {
    return *static_cast<JpegDecoder*>(state->client_data);
  }

  void read_row(JSAMPLE* pixels) {
    const std::size_t row_index = state_.output_scanline;
    JSAMPLE* row = layout_.is_planar ? row_.data() : pixels + row_index * row_.size();
    jpeg_read_scanlines(&state_, &row, 1);
    if (layout_.is_planar) {
      separate_channels(layout_, row_index, row, pixels);
    }
  }

  // Returns the bytes that libjpeg has read since the previous call.
  std::string_view consume_read_data() {
    const std::string_view data =
        unchecked_data_.substr(0, unchecked_data_.size() - state_.src->bytes_in_buffer);
    unchecked_data_.remove_prefix(data.size());
    return data;
  }

  // Aborts if libjpeg has decoded pixels from the run at the end of `data`, of which it has skipped
  // `skipped_count` bytes. A truncated file with padding and an end marker has that form.
  void check_decoded_padding(std::string_view data, std::size_t skipped_count) {
    // libjpeg's bit buffer (8 bytes), and a block of 63 equal coefficients of 3 bits.
    constexpr std::size_t kMaxDecodedRunSize = 8 + 24;
    const std::size_t run_size = data.size() - (data.find_last_not_of(data.back()) + 1);
    if (!has_single_scan_ || run_size <= skipped_count + kMaxDecodedRunSize ||
        has_segment_marker(data)) {
      return;
    }
    for (int index = 0; index < state_.comps_in_scan; ++index) {
      const int table_index = state_.cur_comp_info[index]->ac_tbl_no;
      if (!can_encode_as_run(*state_.ac_huff_tbl_ptrs[table_index], data.back())) {
        problem_ = "is a truncated JPEG file with " + std::to_string(run_size) +
                   " bytes of padding in place of pixel data";
        std::longjmp(error_target_, 1);
      }
    }
  }

  // Accepts the deviations of cameras that change no pixel. Padding in place of the end marker is
  // refused, because a truncated file in a buffer of fixed size has that form. Skipped bytes other
  // than padding are the only sign that corrupt data has filled the image early.
  void check_warning() {
    const int code = errors_.msg_code;
    bool is_padding = false;
    if (code == JWRN_EXTRANEOUS_DATA && !has_reached_end_) {
      const std::string_view data = consume_read_data();
      const auto skipped_count = static_cast<std::size_t>(errors_.msg_parm.i[0]);
      is_padding = is_constant_padding(data, skipped_count);
      if (is_padding) {
        check_decoded_padding(data, skipped_count);
      }
    }
    const bool is_harmless = is_padding || code == JWRN_JFIF_MAJOR || code == JWRN_NOT_SEQUENTIAL ||
                             (code == JWRN_JPEG_EOF && has_single_scan_);
    if (!is_harmless || has_reached_end_) {
      abort_with_library_error();
    }
    has_reached_end_ = code == JWRN_JPEG_EOF;
  }

  void check_scan_count() {
    if (state_.input_scan_number > kMaxJpegScanCount) {
      problem_ = "is a JPEG file with more than " + std::to_string(kMaxJpegScanCount) + " scans";
      std::longjmp(error_target_, 1);
    }
  }

  [[noreturn]] void abort_with_library_error() {
    std::array<char, JMSG_LENGTH_MAX> message{};
    errors_.format_message(reinterpret_cast<j_common_ptr>(&state_), message.data());
    problem_ = std::string("is not a valid JPEG file: ") + message.data();
    std::longjmp(error_target_, 1);
  }

  ImageLayout layout_;
  std::vector<JSAMPLE> row_;
  jpeg_decompress_struct state_{};
  jpeg_error_mgr errors_{};
  jpeg_progress_mgr progress_{};
  std::jmp_buf error_target_{};
  std::string problem_;
  std::string_view unchecked_data_;
  bool has_single_scan_ = false;
  bool has_reached_end_ = false;
};

}  // namespace

Result<> decompress_image(const Tensor& jpeg, Tensor& output) {
  const Result<ImageLayout> layout = parse_image_layout(jpeg);
  RETURN_IF_ERROR(layout);
  output = {jpeg.name, ElementType::kUint8, jpeg.shape, std::move(output.data)};
  const Result<> result = JpegDecoder(*layout).decode_file(jpeg.data, output.data);
  return result ? result : make_image_error(jpeg, result.error().message);
}

}  // namespace fleetbrain
