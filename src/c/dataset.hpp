// What the C calls that write a dataset share.
#pragma once

#include "fablock/dataset.h"
#include "fablock/dataset.hpp"

namespace fablock::c {

// Fails if it was opened only for reading.
const Dataset& writer(const fablock_dataset* dataset);
std::vector<Value> row_at(const fablock_value* values, std::size_t count);

}  // namespace fablock::c
