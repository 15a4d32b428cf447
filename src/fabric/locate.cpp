#include "fabric/locate.hpp"

#include <fcntl.h>

#include "fabric/direct/direct_pool.hpp"
#include "fabric/file/claimed_byte.hpp"
#include "fabric/file/create.hpp"
#include "fabric/life_step.hpp"
#include "fabric/mapped/mapped_pool.hpp"
#include "fabric/word/client.hpp"
#include "fabric/word/word_pool.hpp"
#include "platform/fail.hpp"
#include "platform/folder.hpp"
#include "platform/system.hpp"

namespace fablock::detail {
namespace {

constexpr std::chrono::seconds kDevicePatience{60};  // A fence command may have to run.
constexpr std::chrono::seconds kFilePatience{1};
constexpr std::string_view kDraftSuffix = ".partial-";

// The label alone chooses, so a region is never opened through two back ends.
std::shared_ptr<FilePool> pool_in(Medium medium, const Label& label, const OpenOptions& options,
                                  Use use = Use::shared) {
  if (label.spec.backend == Backend::direct)
    return std::make_shared<DirectPool>(std::move(medium), label, options, use);
  return std::make_shared<MappedPool>(std::move(medium), label, use);
}

class Overwritten final : public OldPool {
 public:
  Overwritten(std::shared_ptr<FilePool> pool, std::function<void(Pool&)> revoked)
      : pool_(std::move(pool)), revoked_(std::move(revoked)) {
    pool_->file().begin_writing();
    pool_->file().stop_looking();
  }

  void empty() override {
    revoke([&](Seat seat) { return pool_->last_attached(seat); });
  }
  void retire() override {
    revoke([](Seat /*seat*/) { return kRetiredLife; });
  }

  // Where the lives of a pool in the same memory start, so that no late revocation can name one of them. The
  // numbers go round before they run short.
  Life past_every_life() const {
    Life highest = 0;
    for (Seat seat = 0; seat < pool_->spec().seats; ++seat) {
      const Life revoked = pool_->revoked_through(seat);
      highest = std::max({highest, pool_->last_attached(seat), revoked == kRetiredLife ? 0 : revoked});
    }
    return past_lost_lives(highest % (Life{1} << 31) / kLifeStep * kLifeStep).life;
  }

 private:
  void revoke(const std::function<Life(Seat)>& last_life) {
    std::vector<std::pair<Seat, Life>> lives;
    for (Seat seat = 0; seat < pool_->spec().seat_limit(); ++seat) {
      if (pool_->spec().has_seats(seat) && !pool_->lacks(seat)) lives.emplace_back(seat, last_life(seat));
    }
    std::string obstacle;
    const auto all_revoked = [&] {
      obstacle.clear();
      for (const auto& [seat, life] : lives) {
        pool_->revoke(seat, {life, kNoSeat, Cause::reformatted});
        if (obstacle.empty()) obstacle = pool_->revocation_obstacle(seat);
      }
      return obstacle.empty();
    };
    const Medium& medium = pool_->file().medium();
    const bool complete = try_for(medium.is_device() ? kDevicePatience : kFilePatience, all_revoked);
    // A file goes even so.
    if ((complete || !medium.is_device()) && !is_copy(medium)) revoked_(*pool_);
    if (!complete) fail(Errc::already_exists, "cannot revoke a peer of ", medium.path(), ": ", obstacle);
  }

  const std::shared_ptr<FilePool> pool_;
  const std::function<void(Pool&)> revoked_;
};

std::unique_ptr<Overwritten> open_old(Medium medium, const Label& label,
                                      const std::function<void(Pool&)>& revoked) {
  if (label.version == 1 && !medium.is_device()) {
    const Format1LockedOut nobody_has_it(medium, label.version);
    return nullptr;
  }
  auto old = attempt([&] {
    std::shared_ptr<FilePool> pool = pool_in(std::move(medium), label, {});
    pool->require_sound_revocations();
    return std::make_unique<Overwritten>(std::move(pool), revoked);
  });
  // No peer can work with a control plane that is damaged.
  if (old.is(Errc::bad_region) || old.is(Errc::corrupt)) return nullptr;
  return *std::move(old);
}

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

void delete_draft(const std::string& draft) {
  for (const std::string& file : {Marks::path_for(draft), WritersLock::path_for(draft), draft})
    unlink(file.c_str());
}

// A backup locks its draft before it writes the label.
void delete_if_abandoned(const std::string& draft) {
  const Medium medium(draft, O_NOFOLLOW);
  read_label(medium);
  const bool is_draft = medium.status().st_uid == geteuid() && stamped_identity(medium) == 0;
  if (!is_draft || !try_lock_byte(medium.descriptor(), kUseLockByte, F_WRLCK)) return;
  delete_draft(draft);
}

void delete_abandoned_drafts(const std::filesystem::path& folder) {
  for (const std::filesystem::path& next : files_in(folder)) {
    const std::string suffix = next.extension();
    if (suffix.starts_with(kDraftSuffix) && suffix.size() == kDraftSuffix.size() + 16 &&
        suffix.find_first_not_of("0123456789abcdef", kDraftSuffix.size()) == std::string::npos)
      std::ignore = attempt([&] { delete_if_abandoned(next); });
  }
}

}  // namespace

std::shared_ptr<Pool> open_pool(const std::string& region, const OpenOptions& options, Intent intent) {
  if (word::is_remote(region)) return word::open_pool(region, options);
  Medium medium(region, intent);
  const Label label = read_ready_label(
      medium, std::min<std::chrono::milliseconds>(options.join_timeout, ByteLock::kPatience));
  return pool_in(std::move(medium), label, options);
}

std::shared_ptr<Pool> open_pool(const std::string& region, const OpenOptions& options, Time reach_by) {
  if (!word::is_remote(region)) return open_pool(region, options);
  return word::open_pool(region, options, reach_by);
}

bool is_same_memory(const Pool& one, const Pool& other) {
  const auto* const served = dynamic_cast<const word::WordPool*>(&one);
  if (const auto* const too = dynamic_cast<const word::WordPool*>(&other);
      served != nullptr && too != nullptr)
    return served->shares_servers_with(*too);
  const auto* first = dynamic_cast<const FilePool*>(&one);
  const auto* second = dynamic_cast<const FilePool*>(&other);
  if (first == nullptr || second == nullptr) return first == second && one.start_name() == other.start_name();
  const auto file_of = [](const FilePool& pool) {
    const struct stat status = pool.file().medium().status();
    return std::pair(status.st_dev, status.st_ino);
  };
  return file_of(*first) == file_of(*second);
}

std::vector<DiskUse> disk_use(Pool& pool) {
  if (auto* const served = dynamic_cast<word::WordPool*>(&pool)) return served->disk_use();
  const auto* mapped = dynamic_cast<const FilePool*>(&pool);
  if (mapped == nullptr || mapped->file().medium().is_device()) return {};
  const Medium& file = mapped->file().medium();
  return {DiskUse::of(file.descriptor(), file.path(), second_mark_of(file))};
}

void close_file_early(Pool& pool, const std::function<bool()>& fence) {
  auto* const mapped = dynamic_cast<FilePool*>(&pool);
  if (mapped == nullptr || pool.spec().backend == Backend::direct || mapped->file().medium().in_memory())
    return;
  if (fence()) mapped->close_file();
}

std::vector<std::vector<std::byte>> ask_note_keepers(Pool& pool, std::span<const std::byte> request) {
  auto* const served = dynamic_cast<word::WordPool*>(&pool);
  if (served == nullptr) return {};
  return served->ask_note_keepers(request);
}

void create_pool(const std::string& region, const PoolSpec& spec, bool overwrite,
                 const std::function<void(Pool&)>& fill, const std::vector<std::string>& hosts,
                 const std::function<void()>& look, const std::function<void(Pool&)>& revoked) {
  check_hosts(spec, hosts);
  if (word::is_remote(region)) {
    look();
    return word::create_pool(region, spec, overwrite, fill);
  }
  std::optional<Life> old_lives;
  const auto format_and_fill = [&](Medium medium, const Label& label) {
    const PoolFile file(Medium(medium.path()), label);
    if (spec.backend == Backend::direct) {
      HostBoard::format(file, hosts);
      if (old_lives) HostBoard(file, {}).reset({*old_lives, kNoSeat, Cause::reformatted});
    } else {
      ControlPlane(file).add_checks();
      add_checks_to(office_controls(file));
    }
    fill(*pool_in(std::move(medium), label, {}));
  };
  const auto open = [&](Medium medium, const Label& label) {
    const bool in_place = medium.is_device();
    std::unique_ptr<Overwritten> old = open_old(std::move(medium), label, revoked);
    if (old && in_place) old_lives = old->past_every_life();
    return old;
  };
  create_medium(region, spec, overwrite, {look, open, format_and_fill});
}

PoolSpec served_spec(const std::string& region) { return word::served_spec(region); }

std::vector<std::string> named_hosts(const Pool& pool) {
  const auto* const direct = dynamic_cast<const DirectPool*>(&pool);
  return direct != nullptr ? direct->named_hosts() : std::vector<std::string>();
}

void create_backup_file(const std::string& path, const Pool& source, const std::function<void(Pool&)>& fill) {
  const auto* const served = dynamic_cast<const word::WordPool*>(&source);
  const BackupSource kind = served == nullptr    ? BackupSource::path
                            : served->mirrored() ? BackupSource::mirrors
                                                 : BackupSource::lone_servers;
  create_backup_file(path, source.spec(), named_hosts(source), kind, fill);
}

void create_backup_file(const std::string& path, const PoolSpec& spec, const std::vector<std::string>& hosts,
                        BackupSource source, const std::function<void(Pool&)>& fill) {
  if (path.empty() || word::is_remote(path)) fail(Errc::invalid_argument, "a backup needs a file's path");
  const auto fail_taken = [&] { fail(Errc::already_exists, path, " exists: a backup needs a new file"); };
  if (std::error_code unknown; std::filesystem::exists(path, unknown)) fail_taken();
  delete_abandoned_drafts(std::filesystem::absolute(path).parent_path());
  const std::string draft = text(path, kDraftSuffix, std::hex, system_platform().random() | 1ULL << 63);
  const auto stamp_and_fill = [&](Pool& pool) {
    stamp_as_backup(Medium(draft));
    if (source != BackupSource::path) stamp_backup_source(Medium(draft), source);
    fill(pool);
  };
  const Result<> made = attempt([&] {
    const UseLock not_abandoned(Medium(draft, O_CREAT | O_EXCL), Use::shared);
    create_pool(draft, spec, /*overwrite=*/false, stamp_and_fill, hosts);
    if (link(draft.c_str(), path.c_str()) == 0) return;
    // Where there are no hard links, the name is claimed first. A rename alone would replace another's file.
    if (!Descriptor(open(path.c_str(), O_CREAT | O_EXCL | O_WRONLY | O_CLOEXEC, 0600)))
      errno == EEXIST ? fail_taken() : fail_errno(path);
    if (rename(draft.c_str(), path.c_str()) == 0) return;
    const int cause = errno;
    unlink(path.c_str());
    errno = cause;
    fail_errno(path);
  });
  delete_draft(draft);
  made.value();
  sync_folder_of(path);
}

void require_joinable(Pool& pool) {
  auto* const mapped = dynamic_cast<FilePool*>(&pool);
  if (mapped == nullptr) return;
  // A reader need not be allowed to read the mark.
  if (const Result<> sound = attempt([&] { mapped->file().require_sound(); }); !sound.is(Errc::system))
    sound.value();
  mapped->require_sound_revocations();
}

// One flipped bit makes a file that nobody has joined say the same, but its mark was made where it is.
bool is_unrestored_backup(const Pool& pool) {
  const auto* mapped = dynamic_cast<const FilePool*>(&pool);
  if (mapped == nullptr || !mapped->file().visits()) return false;
  const Medium& medium = mapped->file().medium();
  return was_joined(medium) && stamped_identity(medium) == 0 &&
         mark_place(medium) != Marks(medium, 0).place();
}

void refuse_copy(const Pool& pool) {
  const auto* mapped = dynamic_cast<const FilePool*>(&pool);
  if (mapped != nullptr && may_be_backup(mapped->file().medium())) mapped->file().require_sound();
}

bool has_every_write(const Pool& pool) {
  const auto* mapped = dynamic_cast<const FilePool*>(&pool);
  return mapped == nullptr || attempt([&] { mapped->file().require_sound(); });
}

bool has_had_a_table(const std::string& region) {
  if (word::is_remote(region)) return true;
  if (std::error_code unknown; !std::filesystem::exists(region, unknown)) return false;
  const Medium medium(region);
  refuse_served(medium);
  const Result<Label> label = attempt([&] { return read_label(medium); });
  // Only a device is formatted over in place.
  return label ? label->ready || medium.is_device() : has_damaged_label(medium);
}

bool is_half_formatted(const std::string& region) {
  const auto unready = [&] {
    const Result<Label> label = attempt([&] { return read_label(Medium(region)); });
    return label && !label->ready;
  };
  if (word::is_remote(region) || !unready()) return false;
  const Medium medium(region);
  const ByteLock no_format_under_way(medium, kFormatLockByte, ByteLock::Mode::shared);
  return unready();
}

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

bool opens_by_path(const std::string& path) {
  const Medium medium(path);
  return medium.is_device() || read_ready_label(medium).medium_bytes() == medium.size();
}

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

bool may_have_old_peers(const std::string& path) {
  const Result<> taken = attempt([&] {
    const Medium medium(path);
    const Label label = read_ready_label(medium);
    if (label.version >= kWritersLockVersion || label.spec.backend != Backend::shim || !opens_by_path(path) ||
        !locked_from(medium, 0, 0, ByteLock::Mode::shared)) {
      return;
    }
    const Takeover trial(medium, label, /*moved=*/false);
  });
  return taken.is(Errc::already_exists);
}

Takeover::Takeover(const Medium& medium, const Label& label, bool moved)
    : old_programs_(medium, label.version) {
  const auto open = [&](Use use) { pool_ = std::make_unique<MappedPool>(Medium(medium.path()), label, use); };
  if (const Result<> alone = attempt([&] { open(Use::exclusive); }); !alone) {
    if (!alone.is(Errc::already_exists)) alone.value();
    not_alone_ = alone.error();
    open(Use::shared);
    if (pool_->file().earliest_writers() == 2) alone.value();  // Its peers note no lives.
    pool_->file().begin_writing();
  }
  const PoolFile& file = pool_->file();
  require_no_peer();
  // The server takes what it reads from the file to be on disk.
  if (!file.save()) fail_unsaved(medium);
  require_every_write(medium, file.closing()->closed());
  if (file.may_hide_refused_write()) fail_unsaved(medium);
  // Each mirror may be given a copy.
  if (!moved && !label.mirrored && may_be_backup(medium))
    fail_copied(medium, "; if it was made after the last peer had closed, serve it with --moved");
  file.visits()->require_latest(moved ? Visits::Vouched::yes : Visits::Vouched::no);
  pool_->require_sound_revocations();  // Damaged ones fail it before the mark is touched.
  file.visits()->hand_over();
}

void Takeover::require_no_peer() const {
  const PoolFile& file = pool_->file();
  const auto is_open = [&](const SeatControl& seat) {
    return seat.last_attached > file.read(seat.completed).life;
  };
  if (!not_alone_) return;
  if (std::ranges::any_of(ControlPlane(file).seats.first(file.spec().seats), is_open) ||
      (file.has_office_seats() && std::ranges::any_of(office_controls(file), is_open)))
    throw Error(*not_alone_);
}

std::vector<Revocation> Takeover::last_revocations() const {
  require_no_peer();
  std::vector<Revocation> revocations(pool_->spec().seats);
  pool_->read_revocations(0, revocations);
  return revocations;
}

std::vector<Revocation> Takeover::last_office_revocations(std::uint32_t stripe) const {
  std::vector<Revocation> revocations(kOfficeSeatsOfAStripe);
  pool_->read_revocations(office_seat(stripe), revocations);
  return revocations;
}

void Takeover::outwait_lookers() const {
  if (pool_->file().may_have_readers())
    system_platform().sleep_until(system_platform().now() + 2 * PoolFile::kLookPeriod);
}

std::uint64_t Takeover::visits() const {
  const PoolFile& file = pool_->file();
  // Format 1 counted none.
  const std::uint64_t count =
      std::max<std::uint64_t>(file.visits()->count(), was_joined(file.medium()) ? 1 : 0);
  return count + (restored_to(file.medium()).epoch != 0 ? 1 : 0);
}

// A copy is used by path only after a restore. Until the file is closed, it takes writes that count no visit.
std::uint64_t Takeover::history_name() const {
  const PoolFile& file = pool_->file();
  const bool at_rest = file.closing()->closed() || file.visits()->count() == 0;
  return at_rest ? restore_number(file.medium()) : 0;
}

}  // namespace fablock::detail
