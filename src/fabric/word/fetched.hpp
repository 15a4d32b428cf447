// Where the bytes are that a link has been asked to read: the cache that loads are served from. Not
// thread-safe.
#pragma once

#include <unordered_map>

#include "fabric/word/exchange.hpp"

namespace fablock::detail::word {

class Fetched {
 public:
  struct Piece {
    Place place;
    std::size_t size;
  };

  void remember(Address address, std::size_t size, const Place& place);
  void forget(Address address, std::size_t size);
  // The fetched bytes from `address` on, which may be few.
  std::optional<Piece> find(Address address);

 private:
  // Part of one block.
  struct Entry {
    Ticket run;
    std::uint64_t born;    // `traffic_` when it was remembered.
    std::uint16_t offset;  // In the run's answer.
    std::uint16_t begin, end;
    bool loaded;
  };
  using Block = std::vector<Entry>;  // Its entries never overlap, and are in no order.

  static void cut(Block& block, std::size_t begin, std::size_t end);
  void evict();

  std::unordered_map<Address, Block> blocks_;
  std::uint64_t traffic_ = 0;
  std::uint64_t next_eviction_ = 0;
};

}  // namespace fablock::detail::word
