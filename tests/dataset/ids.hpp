// Datasets of samples, seen as the ids that they hold.
#pragma once

#include <gmock/gmock.h>

#include <numeric>

#include "sim/check/samples.hpp"

namespace fablock::test {

using sim::append_samples;
using sim::submit_samples;
using Ids = std::vector<sim::SampleId>;

inline Ids ids_from(sim::SampleId first, sim::SampleId end) {
  Ids ids(end - first);
  std::iota(ids.begin(), ids.end(), first);
  return ids;
}

inline Ids operator+(Ids left, const Ids& right) {
  left.insert(left.end(), right.begin(), right.end());
  return left;
}

inline Ids ids_in(const Snapshot& snapshot) {
  Ids ids;
  for (const auto& [row, id] : sim::read_samples(snapshot).value()) ids.push_back(id);
  EXPECT_EQ(snapshot.count().value(), ids.size());
  return ids;
}

inline Ids ids_in(const DatasetReader& dataset, const Selection& selection = {}) {
  return ids_in(dataset.snapshot(selection).value());
}

inline Dataset samples(const Table& table, std::uint64_t size, std::string_view name = "events") {
  return Dataset::open(table, name, sim::sample_schema(), size).value();
}

inline void append_singly(const Dataset& dataset, sim::SampleId first, sim::SampleId end) {
  for (sim::SampleId id = first; id < end; ++id) append_samples(dataset, id, 1).value();
}

template <class Outcome>
std::string refusal(const Outcome& outcome, Errc code = Errc::invalid_argument) {
  EXPECT_TRUE(outcome.is(code));
  try {
    outcome.value();
  } catch (const Error& error) {
    return error.what();
  }
  return {};
}

}  // namespace fablock::test
