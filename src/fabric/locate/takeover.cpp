// How a word server makes a file that opens by path its own.
#include "fabric/file/claimed_byte.hpp"
#include "fabric/locate.hpp"
#include "fabric/mapped/mapped_pool.hpp"
#include "platform/fail.hpp"
#include "platform/system.hpp"

namespace fablock::detail {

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

}  // namespace fablock::detail
