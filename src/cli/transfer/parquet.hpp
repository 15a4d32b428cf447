// Parquet files, which pyarrow reads and writes in a process of its own. parquet.py is that program.
#pragma once

#include <functional>

#include "fablock/dataset.hpp"

namespace fablock::cli {

// `wrote` is told the size of each batch.
void write_parquet(const Snapshot& snapshot, int file, std::string_view name,
                   const std::function<void(std::size_t)>& wrote);

}  // namespace fablock::cli
