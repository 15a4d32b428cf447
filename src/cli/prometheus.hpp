// Metrics in the text format of Prometheus, or as JSON.
#pragma once

#include <fmt/core.h>

#include <chrono>
#include <deque>
#include <map>

#include "cli/output.hpp"

namespace fablock::cli {

using Labels = std::map<std::string, std::string>;

struct Sample {
  std::string suffix;  // Of the name, for the parts of a histogram.
  Labels labels;
  double value;
};

struct Family {
  std::string name;
  std::string type;
  std::string help;
  std::vector<Sample> samples;

  template <class Number>
  void add(const Labels& labels, Number value, const std::string& suffix = {}) {
    samples.push_back({suffix, labels, static_cast<double>(value)});
  }
  void add(const Labels& labels, std::chrono::nanoseconds value, const std::string& suffix = {}) {
    add(labels, std::chrono::duration<double>(value).count(), suffix);
  }
  // There is one more count than there are bounds.
  void add_histogram(const Labels& labels, std::span<const std::chrono::nanoseconds> bounds,
                     const auto& counts, std::chrono::nanoseconds sum) {
    std::uint64_t so_far = 0;
    for (std::size_t i = 0; i <= bounds.size(); ++i) {
      Labels bucket = labels;
      bucket["le"] =
          i == bounds.size() ? "+Inf" : fmt::format("{}", std::chrono::duration<double>(bounds[i]).count());
      add(bucket, so_far += counts[i], "_bucket");
    }
    add(labels, sum, "_sum");
    add(labels, so_far, "_count");
  }
};

class Metrics {
 public:
  // Every series names its region, so that one scrape can hold several.
  explicit Metrics(std::string region) : region_(std::move(region)) {}

  Family& gauge(const std::string& name, const std::string& help) { return declare(name, "gauge", help); }
  Family& counter(const std::string& name, const std::string& help) { return declare(name, "counter", help); }
  Family& histogram(const std::string& name, const std::string& help) {
    return declare(name, "histogram", help);
  }

  std::string to_text() const {
    std::string text;
    for (const Family& family : families_) {
      text += fmt::format("# HELP {0} {1}\n# TYPE {0} {2}\n", family.name, family.help, family.type);
      for (const auto& [suffix, labels, value] : family.samples)
        text += fmt::format("{}{}{} {}\n", family.name, suffix, braces(with_region(labels)), value);
    }
    return text;
  }

  Json to_json() const {
    Json json;
    for (const Family& family : families_) {
      Json samples = Json::array();
      for (const auto& [suffix, labels, value] : family.samples)
        samples.push_back(
            {{"name", family.name + suffix}, {"labels", with_region(labels)}, {"value", value}});
      json[family.name] = {{"type", family.type}, {"help", family.help}, {"samples", std::move(samples)}};
    }
    return json;
  }

 private:
  Family& declare(const std::string& name, const std::string& type, const std::string& help) {
    families_.push_back({"fablock_" + name, type, help, {}});
    return families_.back();
  }

  Labels with_region(Labels labels) const { return labels.emplace("region", region_), labels; }

  // Values are printable ASCII already, so only quotes and backslashes could break out.
  static std::string braces(const Labels& labels) {
    std::string text;
    for (const auto& [name, value] : labels) {
      text.append(text.empty() ? "{" : ",").append(name).append("=\"");
      for (const char letter : value) text.append(letter == '"' || letter == '\\' ? "\\" : "") += letter;
      text += '"';
    }
    return text + '}';
  }

  const std::string region_;
  std::deque<Family> families_;
};

}  // namespace fablock::cli
