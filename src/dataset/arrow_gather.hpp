// Arrow's other layouts of the types that a dataset holds: views of strings, and dictionaries. Their values
// are copied into the plain layout.
#pragma once

#include "packed/array.hpp"

namespace fablock::detail {

class GatheredArray {
 public:
  explicit GatheredArray(const Type& type);

  void add_nulls(std::size_t rows);
  // These take so many rows of the array, from `from` on. They are false if it is malformed.
  [[nodiscard]] bool add_views(const ArrowArray& views, std::size_t from, std::size_t rows);
  [[nodiscard]] bool add_entries(const Type& index_type, const ArrayView& indices, std::size_t rows,
                                 const ArrayView& dictionary, std::size_t entries);

  ArrayView view() const;

 private:
  void add(std::optional<Bytes> value);

  Array array_;
  std::vector<std::int64_t> offsets_;  // In place of the array's own, which could not pass 2 GiB.
};

}  // namespace fablock::detail
