#include "restore/rehearsal.hpp"

#include <set>

#include "restore/overlay.hpp"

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

}  // namespace

Restored rehearse_restore(Platform& platform, Pool& pool, RestoreNotes& notes,
                          const RestoreOptions& options) {
  OverlayPool overlay(pool);
  ReadOnlyNotes unchanged(notes);
  RestoreOptions quiet = options;
  quiet.save = {};
  quiet.note = {};
  quiet.rehearsal = true;
  quiet.rehearsed = false;
  return restore_table(platform, overlay, unchanged, quiet);
}

Restored rehearse_restore_in_service(Platform& platform, Pool& pool, RestoreNotes& notes,
                                     const RestoreOptions& options) {
  const auto rehearse = [&] {
    for (int tries = 1;; ++tries) {
      Result<Restored> made = attempt([&] { return rehearse_restore(platform, pool, notes, options); });
      const bool overtaken =
          made.is(Errc::corrupt) || made.is(Errc::truncated) || made.is(Errc::invalid_argument);
      if (!overtaken || tries == kRehearsalsInService) return std::move(made).value();
    }
  };
  Restored agreed = rehearse();
  for (int made = 1; made < kRehearsalsInService && !agreed.losses.empty(); ++made) {
    const std::vector<Loss> losses = rehearse().losses;
    const std::set<Loss> again(losses.begin(), losses.end());
    std::erase_if(agreed.losses, [&](const Loss& loss) { return !again.contains(loss); });
  }
  return agreed;
}

}  // namespace fablock::detail
