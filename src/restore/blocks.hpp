// A dataset's blocks, as a restore finds them and links them anew.
#pragma once

#include "packed/log.hpp"
#include "restore/losses.hpp"

namespace fablock::detail {

// Whichever lap they are from, in order of position.
struct FoundBlocks {
  std::vector<Block> sealed;    // Their headers are intact.
  std::vector<Block> unsealed;  // They only look like headers.
};
FoundBlocks find_blocks(Pool& pool, const Store& store);

bool has_intact_chunks(const Store& store, const Block& block);
// Those of the intact blocks, in order of position, whose appends have lost no block.
std::vector<Block> whole_appends(const Store& store, std::vector<Block> blocks);

// Makes each block's length cover whatever was lost after it, and its links pass over that. It writes
// nothing.
Manifest relink(const Store& store, std::span<Block> blocks);
// Whether a reader would take the stored header, and find it as `block` has it.
bool has_header_of(const Store& store, const Block& block);
// Its checksum goes first. If the rest is cut short, relink() makes it a header that matches again.
void rewrite_header(const Store& store, const Block& block);

// Saves those that are intact, and gives the number of their rows.
std::size_t save_blocks(const Store& store, std::span<const Block> blocks, Losses& losses);
// The same, and names the loss.
void take_blocks(const Store& store, std::span<const Block> blocks, Losses& losses);
// Saves the log's loose frames, and gives the number of their rows.
std::size_t save_loose_rows(const Store& store, const Log& log, Losses& losses);

}  // namespace fablock::detail
