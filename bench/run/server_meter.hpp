// What a word server that the run has started spends in the timed part: its processor time, and its syncs.
#pragma once

#include "run/child.hpp"

namespace fablock::bench {

// Makes this process a server's or a steward's. Its figures go to the board in instalments, until it is
// killed.
void become_server(Board& board, const Cores& cores, const std::string& kind = "server");

enum class Sync : std::uint8_t {
  of_log,   // A commit waits for it.
  of_file,  // As for a checkpoint.
};

// Any thread may call it. Outside a server's process it does nothing.
void note_sync(Sync kind, Duration took);

}  // namespace fablock::bench
