// Reading another library's record batches where they lie.
#pragma once

#include <functional>

#include "dataset/arrow_gather.hpp"

namespace fablock::detail {

// Its calls fail with Errc::invalid_argument, naming the column, unless the dataset can hold what they are
// given.
class Importer {
 public:
  using ShapeFor = std::function<const Shape&(const ArrowSchema&)>;

  Importer(const Shape& shape, const ArrowSchema& schema);
  static Importer of(ArrowArrayStream& batches, const ShapeFor& shape_for);

  const Shape& shape() const { return shape_; }
  // For a batch with a schema of its own, in a stream that has declared one.
  void require_columns_of(const Importer& declared) const;

  // In the dataset's order of columns.
  Slice view(const ArrowArray& batch, Allowance& allowance) const;

 private:
  // How the batches give a column.
  struct Given {
    std::optional<std::size_t> child{};  // With none, every row is null.
    bool large = false;
    bool only_nulls = false;
    bool as_views = false;
    std::optional<Type> index_type{};  // Of a dictionary.
  };
  class Reading;

  const Shape& shape_;
  std::int64_t children_;
  std::vector<Given> given_;  // For each of the dataset's columns.
};

// The result releases the schema when it goes.
std::shared_ptr<const ArrowSchema> schema_of(ArrowArrayStream& batches);
// Whether it has a column that the shape lacks.
bool names_a_stranger(const Shape& shape, const ArrowSchema& schema);

[[noreturn]] void fail_stream(std::string_view cause);
// Fails with the stream's own message unless the status is 0.
void check_stream(ArrowArrayStream& batches, int status);

}  // namespace fablock::detail
