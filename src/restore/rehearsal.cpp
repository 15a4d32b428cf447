#include "restore/rehearsal.hpp"

#include <map>
#include <set>

#include "catalogue/catalogue.hpp"
#include "migrate/preview.hpp"
#include "region/header.hpp"

namespace fablock::detail {
namespace {

constexpr int kRehearsalsInService = 5;

class ReadOnlyNotes final : public RestoreNotes {
 public:
  explicit ReadOnlyNotes(RestoreNotes& notes) : notes_(notes) {}

  Recalled recall(std::uint64_t table_id) override { return notes_.recall(table_id); }
  void keep(std::uint64_t /*table_id*/, const Floors& /*floors*/) override {}

 private:
  RestoreNotes& notes_;
};

// What a growth or a removal changes before it erases anything: a domain's generation, and its address.
using Footing = std::pair<std::uint64_t, Address>;
using Footings = std::map<std::string, Footing>;

// It leaves out whatever damage hides.
Footings read_footings(Platform& platform, Pool& pool, std::span<const Loss> losses) {
  Footings footings;
  for (const Loss& loss : losses) footings[loss.domain];
  std::ignore = attempt([&] {
    const std::unique_ptr<Fabric> fabric = observe_as_current(platform, pool);
    const Layout layout = read_layout(*fabric, pool.spec());
    for (const DomainEntry& entry : list_domains(*fabric, layout)) {
      if (footings.contains(entry.name)) footings[entry.name] = {entry.generation, entry.extent.address};
    }
  });
  return footings;
}

Restored rehearse_until_agreed(Platform& platform, Pool& pool, RestoreNotes& notes,
                               const RestoreOptions& live) {
  const auto rehearse = [&] {
    for (int tries = 1;; ++tries) {
      Result<Restored> made = attempt([&] { return rehearse_restore(platform, pool, notes, live); });
      const bool overtaken =
          made.is(Errc::corrupt) || made.is(Errc::truncated) || made.is(Errc::invalid_argument);
      if (!overtaken || tries == kRehearsalsInService) return std::move(made).value();
    }
  };
  Restored agreed = rehearse();
  if (agreed.losses.empty()) return agreed;
  Footings before = read_footings(platform, pool, agreed.losses);
  std::set<std::string> undisturbed;
  for (int made = 1; made < kRehearsalsInService && !agreed.losses.empty(); ++made) {
    const std::vector<Loss> losses = rehearse().losses;
    const std::set<Loss> again(losses.begin(), losses.end());
    std::erase_if(agreed.losses, [&](const Loss& loss) { return !again.contains(loss); });
    for (const auto& [domain, now] : read_footings(platform, pool, agreed.losses)) {
      if (std::exchange(before[domain], now) == now) undisturbed.insert(domain);
    }
  }
  std::erase_if(agreed.losses, [&](const Loss& loss) { return !undisturbed.contains(loss.domain); });
  return agreed;
}

}  // namespace

Restored rehearse_restore(Platform& platform, Pool& pool, RestoreNotes& notes,
                          const RestoreOptions& options) {
  OverlayPool overlay(pool);
  RestoreOptions quiet = options;
  quiet.save = {};
  quiet.rehearsed = false;
  return restore_in_overlay(platform, overlay, notes, quiet);
}

Restored restore_in_overlay(Platform& platform, OverlayPool& overlay, RestoreNotes& notes,
                            RestoreOptions options) {
  ReadOnlyNotes unchanged(notes);
  options.note = {};
  options.rehearsal = true;
  return restore_table(platform, overlay, unchanged, options);
}

Restored rehearse_restore_in_service(Platform& platform, Pool& pool, RestoreNotes& notes,
                                     const RestoreOptions& options) {
  RestoreOptions live = options;
  live.in_service = true;
  Restored agreed = rehearse_until_agreed(platform, pool, notes, live);
  // A loss that lasts puts more rows in doubt.
  if (agreed.losses.empty() || std::exchange(live.lacks_writes, true)) return agreed;
  return rehearse_until_agreed(platform, pool, notes, live);
}

}  // namespace fablock::detail
