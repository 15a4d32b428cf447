// The columns that a handle's program is known to be written for: the dataset's original ones, and then the
// added ones that it has named in its schema or to add_column(), in the order in which it named them.
//
// Other programs may have added other columns first. So a row of plain values goes by this order, unless it
// has more values than there are such columns. It then goes by the dataset's order. If the orders differ, and
// the program gave no schema or named the columns out of their order, it may mean either, and the row is
// refused.
#pragma once

#include <atomic>
#include <mutex>
#include <set>

#include "packed/type.hpp"

namespace fablock::detail {

// Thread-safe.
class OwnColumns {
 public:
  // The handle was opened with the first so many columns of that shape.
  void declare(const Shape& shape, std::size_t columns);
  void add(const Shape& shape, std::size_t column);

  bool was_declared() const { return was_declared_; }
  // Their places in the shape.
  std::vector<std::size_t> places(const Shape& shape) const;
  // The places of the values of a row that has so many. It is empty if the row goes by the dataset's order.
  std::vector<std::size_t> places_of_row(const Shape& shape, std::size_t values) const;

  // Whether this handle has already asked the region for columns with the names of a row's fields.
  bool has_looked_for(const std::vector<std::string>& fields) const;
  void note_look_for(std::vector<std::string> fields);

 private:
  mutable std::mutex mutex_;
  std::vector<std::string> added_;
  std::set<std::vector<std::string>> looked_for_;
  std::atomic<bool> is_out_of_order_{false};
  bool was_declared_ = false;
};

}  // namespace fablock::detail
