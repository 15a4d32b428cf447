#include "server/core/stripe_view.hpp"

#include "server/core/salvage.hpp"

namespace fablock::detail::server {

StripeView::StripeView(Store& store)
    : store_(store),
      label_(store.options().label),
      words_(store.machine().words()),
      state_(store.machine().state()) {}

Position StripeView::applied() const { return store_.applied(); }

DiskUse StripeView::disk_use() const { return store_.disk_use(); }

const MemoryLimits& StripeView::memory_limits() const { return store_.memory_limits(); }

bool StripeView::reads_were_sound() const {
  store_.tidy();
  return !store_.fault();
}

bool StripeView::reads_may_wait() const { return store_.reads_may_wait(); }

void StripeView::read_ahead(std::vector<std::uint64_t> pages, Step done) const {
  store_.read_ahead(std::move(pages), std::move(done));
}

std::pair<std::uint64_t, std::vector<std::string>> StripeView::find_damage(std::uint64_t first) const {
  return Salvage(store_).find_damage(first);
}

}  // namespace fablock::detail::server
