// Arrow's other layouts of the types that a dataset holds: views of strings, and dictionaries. Their values
// are copied into the plain layout.
#pragma once

#include <functional>

#include "packed/array.hpp"

namespace fablock::detail {

// What the copies of one call's batches may take. A few bytes of either layout can stand for gigabytes.
class Allowance {
 public:
  // Is told of a need that is over the allowance. It gives a higher one, or fails.
  using Raise = std::function<std::uint64_t(std::uint64_t needed)>;

  Allowance(std::uint64_t bytes, Raise raise) : allowed_(bytes), raise_(std::move(raise)) {}

  void take(std::uint64_t bytes) {
    if ((taken_ += bytes) > allowed_) allowed_ = raise_(taken_);
  }

 private:
  std::uint64_t taken_ = 0;
  std::uint64_t allowed_;
  Raise raise_;
};

class GatheredArray {
 public:
  // Its values count against the allowance, unless that is null.
  GatheredArray(const Type& type, Allowance* allowance);

  void add_nulls(std::size_t rows);
  // These take so many rows of the array, from `from` on. They are false if it is malformed.
  [[nodiscard]] bool add_views(const ArrowArray& views, std::size_t from, std::size_t rows);
  [[nodiscard]] bool add_entries(const Type& index_type, const ArrayView& indices, std::size_t rows,
                                 const ArrayView& dictionary, std::size_t entries);
  // For a dictionary of views.
  [[nodiscard]] bool add_entries(const Type& index_type, const ArrayView& indices, std::size_t rows,
                                 const ArrowArray& views);

  ArrayView view() const;

 private:
  void add(std::optional<Bytes> value);

  Allowance* allowance_;
  Array array_;
  std::vector<std::int64_t> offsets_;  // In place of the array's own, which could not pass 2 GiB.
};

}  // namespace fablock::detail
