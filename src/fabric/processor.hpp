// The processor's own cache instructions, chosen once by what it offers.
#pragma once

#include <cstddef>
#include <span>
#include <string_view>

namespace fablock::detail {

// Fails with Errc::system if a write-back may cover more than 64 bytes, or a flush fewer.
void require_small_cache_lines();

// Both move each aligned word in one piece. The store may stay in the cache until it is flushed.
void processor_store(std::byte* to, std::span<const std::byte> bytes);
void processor_load(const std::byte* from, std::span<std::byte> into);

// Starts writing back every line that `bytes` touches.
void processor_flush(std::span<const std::byte> bytes);
// The same, and drops the lines from the cache.
void processor_invalidate(std::span<const std::byte> bytes);
// Holds back later loads as well as stores.
void processor_fence();

// The instructions in use, such as "movnti, clwb, clflushopt, mfence".
std::string_view processor_instructions();

}  // namespace fablock::detail
