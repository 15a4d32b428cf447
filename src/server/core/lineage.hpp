// The random names of the terms that a stripe has been through.
//
// A disk that has gone back uses its indexes and its terms again, so those cannot tell a client that the
// stripe is no longer the one it knew. The name under which it last saw the stripe can.
#pragma once

#include <deque>

#include "server/core/entry.hpp"

namespace fablock::detail::server {

// Names a client's write among those of all the copies of a stripe.
struct WriteId {
  Index index = 0;
  std::uint64_t term_name = 0;  // 0 if it is not known.

  bool is_same_as(const WriteId& other) const {
    return term_name != 0 && term_name == other.term_name && index == other.index;
  }
};

class Lineage {
 public:
  static constexpr std::size_t kMaxTerms = 16384;  // Each adds 16 bytes to the stripe's state.

  void open(Index first, std::uint64_t name);
  // 0 before the first term.
  std::uint64_t newest() const { return terms_.empty() ? 0 : terms_.back().name; }
  // Tells apart the stripes that began as copies of one unused file. It is 0 once the first term is
  // forgotten.
  std::uint64_t first() const {
    return terms_.empty() || terms_.size() >= kMaxTerms ? 0 : terms_.front().name;
  }
  // Whether the stripe can have been at that index in the term of that name. True if it is too long ago.
  bool includes(Index index, std::uint64_t name) const;
  bool began_after(Index index) const { return terms_.empty() || index < terms_.front().first; }
  // Whether kMaxTerms have begun since that index.
  bool has_outlived(Index index) const { return terms_.size() >= kMaxTerms && began_after(index); }

  // The last entry up to that one which opens no term. It has no name if its term is forgotten.
  WriteId last_write(Index last) const;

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
