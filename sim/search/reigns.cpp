#include "sim/search/reigns.hpp"

#include <fmt/format.h>

#include "column/ring.hpp"

namespace fablock::sim {

ReignBook::ReignBook(World& world, Checker& checker) : world_(world), checker_(checker) {
  world.on_landing([this](const Landing& landing) {
    std::erase_if(standing_, [&](ReignId id) {
      return landing.line == world_.layout().domain(reigns_[id].index).record() && try_to_end(reigns_[id]);
    });
  });
}

ReignBook::ReignId ReignBook::begin(const Domain& domain, Epoch epoch, std::span<const Domain> columns) {
  Reign& reign = reigns_.emplace_back(Reign{id_of(domain).first, epoch});
  for (const Domain& column : columns) reign.columns.push_back(id_of(column).first);
  if (!try_to_end(reign)) standing_.push_back(reigns_.size() - 1);
  return reigns_.size() - 1;
}

bool ReignBook::try_to_end(Reign& reign) {
  const auto record = [&](DomainIndex index) {
    return detail::read_record(world_.memory(), world_.layout(), index);
  };
  if (record(reign.index).holder_epoch() <= reign.epoch) return false;
  for (const DomainIndex column : reign.columns) reign.tails.push_back(detail::tail_of(record(column).cargo));
  return true;
}

// A row for several columns is committed by one of them, and their next owners finish it in the rest.
void ReignBook::audit(const RowBook& rows) const {
  for (const Reign& reign : reigns_) {
    if (reign.tails.empty()) continue;
    const auto in_time = [&](const auto& place) { return place.second < reign.tails[place.first]; };
    for (const RowBook::RowId row : reign.rows) {
      if (rows.places(row).empty() || std::ranges::any_of(rows.places(row), in_time)) continue;
      checker_.fail(fmt::format("row {} was tied to epoch {} of domain {}, and landed after its end", row,
                                reign.epoch, reign.index));
    }
  }
}

}  // namespace fablock::sim
