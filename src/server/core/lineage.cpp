#include "server/core/lineage.hpp"

#include <algorithm>

namespace fablock::detail::server {

void Lineage::open(Index first, std::uint64_t name) {
  while (terms_.size() >= kMaxTerms) terms_.pop_front();
  terms_.push_back({first, name});
}

bool Lineage::includes(Index index, std::uint64_t name) const {
  const auto later = std::ranges::upper_bound(terms_, index, {}, &Opening::first);
  return later == terms_.begin() || std::prev(later)->name == name;
}

WriteId Lineage::last_write(Index last) const {
  auto term = terms_.rbegin();
  for (; term != terms_.rend() && term->first == last; ++term) --last;
  return {last, term == terms_.rend() ? 0 : term->name};
}

void Lineage::save(Bytes& state) const {
  word::put(state, std::uint64_t{terms_.size()});
  for (const Opening& term : terms_) word::put(state, term);
}

Lineage Lineage::load(word::Reader& state) {
  Lineage loaded;
  for (auto terms = state.take<std::uint64_t>(); terms > 0; --terms)
    loaded.terms_.push_back(state.take<Opening>());
  return loaded;
}

}  // namespace fablock::detail::server
