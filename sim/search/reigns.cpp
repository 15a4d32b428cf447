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
  checker.on_writer([this](DomainIndex index) {
    std::erase_if(standing_, [&](ReignId id) {
      return reigns_[id].is_shared && reigns_[id].index == index && (end(reigns_[id]), true);
    });
  });
}

ReignBook::ReignId ReignBook::begin(const Domain& domain, const Guard& guard,
                                    std::span<const Domain> columns) {
  Reign& reign = reigns_.emplace_back(Reign{id_of(domain).first, guard.epoch(), guard.shared()});
  for (const Domain& column : columns) reign.columns.push_back(id_of(column).first);
  // A reader that has been revoked already may have been succeeded, and none of its rows may land.
  if (reign.is_shared && !has_access(world_, guard)) {
    end(reign);
  } else if (!try_to_end(reign)) {
    standing_.push_back(reigns_.size() - 1);
  }
  return reigns_.size() - 1;
}

bool ReignBook::try_to_end(Reign& reign) {
  if (reign.is_shared) return false;
  if (detail::read_record(world_.memory(), world_.layout(), reign.index).holder_epoch() <= reign.epoch)
    return false;
  end(reign);
  return true;
}

void ReignBook::end(Reign& reign) {
  for (const DomainIndex column : reign.columns)
    reign.tails.push_back(
        detail::tail_of(detail::read_record(world_.memory(), world_.layout(), column).cargo));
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
