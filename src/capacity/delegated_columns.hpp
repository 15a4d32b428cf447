// The columns that offices hold, which a backup copies without their locks.
//
// A steward only adds rows, and a record only moves forward. So if two readings of all those records agree,
// they show an instant between the two. The stewards rest only for that long, and the rows are copied
// afterwards.
#pragma once

#include "capacity/copier.hpp"
#include "lock/lock_table.hpp"
#include "lock/office/rest.hpp"

namespace fablock::detail {

class DelegatedColumns {
 public:
  using Entries = std::vector<const DomainEntry*>;

  // The copy is made through `source`.
  DelegatedColumns(LockTable& locks, Fabric& source) : locks_(locks), source_(source) {}

  // Finds out anew which of these are delegated.
  void find_among(const Entries& entries);
  bool has(const DomainEntry& entry) const { return found_.contains(entry.index); }
  // Between these two, the stewards are asked to let go of none.
  void keep();
  void stop_keeping() { request_.reset(); }

  enum class Instant : std::uint8_t { found, let_go, none };
  // Looks for a time during which `meanwhile` runs and they all stand still.
  Instant find_instant(Duration patience, const std::function<void()>& meanwhile);
  Position tail(const DomainEntry& entry) const { return tail_of(found_.at(entry.index).cargo); }
  // Copies one as it was then. False if it has since had more done to it than appends.
  bool copy(Copier& copier, const DomainEntry& entry) const;

 private:
  using Records = std::map<DomainIndex, Record>;

  Records read_those_delegated(const Records& wanted) const;

  LockTable& locks_;
  Fabric& source_;
  Records found_;
  std::map<DomainIndex, Address> dataset_heads_;
  std::map<DomainIndex, Copier::Lines> lines_;  // From before the instant. They have no records.
  std::optional<RestRequest> request_;
};

}  // namespace fablock::detail
