#include "sim/search/stage.hpp"

namespace fablock::sim {

// By a little, so that columns still fill, and many growths fit in a run.
void Client::grow_domain(const Domain& domain) {
  const std::uint64_t size = std::min(domain.size() + 1 + world_.random(kDomainBytes / 2), 8 * kDomainBytes);
  if (world_.random(2) == 0) {
    if (!succeeded(domain.grow(size, pick_deadline()), {Errc::timeout, Errc::deleted})) return;
  } else {
    std::optional<Guard> guard = take(domain, pick_deadline());
    if (!guard || !succeeded(guard->grow(size))) return;
    if (!domain.name().starts_with("column")) use_and_unlock(domain, std::move(guard));
  }
  if (domain.size() < size) stage_.checker.fail("'" + domain.name() + "' has not grown");
}

void Client::grow_column() { grow_domain(open(Stage::column_name(pick_column()))); }

void Client::grow_plain() {
  const std::shared_ptr<Session> mine = session();
  const bool passing = stage_.setting.passing_names != 0 && world_.random(3) == 0;
  const auto found = passing ? mine->domains.find(pick_passing()) : mine->domains.end();
  grow_domain(found != mine->domains.end() ? Domain(found->second) : open(pick_plain()));
}

}  // namespace fablock::sim
