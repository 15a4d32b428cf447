// The columns of a dataset, and their values.
#pragma once

#include <variant>

#include "fablock/arrow.h"
#include "fablock/column.hpp"

namespace fablock {

namespace detail {
struct BatchData;
}  // namespace detail

inline constexpr std::size_t kMaxFields = 1024;
inline constexpr std::uint64_t kMinDatasetBytes = 8 << 10;

// Each type, and the Values that it takes. Any that is nullable also takes std::monostate.
//
//   bool                                           bool
//   int8 to int64, uint8 to uint64                 An integer that fits
//   float16, float32, float64                      double, or an integer
//   timestamp[s], [ms], [us], [ns], [us, tz=UTC]   An integer: so many of that unit since 1970
//   date32, date64                                 An integer: days since 1970, or those in milliseconds
//   decimal128(10, 2), and 32, 64 and 256          "12.34", "1E-2", an integer, or Arrow's Bytes
//   string, large_string                           UTF-8 text
//   binary, large_binary, fixed_size_binary[16]    Bytes
//   null                                           No other
struct Field {
  std::string name;
  std::string type;
  bool nullable = true;

  bool operator==(const Field&) const = default;
};

using Schema = std::vector<Field>;
using Value =
    std::variant<std::monostate, bool, std::int64_t, std::uint64_t, double, std::string_view, Bytes>;

// Numbers a dataset's rows. A number never names a second row, so a restore leaves a gap in them, and a new
// dataset starts past whatever the region has removed or lost. In a new region that is at 0.
using RowNumber = std::uint64_t;

// `schema` describes a record batch. A type that no dataset can hold is refused by name. Metadata is left
// out.
Result<Schema> import_schema(const ArrowSchema& schema);
// The caller releases `out`.
Result<> export_schema(const Schema& schema, ArrowSchema& out);

// A copy of consecutive rows, with their checksums verified. Its columns are those of its snapshot.
class Batch {
 public:
  explicit Batch(std::shared_ptr<const detail::BatchData> data) : data_(std::move(data)) {}

  RowNumber first() const noexcept;
  std::size_t size() const noexcept;

  // These throw Errc::out_of_range past the last column or row. Rows count from 0 in each batch.
  // Text and Bytes point into the batch. An integer is a uint64_t only if its type is unsigned.
  Value value(std::size_t column, std::size_t row) const;
  // Times in ISO 8601, and binary in hexadecimal. It is empty for a null.
  std::string text(std::size_t column, std::size_t row) const;

  // Shares the batch's memory. The caller releases `out`.
  void export_to(ArrowArray& out) const;

 private:
  std::shared_ptr<const detail::BatchData> data_;
};

}  // namespace fablock
