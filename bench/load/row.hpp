// A row's bytes follow from the call that wrote it, so the checker needs no copy of them.
#pragma once

#include <algorithm>
#include <cstring>
#include <vector>

#include "load/random.hpp"

namespace fablock::bench {

// Unique in a run. The sequence is lowest, so that even the shortest rows differ from their neighbours.
using CallId = std::uint64_t;

inline constexpr std::uint32_t kMaxWorkers = 256;
// A peer's starts count from 0, and its last is kept for the jobs before and after the load.
inline constexpr std::uint32_t kLastStart = (1U << 15) - 1;

inline CallId first_call_id(std::uint64_t peer, std::uint64_t worker, std::uint64_t start) {
  return peer << 53 | worker << 45 | start << 30;
}
inline std::uint32_t peer_of(CallId id) { return static_cast<std::uint32_t>(id >> 53); }

// The id, then noise drawn from it.
inline void make_row(CallId id, std::size_t size, std::vector<std::byte>& row) {
  row.resize(size);
  Random noise{id};
  std::uint64_t word = id;
  std::byte* at = row.data();
  for (; size >= sizeof word; at += sizeof word, size -= sizeof word, word = noise.next()) {
    std::memcpy(at, &word, sizeof word);
  }
  std::copy_n(reinterpret_cast<const std::byte*>(&word), size, at);
}

// Only part of the id if the row is shorter than one.
inline CallId id_in(std::span<const std::byte> row) {
  CallId id = 0;
  if (row.size() < sizeof id) {
    std::ranges::copy(row, reinterpret_cast<std::byte*>(&id));
  } else {
    std::memcpy(&id, row.data(), sizeof id);
  }
  return id;
}

inline std::uint64_t digest(std::span<const std::byte> bytes) { return detail::hash(bytes); }

}  // namespace fablock::bench
