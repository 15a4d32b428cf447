#include "restore/losses.hpp"

namespace fablock::detail {

void Losses::take(const DomainEntry& from, const FoundFrame& row, const FrameBody& body) {
  take({from.name, row.position, row.header.epoch, {body.contents.begin(), body.contents.end()}});
}

void Losses::take(TakenRow row) {
  const std::lock_guard lock(mutex_);
  taken_.push_back(std::move(row));
}

void Losses::keep() {
  const std::lock_guard lock(mutex_);
  if (!taken_.empty() && options_.save) options_.save(taken_);
  taken_.clear();
  if (kept_ < named_.size() && options_.note) options_.note(table_id_, std::span(named_).subspan(kept_));
  kept_ = named_.size();
}

std::vector<Loss> Losses::all() && {
  std::ranges::stable_sort(named_, {}, &Loss::domain);
  return std::move(named_);
}

std::string count_of(std::size_t count, std::string_view noun) {
  return text(count, ' ', noun, count == 1 ? "" : "s");
}

}  // namespace fablock::detail
