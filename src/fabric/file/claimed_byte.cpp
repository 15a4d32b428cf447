#include "fabric/file/claimed_byte.hpp"

#include <fcntl.h>

#include "fabric/direct/process.hpp"
#include "platform/fail.hpp"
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
  std::uint64_t holder = word;
  if (!is_free(holder) || !word.compare_exchange_strong(holder, word_for(this_process()))) return false;
  word_ = &word;
  return true;
}

void refuse_served(const Medium& medium) {
  if (locked_from(medium, kRegionOffset))
    fail(Errc::already_exists, medium.path(), " is in use by a word server: stop that first");
  // One that started beside a reader's lock has only a shared one.
  if (!locked_from(medium, kRegionOffset, 0, ByteLock::Mode::shared) || !has_words(medium)) return;
  for (std::uint32_t stripe = 0; word_of_stripe(stripe) < kControlOffset; ++stripe) {
    if (is_free(read_holder(medium, word_of_stripe(stripe)))) continue;
    fail(Errc::already_exists, medium.path(), " is in use by a word server: stop that first. If it ran in ",
         "another container and has ended, stop whoever has a shared lock on the file");
  }
}

void outwait_format(const Medium& medium) {
  const auto no_format = [&] {
    return !locked_from(medium, kFormatLockByte, 1, ByteLock::Mode::shared) ||
           is_free(read_holder(medium, kFormatWordAt));
  };
  if (!try_for(ByteLock::kPatience, no_format)) fail_being_set_up(medium);
  if (!medium.still_named()) fail(Errc::bad_region, medium.path(), " was replaced: open it again");
}

}  // namespace fablock::detail
