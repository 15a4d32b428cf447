// The columns that were added to a dataset after it was made. They lie in its annex, as a list that only
// grows, in two copies. A tag in the dataset's heads says how many there are, and writing that commits one.
//
// No row is rewritten. A block has the columns up to the last that it has values for, and a loose row names
// each added one that it has.
#pragma once

#include "column/annex.hpp"
#include "packed/type.hpp"

namespace fablock::detail {

class AddedColumns {
 public:
  // `seed` is the dataset's, for checksums.
  AddedColumns(const Ring& log, std::uint64_t seed)
      : log_(log), place_(annex_of(log).added_columns), seed_(seed) {}

  // As many as either copy has intact. The last may not have been committed.
  Schema read() const;
  // It fences. Fails with Errc::pool_full if they do not fit.
  void write(const Shape& shape) const;
  bool has_both_copies(const Shape& shape) const;

 private:
  std::vector<std::byte> encode(const Shape& shape) const;
  std::vector<std::byte> read_copy(std::size_t copy, std::size_t size) const;

  const Ring& log_;
  const Extent place_;
  const std::uint64_t seed_;
};

}  // namespace fablock::detail
