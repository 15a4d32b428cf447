// Retention, for C.
#include "fablock/retention.h"

#include "c/boundary.hpp"
#include "c/dataset.hpp"

using namespace fablock;
using namespace fablock::c;
using std::chrono::nanoseconds;

namespace {

Retention retention_at(const fablock_retention* given) {
  Retention retention;
  if (given != nullptr && given->bytes != 0) retention.bytes = given->bytes;
  if (given != nullptr && given->age != 0) retention.age = nanoseconds(given->age);
  return retention;
}

int give(const Result<Retention>& found, fablock_retention* retention) {
  *required(retention, "retention") = {found->bytes.value_or(0), found->age.value_or(nanoseconds{}).count()};
  return 0;
}

int give(const Result<Position>& found, uint64_t* into, const char* argument) {
  *required(into, argument) = found.value();
  return 0;
}

std::chrono::system_clock::time_point date_at(int64_t time) {
  return std::chrono::system_clock::time_point(nanoseconds(time));
}

}  // namespace

int fablock_column_keep(const fablock_column* column, const fablock_retention* retention, int64_t timeout) {
  return boundary(
      [&] { return status(required(column, "column")->keep(retention_at(retention), after(timeout))); });
}

int fablock_dataset_keep(const fablock_dataset* dataset, const fablock_retention* retention,
                         int64_t timeout) {
  return boundary([&] { return status(writer(dataset).keep(retention_at(retention), after(timeout))); });
}

int fablock_column_retention(const fablock_column* column, int64_t timeout, fablock_retention* retention) {
  return boundary([&] { return give(required(column, "column")->retention(after(timeout)), retention); });
}

int fablock_dataset_retention(const fablock_dataset* dataset, int64_t timeout, fablock_retention* retention) {
  return boundary([&] { return give(writer(dataset).retention(after(timeout)), retention); });
}

int fablock_column_position_at(const fablock_column* column, int64_t time, int64_t timeout,
                               uint64_t* position) {
  return boundary([&] {
    return give(required(column, "column")->position_at(date_at(time), after(timeout)), position, "position");
  });
}

int fablock_reader_position_at(const fablock_reader* reader, int64_t time, uint64_t* position) {
  return boundary(
      [&] { return give(required(reader, "reader")->position_at(date_at(time)), position, "position"); });
}

int fablock_dataset_row_at(const fablock_dataset* dataset, int64_t time, int64_t timeout, uint64_t* row) {
  return boundary([&] { return give(reader(dataset).row_at(date_at(time), after(timeout)), row, "row"); });
}
