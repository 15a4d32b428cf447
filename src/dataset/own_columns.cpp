#include "dataset/own_columns.hpp"

#include <algorithm>
#include <numeric>

#include "platform/fail.hpp"

namespace fablock::detail {

void OwnColumns::declare(const Shape& shape, std::size_t columns) {
  was_declared_ = true;
  for (std::size_t column = shape.original(); column < columns; ++column) add(shape, column);
}

void OwnColumns::add(const Shape& shape, std::size_t column) {
  const std::string& name = shape.schema[column].name;
  const std::scoped_lock lock(mutex_);
  if (column < shape.original() || std::ranges::find(added_, name) != added_.end()) return;
  if (column != shape.original() + added_.size()) is_out_of_order_ = true;
  added_.push_back(name);
}

std::vector<std::size_t> OwnColumns::places(const Shape& shape) const {
  std::vector<std::size_t> places(shape.original());
  std::iota(places.begin(), places.end(), 0);
  const std::scoped_lock lock(mutex_);
  // The shape may be from before another thread added the last of them.
  for (const std::string& name : added_) {
    const std::optional<std::size_t> place = shape.find(name);
    if (!place) break;
    places.push_back(*place);
  }
  return places;
}

std::vector<std::size_t> OwnColumns::places_of_row(const Shape& shape, std::size_t values) const {
  if (!is_out_of_order_ || values <= shape.original()) return {};
  std::vector<std::size_t> own = places(shape);
  own.resize(values <= own.size() ? values : 0);
  if (was_declared_ && std::ranges::is_sorted(own)) return own;
  for (std::size_t value = 0; value < own.size(); ++value) {
    if (own[value] == value) continue;
    fail(Errc::invalid_argument, "value ", value + 1, " of the row may be for column '",
         shape.schema[value].name, "', which has that place, or for '", shape.schema[own[value]].name,
         "', which this handle added: give the values by name, or open the dataset with its whole schema");
  }
  return {};
}

bool OwnColumns::has_looked_for(const std::vector<std::string>& fields) const {
  const std::scoped_lock lock(mutex_);
  return looked_for_.contains(fields);
}

void OwnColumns::note_look_for(std::vector<std::string> fields) {
  const std::scoped_lock lock(mutex_);
  looked_for_.insert(std::move(fields));
}

}  // namespace fablock::detail
