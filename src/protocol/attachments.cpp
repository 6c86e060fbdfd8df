#include "protocol/attachments.h"

#include <algorithm>
#include <cmath>

#include "support/common/check.h"
#include "support/common/text.h"

namespace fleetbrain {
namespace {

constexpr Duration kMaxOutputOffset = 1min;

Result<> validate_output(const OutputSeries& output) {
  if (!is_valid_name(output.name)) {
    return Error{"output name \"" + output.name.substr(0, kMaxNameLength) + "\" is not 1 to " +
                 std::to_string(kMaxNameLength) + R"( letters, digits, "_" and "-")"};
  }
  const auto make_error = [&](const std::string& problem) {
    return Error{"output \"" + output.name + "\" has " + problem};
  };
  const std::vector<OutputSample>& samples = output.samples;
  if (samples.empty() || samples.size() > kMaxOutputSampleCount) {
    return make_error(std::to_string(samples.size()) + " samples, expected 1 to " +
                      std::to_string(kMaxOutputSampleCount));
  }
  if (!std::ranges::is_sorted(samples, {}, &OutputSample::offset) || samples.front().offset < 0ns ||
      samples.back().offset > kMaxOutputOffset) {
    return make_error("times that do not ascend within 0 to " +
                      std::to_string(kMaxOutputOffset / 1s) + " s");
  }
  const auto is_finite = [](const OutputSample& sample) { return std::isfinite(sample.value); };
  return std::ranges::all_of(samples, is_finite) ? Result<>{}
                                                 : make_error("a value that is not finite");
}

}  // namespace

Result<> validate_attachments(std::span<const OutputSeries> outputs, std::string_view state) {
  if (state.size() > kMaxPolicyStateBytes) {
    return Error{"policy state has " + std::to_string(state.size()) + " bytes, expected at most " +
                 std::to_string(kMaxPolicyStateBytes)};
  }
  if (outputs.size() > kMaxOutputCount) {
    return Error{"chunk has " + std::to_string(outputs.size()) + " outputs, expected at most " +
                 std::to_string(kMaxOutputCount)};
  }
  for (const OutputSeries& output : outputs) {
    RETURN_IF_ERROR(validate_output(output));
    if (std::ranges::count(outputs, output.name, &OutputSeries::name) > 1) {
      return Error{"chunk has two outputs named \"" + output.name + "\""};
    }
  }
  return {};
}

void encode_outputs(std::span<const OutputSeries> outputs, proto::Chunk& message) {
  for (const OutputSeries& output : outputs) {
    proto::OutputSeries& series = *message.add_outputs();
    series.set_name(output.name);
    for (const OutputSample& sample : output.samples) {
      series.add_offsets_us(static_cast<std::uint32_t>(sample.offset / 1us));
      series.add_values(sample.value);
    }
  }
}

Result<> decode_outputs(const proto::Chunk& message, std::vector<OutputSeries>& outputs) {
  outputs.resize(message.outputs_size());
  auto output = outputs.begin();
  for (const proto::OutputSeries& series : message.outputs()) {
    if (series.offsets_us_size() != series.values_size()) {
      return Error{"output has " + std::to_string(series.offsets_us_size()) + " times for " +
                   std::to_string(series.values_size()) + " values"};
    }
    output->name = series.name();
    output->samples.clear();
    for (int index = 0; index < series.values_size(); ++index) {
      output->samples.push_back({1us * series.offsets_us(index), series.values(index)});
    }
    ++output;
  }
  return validate_attachments(outputs, message.policy_state().data());
}

}  // namespace fleetbrain
