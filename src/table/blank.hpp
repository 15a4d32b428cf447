// Makes a new domain read as zeros without touching its extent, which may be huge and hold anything.
//
// One word says how many lines at the end of the extent are still blank. A read there gives zeros. A write
// there first clears what it skips, and moves the word last, so a crash leaves the blank part blank.
#pragma once

#include "catalogue/column_lines.hpp"
#include "membership/member.hpp"

namespace fablock::detail {

// One life's view of a domain's blank part. Only the domain's owner may use it.
class Blank {
 public:
  Blank(const Member& member, const DomainEntry& entry) : member_(member), entry_(entry) {}

  // Any thread may fetch the count before the first grant. It is current in a grant of epoch `next`.
  void request() const;
  void load(Epoch next);

  // Whether Guard::write() has ever been used. A domain from before the count never says so.
  bool was_written(Epoch grant);
  // How much of the extent's first `end` bytes is not blank. It reads nothing if all are known not to be.
  std::uint64_t in_use(std::uint64_t end);

  // The rest comes after in_use(end), and does nothing unless that reaches the blank part.

  // Before a write: zeroes what it will skip, and a little after it. Returns where that ends.
  std::uint64_t clear_around(std::uint64_t offset, std::uint64_t end) const;
  // After that write has been flushed.
  void shrink_to(std::uint64_t start);
  // Before a growth: stores the start in the form that does not depend on the size, and gives it if known.
  // The line takes the fingerprint of the grown domain, which sends readers of the old one to the catalogue.
  std::optional<std::uint64_t> fix_start(const DomainEntry& grown);
  // Both steps for writes that are yet to be made, anywhere before `end`.
  void clear_through(std::uint64_t end);

 private:
  std::uint64_t start_after(std::uint64_t end) const;
  void clear(std::uint64_t from, std::uint64_t to) const;

  const Member& member_;
  const DomainEntry& entry_;
  std::uint64_t start_ = 0;  // It only grows, so this is at worst too low.
  Line line_{};
  Epoch fresh_in_ = 0;  // The grant in which `line_` is known to be current.
};

}  // namespace fablock::detail
