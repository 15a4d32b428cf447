// Judges what retention drops. It watches the memory itself, since no client need have read those rows.
#pragma once

#include "catalogue/catalogue.hpp"
#include "sim/search/oracles.hpp"

namespace fablock::sim {

class DropBook {
 public:
  using ColumnId = RowBook::ColumnId;

  // Clients change a column's limit, but not its kind, and never go below these.
  enum class Limit : std::uint8_t { bytes, age, none };
  static Limit limit_of(ColumnId column) { return static_cast<Limit>(column % 3); }
  static constexpr std::uint64_t kLeastBytes = 2048;
  static constexpr std::chrono::milliseconds kLeastAge{6};

  DropBook(World& world, Checker& checker, RowBook& rows) : world_(world), checker_(checker), rows_(rows) {}

  void watch(ColumnId column, const Domain& domain);
  void see(const Landing& landing);
  // A client is about to drop the rows before that position.
  void truncating(ColumnId column, Position position);
  // A row that was committed after that time lies at the result or later.
  Position tail_at(ColumnId column, Time time) const;

 private:
  struct Watched {
    detail::DomainEntry entry;
    Position head = entry.origin, read_to = entry.origin, truncated_to = 0;
    std::map<Position, Time> tails{{entry.origin, Time::min()}};  // With when each was first in the record.
  };

  void see_record(Watched& watched);
  void see_head(ColumnId column, Watched& watched);

  World& world_;
  Checker& checker_;
  RowBook& rows_;
  std::map<ColumnId, Watched> watched_;
};

}  // namespace fablock::sim
