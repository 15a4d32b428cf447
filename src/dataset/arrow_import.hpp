// Reading another library's record batches where they lie.
#pragma once

#include "packed/array.hpp"

namespace fablock::detail {

// Its calls fail with Errc::invalid_argument, naming the column, unless the dataset can hold what they are
// given.
class Importer {
 public:
  Importer(const Shape& shape, const ArrowSchema& schema);
  static Importer of(const Shape& shape, ArrowArrayStream& batches);

  // In the dataset's order of columns.
  Slice view(const ArrowArray& batch) const;

 private:
  struct Source {
    std::size_t child = 0;
    bool large = false;
  };

  ArrayView view(std::size_t column, const ArrowArray& batch) const;

  const Shape& shape_;
  std::vector<Source> sources_;  // For each of the dataset's columns.
};

[[noreturn]] void fail_stream(std::string_view cause);
// Fails with the stream's own message unless the status is 0.
void check_stream(ArrowArrayStream& batches, int status);

}  // namespace fablock::detail
