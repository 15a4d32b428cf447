#include "fabric/file/claimed_byte.hpp"

#include <fcntl.h>

#include "fabric/direct/process.hpp"
#include "fabric/file/writers_lock.hpp"
#include "platform/fail.hpp"
#include "platform/hash.hpp"
#include "platform/proc.hpp"

namespace fablock::detail {
namespace {

constexpr std::uint64_t kFormatWordAt = kStripeHoldersOffset - sizeof(std::uint64_t);
// A holder is its number, and above that most of its ProcessName::kernel.
constexpr unsigned kNumberBits = 22;

std::uint64_t word_of_stripe(std::uint32_t stripe) {
  return kStripeHoldersOffset + stripe * sizeof(std::uint64_t);
}

std::uint64_t word_for(const ProcessName& process) { return process.kernel << kNumberBits | process.number; }

bool is_free(std::uint64_t word) {
  if (word == 0) return true;
  ProcessName holder = this_process();
  if ((word ^ word_for(holder)) >> kNumberBits != 0) return false;
  holder.number = word % (1U << kNumberBits);
  holder.started = read_stat(static_cast<pid_t>(holder.number)).value_or(ProcessStat{}).started;
  return fate_of(holder) == ProcessFate::exited;
}

std::uint64_t read_holder(const Medium& medium, std::uint64_t at) {
  std::uint64_t word = 0;
  if (pread(medium.descriptor(), &word, sizeof word, static_cast<off_t>(at)) < 0) fail_errno(medium.path());
  return word;
}

std::uint64_t proof_at(std::uint64_t word_at) { return kClaimProofsOffset + word_at - kFormatWordAt; }

// It ties the holder to the very file on which it has its lock. Each mount of an overlay has locks of its
// own.
std::uint64_t proof_for(std::uint64_t holder, int writers_file) {
  struct stat node {};
  if (fstat(writers_file, &node) != 0) fail_errno("cannot tell which file a lock is on");
  const std::array<std::uint64_t, 3> words{holder, identity_of(writers_file), node.st_dev};
  return hash(std::span(words));
}

bool is_free(const Medium& medium, std::uint64_t word_at) {
  const std::uint64_t holder = read_holder(medium, word_at);
  if (is_free(holder)) return true;
  const Result<bool> has_let_go = attempt([&] {
    const Descriptor file = WritersLock::open_file(medium);
    return read_holder(medium, proof_at(word_at)) == proof_for(holder, file.get()) &&
           !locked_from(file.get(), static_cast<std::int64_t>(word_at), 1, ByteLock::Mode::exclusive);
  });
  return has_let_go && *has_let_go;
}

bool has_words(const Medium& medium) {
  return !medium.is_device() && medium.size() >= kControlOffset &&
         (holds_a_table(medium) || has_damaged_label(medium));
}

}  // namespace

ClaimedByte::ClaimedByte(const Medium& medium)
    : medium_(medium), byte_(kFormatLockByte), word_at_(kFormatWordAt) {
  if (!try_for(ByteLock::kPatience, [&] { return try_alone() || try_share(); })) fail_being_set_up(medium);
}

ClaimedByte::ClaimedByte(const Medium& medium, std::uint32_t stripe, std::int64_t byte)
    : medium_(medium), byte_(byte), word_at_(word_of_stripe(stripe)) {
  if (try_for(kLocksLinger, [&] { return try_alone(); }) || try_share()) return;
  fail(Errc::already_exists, "another server is serving stripe ", stripe, " of ", medium.path(),
       mapping_
           ? ", or did so in another container: if it has ended, stop whoever has a shared lock on the file"
           : "");
}

ClaimedByte::~ClaimedByte() {
  if (proof_ != nullptr) *proof_ = 0;
  if (word_ != nullptr) *word_ = 0;
  unlock_byte(medium_.descriptor(), byte_);
}

// Whoever the word names would still share the byte.
bool ClaimedByte::try_alone() {
  if (!try_lock_byte(medium_.descriptor(), byte_, F_WRLCK)) return false;
  constexpr std::uint64_t kNobody = 0;
  if (has_words(medium_) && read_holder(medium_, word_at_) != kNobody &&
      pwrite(medium_.descriptor(), &kNobody, sizeof kNobody, static_cast<off_t>(word_at_)) < 0) {
    fail_errno(medium_.path());
  }
  return true;
}

bool ClaimedByte::try_share() {
  if (try_lock_byte(medium_.descriptor(), byte_, F_RDLCK) && has_words(medium_) && try_take_word())
    return true;
  unlock_byte(medium_.descriptor(), byte_);
  return false;
}

bool ClaimedByte::try_take_word() {
  mapping_.emplace(medium_, kControlOffset).reserve(word_at_, sizeof(std::uint64_t), Intent::write);
  auto& word = *reinterpret_cast<std::atomic<std::uint64_t>*>(mapping_->data() + word_at_);
  auto& proof = *reinterpret_cast<std::atomic<std::uint64_t>*>(mapping_->data() + proof_at(word_at_));
  int locked = -1;
  std::ignore = attempt([&] {
    const int file = writers_file_.emplace(WritersLock::open_file(medium_)).get();
    if (try_lock_byte(file, static_cast<std::int64_t>(word_at_), F_WRLCK)) locked = file;
  });
  const std::uint64_t own = word_for(this_process());
  std::uint64_t holder = word;
  const bool has_gone = is_free(holder) || (locked >= 0 && proof == proof_for(holder, locked));
  if (!has_gone || !word.compare_exchange_strong(holder, own)) {
    writers_file_.reset();
    return false;
  }
  word_ = &word;
  proof_ = &proof;
  proof = locked >= 0 ? proof_for(own, locked) : 0;
  return true;
}

void refuse_served(const Medium& medium) {
  if (locked_from(medium, kRegionOffset))
    fail(Errc::already_exists, medium.path(), " is in use by a word server: stop that first");
  // One that started beside a reader's lock has only a shared one.
  if (!locked_from(medium, kRegionOffset, 0, ByteLock::Mode::shared) || !has_words(medium)) return;
  for (std::uint32_t stripe = 0; word_of_stripe(stripe) < kWriteTalliesOffset; ++stripe) {
    if (is_free(medium, word_of_stripe(stripe))) continue;
    fail(Errc::already_exists, medium.path(), " is in use by a word server: stop that first. If it ran in ",
         "another container and has ended, stop whoever has a shared lock on the file");
  }
}

void outwait_format(const Medium& medium) {
  const auto no_format = [&] {
    return !locked_from(medium, kFormatLockByte, 1, ByteLock::Mode::shared) || is_free(medium, kFormatWordAt);
  };
  if (!try_for(ByteLock::kPatience, no_format)) fail_being_set_up(medium);
  if (!medium.still_named()) fail(Errc::bad_region, medium.path(), " was replaced: open it again");
}

}  // namespace fablock::detail
