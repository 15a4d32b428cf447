// An array of words that one seat writes, packed into lines. It keeps a copy, since a store may rewrite a
// word's neighbours, and the words that the seat's earlier lives left must stay.
#pragma once

#include <vector>

#include "catalogue/mailbox_map.hpp"

namespace fablock::detail {

class WordTable {
 public:
  // It reads the words if stores have neighbours.
  WordTable(Fabric& fabric, Address address, std::size_t words, std::uint32_t granule);

  Address address_of(std::size_t index) const { return address_ + index * kWordBytes; }
  // Where stores have no neighbours, it is 0 until it has been set.
  std::uint64_t get(std::size_t index) const { return words_[index]; }
  void set(std::size_t index, std::uint64_t word);
  // Starts the writes of what has been set. A fence finishes them.
  void post();

 private:
  Fabric& fabric_;
  Address address_;
  std::size_t granule_words_;
  std::vector<std::uint64_t> words_;
  std::vector<std::size_t> changed_;  // Granules.
};

// Reads words afresh.
void read_words(Fabric& fabric, Address address, std::span<std::uint64_t> into);

}  // namespace fablock::detail
