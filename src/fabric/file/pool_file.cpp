#include "fabric/file/pool_file.hpp"

#include <pthread.h>

#include "fabric/file/boot_stamp.hpp"
#include "platform/fail.hpp"

namespace fablock::detail {
namespace {

constexpr std::chrono::milliseconds kLookPeriod{250};
constexpr std::chrono::milliseconds kVisitPeriod{500};

// Cheap enough to read at every access.
Duration coarse_now() {
  timespec now{};
  clock_gettime(CLOCK_MONOTONIC_COARSE, &now);
  return std::chrono::seconds(now.tv_sec) + Duration(now.tv_nsec);
}

}  // namespace

PoolFile::PoolFile(Medium medium, const Label& label, Use use)
    : medium_(std::move(medium)),
      label_(label),
      use_(medium_, use),
      mapping_(medium_, label.medium_bytes()),
      checked_(label.version > 1) {
  if (medium_.is_device()) return;
  const std::uint64_t size = medium_.size();
  if (size >= label.medium_bytes() + kServerAreaBytes) {
    fail(Errc::invalid_argument, medium_.path(), " belongs to a word server: open it as tcp://HOST:PORT");
  }
  if (size > label.medium_bytes()) {
    fail(Errc::bad_region, medium_.path(), " has ", size - label.medium_bytes(),
         " stray bytes after its region");
  }
  mapping_.keep_sparse();
  mapping_.share_punches(kPunchesOffset, kVisitsOffset - kPunchesOffset);
  visits_.emplace(medium_, mapping_, label.id);
}

PoolFile::~PoolFile() {
  if (!joined_ || fork_check_.forked()) return;
  std::ignore = attempt([&] {
    if (look_for_file()) visits_->add();
  });
}

void PoolFile::upgrade(const std::function<void()>& add_checks) {
  if (medium_.intent() == Intent::read)
    fail(Errc::invalid_argument, medium_.path(), " is open only to be read");
  if (checked_) return;
  const std::scoped_lock one_thread(upgrading_);
  const ByteLock one_process(medium_, kFormatLockByte);
  if (Label stored = read_label(medium_); stored.version == 1) {
    const OldProgramsLockedOut alone(medium_);
    add_checks();
    medium_.sync();
    stored.version = kLabelVersion;
    write_label(medium_, stored);
  }
  checked_ = true;
}

Revocation PoolFile::advance(RevocationWord& word, const Revocation& revocation) const {
  for (std::uint64_t seen = word.load();;) {
    if (const Revocation standing = decode(seen); standing.life >= revocation.life) return standing;
    if (word.compare_exchange_weak(seen, pack(revocation))) return revocation;
  }
}

void PoolFile::fail_damaged() const {
  fail(Errc::corrupt, "the revocations in ", medium_.path(), " are damaged: stop its peers, and ",
       medium_.is_device() ? "format it again" : "run `fablock restore` on it");
}

void PoolFile::require_sound() const {
  if (!visits_) return;
  if (may_be_backup(medium_)) fail_copied(medium_);
  require_this_boot(medium_);
  visits_->require_latest();
}

void PoolFile::admit(Life life, Life revoked) {
  if (revoked == kRetiredLife) fail(Errc::bad_region, medium_.path(), " was formatted anew: open it again");
  if (life == 0) fail(Errc::invalid_argument, "a seat's first life is 1");
  if (!visits_) return;
  next_look_ = Duration();
  require_present(Errc::bad_region);
  require_sound();
  stamp_once(medium_);
  visits_->add();
  joined_ = true;
}

void PoolFile::require_present(Errc code) const {
  const Duration now = coarse_now();
  if (now < next_look_.load(std::memory_order_relaxed)) [[likely]] {
    return;
  }
  if (gone_ || !look_for_file()) {
    gone_ = true;
    next_look_ = Duration();
    fail(code, medium_.path(), " was deleted, moved or replaced while it was open");
  }
  next_look_ = now + kLookPeriod;
  if (joined_) keep_visits_rising(now);
}

// Or a copy that was made while the same peers stayed could be put back unnoticed, under them or after their
// crash. One peer's visit spares the others theirs.
void PoolFile::keep_visits_rising(Duration now) const {
  if (now < visits_rose_at_.load() + kVisitPeriod) return;
  std::ignore = attempt([&] { visits_->add(); });
  note_visits(now);
}

// False if the count has gone back.
bool PoolFile::note_visits(Duration now) const {
  const std::uint64_t before = visits_seen_;
  const std::uint64_t visits = visits_->count();
  if (visits <= before) return visits == before;
  visits_seen_ = visits;
  visits_rose_at_ = now;
  return true;
}

Revocation PoolFile::decode(std::uint64_t word) const {
  if (!is_sound(word) && checked_) [[unlikely]] {
    fail_damaged();
  }
  return unpack_revocation(word);
}

// A device is formatted in place, which its control plane shows.
bool PoolFile::look_for_file() const {
  if (!visits_) return true;
  if (!medium_.still_named() || medium_.size() < label_.medium_bytes()) return false;
  // A label that cannot be read may be one that is being raised.
  const Result<Label> stored = attempt([&] { return read_label(medium_); });
  if (stored && stored->id != label_.id) return false;
  return note_visits(coarse_now());
}

std::atomic<std::uint32_t> ForkCheck::forks{0};
const int ForkCheck::kHandler = pthread_atfork(nullptr, nullptr, [] { ++forks; });

void ForkCheck::refuse() { fail(Errc::forked, "this handle belongs to the parent process"); }

}  // namespace fablock::detail
