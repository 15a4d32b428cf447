// The little that a word server must know of the table that it serves.
#pragma once

#include "server/server.hpp"

namespace fablock::cli {

void add_table_readers(detail::word::ServerOptions& options);

}  // namespace fablock::cli
