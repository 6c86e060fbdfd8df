#pragma once

#include <prometheus/metric_family.h>

#include <span>
#include <string_view>

namespace fleetbrain {

using Labels = std::vector<prometheus::ClientMetric::Label>;

// The series of one scrape.
class MetricList {
 public:
  // A name that ends in "_total" is a counter, and any other is a gauge.
  template <typename Value>
  void add_metric(const std::string& name, std::string_view help, Value value, Labels labels = {}) {
    const auto type =
        name.ends_with("_total") ? prometheus::MetricType::Counter : prometheus::MetricType::Gauge;
    prometheus::ClientMetric& metric = add_series(name, help, type, std::move(labels));
    metric.counter.value = metric.gauge.value = static_cast<double>(value);
  }
  // `counts` is not cumulative, and has one entry more than `bounds`.
  void add_histogram(const std::string& name, std::string_view help, std::span<const double> bounds,
                     std::span<const std::uint64_t> counts, double sum, Labels labels);

  [[nodiscard]] std::string serialize_metrics() const;

 private:
  prometheus::ClientMetric& add_series(const std::string& name, std::string_view help,
                                       prometheus::MetricType type, Labels labels);

  std::vector<prometheus::MetricFamily> families_;
};

}  // namespace fleetbrain
