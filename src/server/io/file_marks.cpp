#include "server/io/file_marks.hpp"

#include "fabric/file/boot_stamp.hpp"
#include "platform/system.hpp"

namespace fablock::detail::server {

FileMarks::FileMarks(StripeFile& file, std::uint32_t stripe, std::optional<std::uint32_t> mirror,
                     std::function<RestoredTo()> table_floors)
    : medium_(file.medium()),
      disk_(file.disk()),
      pool_id_(file.label().id),
      stripe_(stripe),
      marks_(file.medium(), file.label().id, stripe, mirror),
      testimony_(marks_.read()),
      file_had_writes_(has_taken_writes(file.medium())),
      stint_(system_platform().random() | 1),
      table_floors_(std::move(table_floors)),
      siblings_(medium_, disk_, file.label(), stripe),
      tally_(medium_, stripe),
      mark_{.pool_id = file.label().id, .floors = testimony_.floors} {}

void FileMarks::stage() {
  const std::lock_guard lock(mutex_);
  mark_.staged = !testimony_.damaged && std::ranges::all_of(testimony_.of_this_pool, [](const auto& heard) {
    return heard.first.staged;
  });
}

void FileMarks::look_at_file() {
  if (const std::unique_lock lock(mutex_, std::try_to_lock); lock) tally_.require_unchanged();
}

std::optional<std::string> FileMarks::mark_of_later_copy(const Claim& copy) const {
  const std::filesystem::path folder = std::filesystem::absolute(marks_.path()).parent_path();
  for (const auto& [mark, path, stripe] : find_marks_of_pool(pool_id_, medium_.access(), {folder})) {
    if (stripe == stripe_ && !mark.staged &&
        (mark.rank.restore > copy.rank.restore || copy.has_last_write(mark) == Claim::Has::no))
      return path;
  }
  return std::nullopt;
}

RestoredTo FileMarks::floors() const { return restored_to(medium_); }

std::uint64_t FileMarks::next_restore(std::uint64_t highest) {
  return next_restore_number(std::max(highest, testimony_.highest.restore));
}

std::uint64_t FileMarks::begin_stint(std::span<const Stint> earlier) {
  const std::lock_guard lock(mutex_);
  const auto recent = earlier.last(std::min(earlier.size(), Stint::kRenewedAfter));
  recent_.assign(recent.begin(), recent.end());
  return stint_;
}

void FileMarks::save(CopyRank rank) {
  const std::lock_guard lock(mutex_);
  tally_.raise();
  if (mark_.written.stint == 0 || rank.restore > mark_.rank.restore) mark_.written = last_write_at(rank);
  mark_.rank = std::max(mark_.rank, rank);
  write();
}

// A start that no client writes in must not part the file from a copy that was moved away before it. But
// the file must never forget the stint that its marks name.
LastWrite FileMarks::last_write_at(CopyRank rank) const {
  LastWrite last;
  for (const auto& [mark, path] : testimony_.of_this_pool) {
    if (mark.rank.restore == rank.restore && mark.written.count > last.count) last = mark.written;
  }
  return std::ranges::count(recent_, last.stint, &Stint::name) != 0 ? last : LastWrite{stint_, rank.count};
}

void FileMarks::note_floors() {
  const RestoredTo in_file = floors_in_file();
  const std::lock_guard lock(mutex_);
  if (open_.beside && in_file.epoch > mark_.floors.epoch) write();
}

void FileMarks::write() {
  mark_.floors = mark_.floors.raised_to(floors_in_file());
  open_ = marks_.write(mark_, Marks::Sync::yes);
  testimony_.place = marks_.place();
  next_try_ = Time::min();
  make_missing_marks();
}

// The state folder's disk may have been full for only a moment.
void FileMarks::make_missing_marks() {
  const Time now = system_platform().now();
  if (now < next_try_) return;
  next_try_ = now + std::chrono::milliseconds(100);
  open_.make_missing(mark_);
  disk_.set_second_mark(open_.second_mark());
}

// A mark that the power takes back is only behind the file, which is allowed.
void FileMarks::note_flush(std::uint64_t end, bool writes) {
  const std::lock_guard lock(mutex_);
  tally_.raise();
  if (writes && !writes_stamped_) {
    disk_.write_through(taken_writes_offset(), word::message(std::uint64_t{1}));
    writes_stamped_ = true;
  }
  if (writes) siblings_.note_write();
  mark_.rank.count = std::max(mark_.rank.count, end);
  if (writes) mark_.written = {stint_, end};
  if (!open_.put(mark_)) fail_errno(marks_.path());
  make_missing_marks();
}

}  // namespace fablock::detail::server
