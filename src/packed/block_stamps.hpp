// Packing takes the stamps off a dataset's rows. So the last block of each packing or large append ends with
// the last stamp of each source in it. A drop reads them, and so does a restore.
#pragma once

#include "column/offsets.hpp"
#include "packed/block.hpp"

namespace fablock::detail {

// Whole lines for the block at that position, or none if there are no stamps.
std::vector<std::byte> encode_stamps(const Store& store, Position block, const LastStamps& stamps);
// Notes any that the block has. False if they are damaged.
bool read_stamps(const Store& store, const Block& block, LastStamps& into);
// For a restore. Takes the offsets out of those of its stamps that are from those positions of the log, and
// fences.
void withdraw_stamps(const Store& store, const Block& block, const Bounds& positions);

}  // namespace fablock::detail
