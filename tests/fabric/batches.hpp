// What the tests of batches share.
#pragma once

#include <cstring>

#include "fabric/batch.hpp"
#include "tests/fabric/rig.hpp"

namespace fablock::test {

inline constexpr PoolSpec kTwoStripes{.profile = Profile::free,
                                      .seats = 16,
                                      .stripes = 2,
                                      .stripe_bytes = std::uint64_t{1} << 26,
                                      .table_bytes = kData};

inline Address place(std::size_t line, std::uint32_t stripe = 0) {
  return stripe * kTwoStripes.stripe_bytes + kData + line * kLineBytes;
}

inline void put(AccessBatch& batch, Address address, std::uint64_t word) {
  batch.write(address, std::as_bytes(std::span(&word, 1)));
}

inline void put_volatile(AccessBatch& batch, Address address, std::uint64_t word) {
  batch.write_volatile(address, std::as_bytes(std::span(&word, 1)));
}

inline std::uint64_t word_in(AccessBatch& batch, ReadSlot slot) {
  std::uint64_t word = 0;
  std::memcpy(&word, batch.result(slot).data(), sizeof word);
  return word;
}

}  // namespace fablock::test
