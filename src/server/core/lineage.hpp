// The random names of the terms that a stripe has been through.
//
// A disk that has gone back uses its indexes and its terms again, so those cannot tell a client that the
// stripe is no longer the one it knew. The name under which it last saw the stripe can.
#pragma once

#include <deque>

#include "server/core/entry.hpp"

namespace fablock::detail::server {

class Lineage {
 public:
  static constexpr std::size_t kMaxTerms = 256;

  void open(Index first, std::uint64_t name);
  // 0 before the first term.
  std::uint64_t newest() const { return terms_.empty() ? 0 : terms_.back().name; }
  // Whether the stripe can have been at that index in the term of that name. True if it is too long ago.
  bool includes(Index index, std::uint64_t name) const;

  // Of the term that has that entry. 0 if it is before all that are remembered.
  std::uint64_t name_at(Index index) const;
  bool may_have_forgotten() const { return terms_.size() >= kMaxTerms; }
  // The last entry up to that one which opens no term that is remembered.
  Index before_idle_terms(Index last) const;

  void save(Bytes& state) const;
  static Lineage load(word::Reader& state);

 private:
  struct Opening {
    Index first;
    std::uint64_t name;
  };

  std::deque<Opening> terms_;
};

}  // namespace fablock::detail::server
