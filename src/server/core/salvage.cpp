#include "server/core/salvage.hpp"

#include "server/core/scrubber.hpp"

namespace fablock::detail::server {

std::pair<PageNumber, std::vector<std::string>> Salvage::find_damage(PageNumber first) const {
  const PageNumber next = Scrubber(inside_.store()).scrub_some(first);
  inside_.store().tidy();
  std::vector<std::string> damage = inside_.found().damage;
  std::ranges::copy(inside_.pages().damage(), std::back_inserter(damage));
  return {next < inside_.area().pages() ? next : 0, std::move(damage)};
}

void Salvage::run(Index above, Done done) const {
  inside_.begin_salvage();
  above = std::max(above, apply_what_was_found());
  Scrubber(inside_.store()).scrub([self = *this, above, done = std::move(done)] {
    self.inside_.when_quiet([self, above, done] { self.close_and_rebase(above, done); });
  });
}

Index Salvage::apply_what_was_found() const {
  Store& store = inside_.store();
  Index highest = 0;
  for (std::vector<Entry>* entries : {&inside_.found().unapplied, &inside_.found().stranded}) {
    for (const Entry& entry : std::exchange(*entries, {})) {
      highest = std::max(highest, entry.position.index);
      inside_.set_applied({store.applied().index, std::max(store.applied().term, entry.position.term)});
      store.machine().apply(entry);
    }
  }
  return highest;
}

void Salvage::close_and_rebase(Index above, const Done& done) const {
  Store& store = inside_.store();
  State state = store.machine().state();
  state.access.restoring = true;
  state.streams = {};
  state.last_write = {};
  store.machine().replace(std::move(state));
  inside_.set_applied(
      {std::max({above, store.applied().index, inside_.last_logged()}) + 1, store.applied().term});
  inside_.note_all_summed();
  inside_.rebase(Fault::Kind::damaged, std::nullopt, [self = *this, done] {
    const std::vector<std::string> losses = self.take_losses();
    self.inside_.lift_fault();
    self.inside_.end_salvage();
    self.inside_.loop().post([done, losses] { done(losses); });
  });
}

std::vector<std::string> Salvage::take_losses() const {
  std::vector<std::string> losses = std::exchange(inside_.found().losses, {});
  inside_.found().damage.clear();
  for (std::string& damage : std::exchange(inside_.pages().damage(), {})) losses.push_back(std::move(damage));
  return losses;
}

}  // namespace fablock::detail::server
