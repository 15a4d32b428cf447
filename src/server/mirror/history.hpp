// What a file had been through when its mirror started. Before the founding Raft cannot order two files that
// clients wrote to: a lone server's term counts its starts, idle ones too, and two copies count apart.
#pragma once

#include "server/core/lineage.hpp"

namespace fablock::detail::server::mirror {

struct History {
  Lineage lineage{};
  Index last_write = 0;

  void add(const Entry& entry) {
    if (entry.has_commands()) last_write = entry.position.index;
    if (entry.kind != Entry::kOpening) return;
    lineage.open(entry.position.index, word::Reader(*entry.payload).take<std::uint64_t>());
  }

  // A write from before all that it remembers is taken for an ancestor's, if it has been written since.
  bool has_writes_of(const History& other) const {
    if (other.last_write > last_write) return false;
    const std::uint64_t name = lineage.name_at(other.last_write);
    return name == other.lineage.name_at(other.last_write) ||
           (name == 0 && lineage.may_have_forgotten() && lineage.name_at(last_write) != 0);
  }

  void save(Bytes& bytes) const {
    lineage.save(bytes);
    word::put(bytes, last_write);
  }
  static History load(word::Reader& reader) { return {Lineage::load(reader), reader.take<Index>()}; }
};

}  // namespace fablock::detail::server::mirror
