#include "sim/search/drop_book.hpp"

#include <fmt/format.h>

#include "column/scan.hpp"
#include "table/open_domain.hpp"

namespace fablock::sim {

void DropBook::watch(ColumnId column, const Domain& domain) {
  watched_.try_emplace(column, Watched{detail::Access::open(domain)->entry()});
}

void DropBook::see(const Landing& landing) {
  for (auto& [number, watched] : watched_) {
    if (landing.line == world_.layout().domain(watched.entry.index).record()) see_record(watched);
    if (landing.line == head_line(world_.layout(), watched.entry.index)) see_head(number, watched);
  }
}

void DropBook::truncating(ColumnId column, Position position) {
  if (const auto found = watched_.find(column); found != watched_.end())
    found->second.truncated_to = std::max(found->second.truncated_to, position);
}

Position DropBook::tail_at(ColumnId column, Time time) const {
  const auto& tails = watched_.at(column).tails;
  return std::find_if(tails.rbegin(), tails.rend(), [&](const auto& tail) { return tail.second <= time; })
      ->first;
}

void DropBook::see_record(Watched& watched) {
  const auto record =
      detail::attempt([&] { return read_record(world_.memory(), world_.layout(), watched.entry.index); });
  if (record) watched.tails.try_emplace(tail_of(record->cargo), world_.now());
}

// The head's line is written before any row is erased, so the other books get to see every one.
void DropBook::see_head(ColumnId column, Watched& watched) {
  see_record(watched);
  const detail::Ring ring{world_.memory(), world_.layout(), watched.entry};
  const Position tail = watched.tails.rbegin()->first;
  const Result<> judged = detail::attempt([&] {
    if (const auto grown = current_extent(ring.fabric, ring.layout, watched.entry))
      watched.entry.extent = *grown;
    rows_.observe(column, read_owned(ring, {std::exchange(watched.read_to, tail), tail}, {}), tail);
    const Position head = ring.read_head();
    const Position before = std::exchange(watched.head, head);
    if (head < before || head > tail || (head < tail && !read_header(ring, head)))
      detail::fail(Errc::corrupt, "its head has gone from ", before, " to ", head);
    if (head == before || head <= watched.truncated_to || limit_of(column) == Limit::bytes) return;
    if (limit_of(column) == Limit::none || world_.now() - kLeastAge < watched.tails.lower_bound(head)->second)
      detail::fail(Errc::corrupt, "nobody asked for the rows before ", head, " to go yet");
  });
  if (!judged) checker_.fail(fmt::format("in column {}, {}", column, judged.error().what()));
}

}  // namespace fablock::sim
