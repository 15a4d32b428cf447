// The promise of Column::under() and of the process's fence: no row that answers to a guard lands once
// another owner can have the guard's domain.
#pragma once

#include "sim/search/oracles.hpp"

namespace fablock::sim {

class ReignBook {
 public:
  using ReignId = std::size_t;

  ReignBook(World& world, Checker& checker);

  // A grant under which rows may go to these columns, which are all that there are, in order.
  ReignId begin(const Domain& domain, const Guard& guard, std::span<const Domain> columns);
  void tie(ReignId reign, RowBook::RowId row) { reigns_[reign].rows.push_back(row); }
  void free(ReignId reign, RowBook::RowId row) { std::erase(reigns_[reign].rows, row); }
  // Once every column has been read to its end.
  void audit(const RowBook& rows) const;

 private:
  struct Reign {
    DomainIndex index;
    Epoch epoch;
    bool is_shared;  // It ends only when the next writer may begin.
    std::vector<DomainIndex> columns{};
    std::vector<RowBook::RowId> rows{};
    std::vector<Position> tails{};  // At the moment at which the domain's record moved on.
  };

  // False while the record still stands for that grant.
  bool try_to_end(Reign& reign);
  void end(Reign& reign);

  World& world_;
  Checker& checker_;
  std::vector<Reign> reigns_;
  std::vector<ReignId> standing_;
};

}  // namespace fablock::sim
