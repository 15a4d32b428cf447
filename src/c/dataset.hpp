// What the files for datasets share.
#pragma once

#include "fablock/dataset.h"
#include "fablock/dataset.hpp"

struct fablock_dataset {
  std::variant<fablock::Dataset, fablock::DatasetReader> handle;
};

namespace fablock::c {

const DatasetReader& reader(const fablock_dataset* dataset);
// Fails with Errc::invalid_argument if it has no seat.
const Dataset& writer(const fablock_dataset* dataset);
std::vector<Value> row_at(const fablock_value* values, std::size_t count);

}  // namespace fablock::c
