#include "fabric/file/writers_lock.hpp"

#include <fcntl.h>

#include <bit>

#include "fabric/file/label.hpp"
#include "platform/fail.hpp"
#include "platform/system.hpp"

namespace fablock::detail {
namespace {

constexpr unsigned kFileBits = 20;
constexpr unsigned kNameBits = 26;
// In the record, for a name: no writer holds any lock's file. It is two bits from 0 and from each real name.
constexpr std::uint32_t kNoneHeld = 0b1100;

constexpr std::int64_t kFirstOwnByte = kFirstPresenceLockByte + std::int64_t{2} * kMaxPeers;
constexpr std::int64_t kOwnBytes = 1 << 16;
static_assert(kFirstOwnByte + kOwnBytes <= first_lock_byte_of_office(office_seat(0)));

std::uint32_t low_part(std::uint64_t identity, unsigned bits) {
  return static_cast<std::uint32_t>(identity % (1U << bits)) | 3;  // No flipped bit makes it 0.
}

// No reader can take an exclusive lock, though one can be in its way.
bool lock_own_byte(std::optional<LockDescriptor>& descriptor, const Medium& medium) {
  const Result<bool> locked = attempt([&] {
    const int region = descriptor.emplace(medium.reopen()).get();
    for (int tries = 0; tries < 8; ++tries) {
      const auto byte = static_cast<std::int64_t>(system_platform().random() % kOwnBytes);
      if (try_lock_byte(region, kFirstOwnByte + byte, F_WRLCK)) return true;
    }
    return false;
  });
  return locked && *locked;
}

// Whether the keeper of a `fablock run` has its byte of the lock beside that region.
bool shows_a_run(const Medium& medium) {
  const Result<bool> locked = attempt([&] {
    const Medium lock(WritersLock::path_for(medium.path()), Intent::read, O_NOFOLLOW);
    return locked_from(lock, WritersLock::kFirstByteOfRuns, 0, ByteLock::Mode::shared);
  });
  return locked && *locked;
}

}  // namespace

void fail_restored(const Medium& medium, Errc code) {
  fail(code, medium.path(),
       " was restored, or taken over by a word server, while it was open: open it again");
}

struct WritersLock::Record {
  std::uint64_t file : kFileBits;  // Of the region's identity.
  std::uint64_t name : kNameBits;  // Of the lock's, or 0.
  std::uint64_t alone : 1;
  std::uint64_t changes : 63 - kFileBits - kNameBits;
};

WritersLock::Words& WritersLock::words_in(const Mapping& mapping) {
  mapping.reserve(kWritersOffset, sizeof(Words), Intent::write);
  return *reinterpret_cast<Words*>(mapping.data() + kWritersOffset);
}

WritersLock::WritersLock(const Medium& medium, const Mapping& mapping, const UseLock& use)
    : medium_(medium),
      use_(use),
      words_(words_in(mapping)),
      turns_(words_.turns),
      file_(low_part(medium.identity(), kFileBits)) {
  const auto record = std::bit_cast<Record>(words_.record.load());
  // A writer can tell for itself, in share(), whether that holder has been killed.
  if (medium.intent() == Intent::read && record.alone != 0 && is_of_this_file(record) && !use_.is_alone())
    fail_being_restored(medium);
}

std::string WritersLock::path_for(const std::string& file) {
  return std::filesystem::weakly_canonical(file).string() + ".fablock-lock";
}

Descriptor WritersLock::open_file(const Medium& medium) {
  const FileAccess access = medium.access();
  const int flags = O_RDWR | (medium.still_named() ? O_CREAT : 0);
  Descriptor file = access.open_companion(WritersLock::path_for(medium.absolute_path()), flags);
  access.for_writers().give_to(file.get());
  return file;
}

// One that has noticed may keep its dead table open for good, so the wait must end.
void WritersLock::outwait_forerunner(const Medium& medium) {
  std::ignore = attempt([&] {
    const Medium lock(path_for(medium.path()), Intent::read, O_NOFOLLOW);
    try_for(std::chrono::seconds(1), [&] { return !locked_from(lock, 0, 1, ByteLock::Mode::shared); });
  });
  // The new region's runs would not heed the lock of a user who may not write it.
  if (shows_a_run(medium) && !attempt([&] { open_file(medium); })) {
    fail(Errc::busy, "another user's `fablock run` still has a command under an earlier file of the name ",
         medium.path(), ": end it, or remove ", path_for(medium.path()));
  }
}

// The peers of the region that it replaces may still hold the old one. But while a `fablock run` does, that
// file is what shows its command to the next.
void WritersLock::make_file(const Medium& medium) {
  if (!shows_a_run(medium)) unlink(path_for(medium.path()).c_str());
  std::ignore = attempt([&] { open_file(medium); });
}

void WritersLock::share() {
  if (held_) return;
  const std::scoped_lock one_thread(sharing_);
  const auto recorded = [&] {
    const std::optional<std::uint32_t> taken = take(F_RDLCK);
    if (!taken) return false;
    const std::uint32_t name = *taken;
    const auto seen = std::bit_cast<Record>(words_.record.load());
    if (name != 0 && seen.name == name) return replace(seen, name, /*alone=*/false);
    const bool none_held = seen.name == kNoneHeld || !is_of_this_file(seen) || use_.is_alone();
    if (name != 0 && none_held) return replace(seen, name, /*alone=*/false);
    if (seen.alone != 0 && !none_held) return false;
    const std::uint32_t of_others = none_held ? kNoneHeld : seen.name;
    return replace(seen, lock_own_byte(descriptor_, medium_) ? of_others : 0, /*alone=*/false);
  };
  if (held_) return;
  if (!try_for(kLocksLinger, recorded)) fail_being_restored(medium_);
  if (overtaken()) fail_restored(medium_, Errc::bad_region);
  held_ = true;
}

bool WritersLock::try_alone() {
  const std::uint32_t name = take(F_WRLCK).value_or(0);
  const auto seen = std::bit_cast<Record>(words_.record.load());
  const bool covers_all = seen.name == name || seen.name == kNoneHeld || !is_of_this_file(seen);
  if (name == 0 || !covers_all || locked_from(medium_, kFirstOwnByte, kOwnBytes) ||
      !replace(seen, name, /*alone=*/true)) {
    descriptor_.reset();
    return false;
  }
  ++words_.turns;
  held_ = alone_ = true;
  return true;
}

void WritersLock::release() {
  if (!std::exchange(alone_, false)) return;
  ++words_.turns;
  const auto seen = std::bit_cast<Record>(words_.record.load());
  replace(seen, seen.name, /*alone=*/false);
}

void WritersLock::set_unfenced_version(std::uint32_t version) const {
  if (words_.unfenced_version != version) words_.unfenced_version = version;
}

std::optional<std::uint32_t> WritersLock::take(int type) {
  const auto name = attempt([&] {
    const int lock = descriptor_.emplace(open_file(medium_)).get();
    return try_lock_byte(lock, 0, type) ? std::optional(low_part(identity_of(lock), kNameBits))
                                        : std::nullopt;
  });
  return name ? *name : 0;
}

// One flipped bit must not make it look like another file's.
bool WritersLock::is_of_this_file(const Record& record) const {
  return std::popcount(static_cast<std::uint32_t>(record.file) ^ file_) <= 1;
}

bool WritersLock::replace(const Record& seen, std::uint32_t name, bool alone) {
  Record next{.file = file_, .name = name, .alone = alone ? 1U : 0U, .changes = seen.changes};
  ++next.changes;
  auto expected = std::bit_cast<std::uint64_t>(seen);
  return words_.record.compare_exchange_strong(expected, std::bit_cast<std::uint64_t>(next));
}

}  // namespace fablock::detail
