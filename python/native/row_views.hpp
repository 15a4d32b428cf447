// The rows of a read, as memoryviews. Each keeps the whole of its `Rows` alive.
#pragma once

#include "calls.hpp"

namespace fablock::python {

// Adds indexing and iteration.
void bind_row_views(py::class_<Rows>& rows);

}  // namespace fablock::python
