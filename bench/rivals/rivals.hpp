// Other locks, behind the same interface as the library's: the same fabric, membership, record and append
// code.
#pragma once

#include <atomic>
#include <functional>
#include <string_view>

#include "lock/protocol.hpp"

namespace fablock::bench {

// One peer's surroundings. All but `host` must be the same for every peer, and for whoever formats.
struct RivalSetting {
  Profile profile = Profile::serial;
  std::uint32_t domains = 0;
  std::uint32_t hosts = 1;
  std::uint32_t host = 0;
  // rival_words() zeroed words that all peers share. Each host uses its own part, for its own atomics.
  std::span<std::atomic<std::uint64_t>> words{};
  // Adds to a word of the region in one access, and gives its old value. Only a simulator has it.
  std::function<std::uint64_t(detail::Address, std::uint64_t)> fetch_and_add{};

  bool simulated() const { return static_cast<bool>(fetch_and_add); }
};

inline std::size_t rival_words(std::uint32_t hosts, std::uint32_t domains) {
  return std::size_t{hosts} * (domains + 1);
}

std::vector<std::string_view> rival_names();
// One for each peer. Fails with Errc::invalid_argument if there is no such rival, or it cannot run here.
std::unique_ptr<detail::Protocol> make_rival(std::string_view name, const RivalSetting& setting);

}  // namespace fablock::bench
