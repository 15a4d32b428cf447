// What an owner does with a ledger: a block of words that each owner reads, stamps in part, and reads again.
#pragma once

#include <cstddef>
#include <cstdint>
#include <fablock/table.hpp>
#include <functional>
#include <span>
#include <string>

namespace audit {

// The block starts and ends in the middle of a line.
inline constexpr std::uint64_t kBlockOffset = 40;
inline constexpr std::size_t kBlockWords = 24;

// A guard of either interface. Its calls give the name of their result.
struct Owner {
  std::uint64_t call = 0;
  std::uint64_t epoch = 0;
  std::function<std::string(std::uint64_t, std::span<std::byte>)> read;
  std::function<std::string(std::uint64_t, std::span<const std::byte>)> write;
  std::function<std::string()> check;
  std::function<void()> await_next_life;
};

Owner owner_of(fablock::Guard& guard, std::uint64_t call, std::function<void()> await_next_life = {});

bool read_block(const Owner& owner);
// If a call fails, it waits for the peer to rejoin and then tries the dead guard again.
void run_section(const Owner& owner);

}  // namespace audit
