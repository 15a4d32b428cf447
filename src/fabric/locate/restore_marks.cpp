// What a file's stamp and the marks beside it record of restores and migrations.
#include <fcntl.h>

#include "fabric/locate.hpp"
#include "platform/fail.hpp"

namespace fablock::detail {

RestoresAt restores_at(const std::string& path, const FileAccess& asker) {
  const Result<std::optional<Mark>> found = attempt([&] { return read_mark(Marks::path_for(path), asker); });
  const Mark mark = found ? found->value_or(Mark{}) : Mark{};
  BackupSource source = BackupSource::path;
  bool served = false;
  const Result<RestoredTo> file = attempt([&] {
    asker.open_companion(path, O_RDONLY);
    const Medium medium(path, Intent::read);
    source = backup_source(medium);
    // Its disk may have gone back, with the mark beside it.
    const Result<Label> label = attempt([&] { return read_label(medium); });
    const std::uint32_t stripes = label ? label->spec.stripes : 0;
    for (std::uint32_t stripe = 0; stripe < stripes && !served; ++stripe)
      served = bool(attempt([&] { asker.open_companion(Marks::path_for(path, stripe), O_RDONLY); }));
    return restored_to(medium).raised_to(highest_marked_floors(medium, stripes));
  });
  return {mark.floors.raised_to(file ? *file : RestoredTo{}), mark.staged, source, served,
          found && *found ? !mark.staged : served};
}

void note_restore_in(const std::string& path, std::uint64_t table_id, const RestoredTo& floors) {
  const Medium medium(path);
  stamp_table_id(medium, table_id);
  stamp_restored_to(medium, floors);
  stamp_backup_source(medium, BackupSource::path);
}

void note_table_in(Pool& pool, std::uint64_t table_id, const RestoredTo& floors) {
  const auto* mapped = dynamic_cast<const FilePool*>(&pool);
  if (mapped == nullptr || !mapped->file().visits()) return;
  const Medium& medium = mapped->file().medium();
  if (floors.epoch > restored_to(medium).epoch) stamp_restored_to(medium, floors);
  stamp_table_id(medium, table_id);
}

void note_staged_at(const std::string& path) { stage_marks(Medium(path)); }

void note_migrated(Pool& pool) {
  if (const auto* mapped = dynamic_cast<const FilePool*>(&pool)) mapped->file().note_earlier_writers_fenced();
}

WritesKept writes_kept_by(Pool& pool, const std::vector<std::string>& folders) {
  const PoolFile& file = dynamic_cast<FilePool&>(pool).file();
  const Medium& medium = file.medium();
  if (is_backup(medium)) return {};
  if (is_half_restored(medium)) return {had_all_writes(medium)};
  const Result<> vouched = attempt([&] {
    require_every_write(medium, file.closing()->closed());
    file.visits()->require_latest();
  });
  std::optional<std::string> mark = file.visits()->mark_of_later_state();
  if (!mark && is_copy(medium)) mark = file.visits()->mark_of_later_copy({folders.begin(), folders.end()});
  return {vouched && !mark && !is_copy(medium) && !file.may_hide_refused_write(), mark};
}

}  // namespace fablock::detail
