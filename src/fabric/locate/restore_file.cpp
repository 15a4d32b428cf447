// Restoring a file in place, with every other writer shut out.
#include "fabric/file/claimed_byte.hpp"
#include "fabric/locate.hpp"
#include "fabric/locate/back_end.hpp"
#include "platform/fail.hpp"

namespace fablock::detail {
namespace {

std::shared_ptr<FilePool> pool_at(const std::string& path, const OpenOptions& options, Use use) {
  Medium medium(path);
  const Label label = read_ready_label(medium);
  return pool_in(std::move(medium), label, options, use);
}

// Programs of earlier formats show themselves only by a lock that a reader can feign. But none of them opens
// the file once its label is raised, so there are none if nobody has it open to write after that. `look` may
// still refuse the file before anything has changed.
bool shut_out_earlier_writers(const std::string& path, const OpenOptions& options,
                              const std::function<void(Pool&)>& look) {
  if (!is_surely_not_open_to_write(path)) return false;
  std::shared_ptr<FilePool> pool = pool_at(path, options, Use::shared);
  if (pool->file().earliest_writers() >= kWritersLockVersion) return false;
  look(*pool);
  pool->administer();
  pool->raise_label();
  pool.reset();
  if (!is_surely_not_open_to_write(path)) return false;
  pool_at(path, options, Use::shared)->file().note_earlier_writers_fenced();
  return true;
}

// Fails while any other writer has the file open.
std::shared_ptr<FilePool> open_alone(const std::string& path, const OpenOptions& options,
                                     const std::function<void(Pool&)>& look) {
  const auto open = [&] { return pool_at(path, options, Use::exclusive); };
  const Result<std::shared_ptr<FilePool>> first = attempt(open);
  const bool again = first.is(Errc::already_exists) && shut_out_earlier_writers(path, options, look);
  std::shared_ptr<FilePool> pool = again ? open() : first.value();
  look(*pool);
  pool->administer();
  pool->raise_label();
  return pool;
}

}  // namespace

void restore_file(const std::string& path, const OpenOptions& options,
                  const std::function<void(Pool&)>& rewrite, const std::function<void(Pool&)>& look) {
  if (Medium(path).is_device())
    fail(Errc::invalid_argument, path,
         " is a DAX device, which cannot be restored in place: restore a backup with --to");
  std::shared_ptr<FilePool> pool = open_alone(path, options, look);
  Marks(pool->file().medium(), pool->file().label().id).require_writable();
  const bool saved = pool->file().save() && !pool->file().may_hide_refused_write();
  const bool has_all_writes = saved && writes_kept_by(*pool, {}).all;
  if (!saved) {
    pool.reset();  // Its descriptors have yet to report that failure.
    pool = open_alone(path, options, look);
    // Or the restore would rest on pages that only the kernel's cache has.
    pool->file().medium().rewrite_data();
  }
  const Medium& medium = pool->file().medium();
  if (is_copy(medium)) stage_marks(medium);  // From here on it looks like an original.
  stamp_no_boot(medium, has_all_writes);
  stamp_unsaved_pages(medium, false);
  pool->end_every_life();
  rewrite(*pool);
  pool->file().visits()->start_afresh();
  medium.sync();
  stamp_this_boot(medium);
  pool->file().closing()->close([&] { return pool->file().save(); });
  if (has_unsaved_pages(medium)) fail_unsaved(medium);
}

std::shared_ptr<Pool> open_file_alone(const std::string& path, const OpenOptions& options) {
  return pool_at(path, options, Use::exclusive);
}

}  // namespace fablock::detail
