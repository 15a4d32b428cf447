// Tells a word server, which knows nothing of tables, how many columns to size its logs and its memory for.
#pragma once

#include "server/server.hpp"

namespace fablock::detail {

void add_column_hints(word::ServerOptions& options);

}  // namespace fablock::detail
