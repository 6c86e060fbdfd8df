#include "server/metric_list.h"

#include <prometheus/text_serializer.h>

#include <algorithm>
#include <limits>
#include <sstream>

namespace fleetbrain {

prometheus::ClientMetric& MetricList::add_series(const std::string& name, std::string_view help,
                                                 prometheus::MetricType type, Labels labels) {
  auto family = std::ranges::find(families_, name, &prometheus::MetricFamily::name);
  if (family == families_.end()) {
    family = families_.insert(family, {name, std::string(help), type});
  }
  prometheus::ClientMetric& metric = family->metric.emplace_back();
  metric.label = std::move(labels);
  return metric;
}

void MetricList::add_histogram(const std::string& name, std::string_view help,
                               std::span<const double> bounds,
                               std::span<const std::uint64_t> counts, double sum, Labels labels) {
  auto& histogram =
      add_series(name, help, prometheus::MetricType::Histogram, std::move(labels)).histogram;
  histogram.sample_sum = sum;
  for (std::size_t index = 0; index < counts.size(); ++index) {
    histogram.sample_count += counts[index];
    histogram.bucket.push_back(
        {histogram.sample_count,
         index < bounds.size() ? bounds[index] : std::numeric_limits<double>::infinity()});
  }
}

std::string MetricList::serialize_metrics() const {
  std::ostringstream stream;
  prometheus::TextSerializer().Serialize(stream, families_);
  return stream.str();
}

}  // namespace fleetbrain
