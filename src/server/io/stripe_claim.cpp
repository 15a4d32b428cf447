#include "server/io/stripe_claim.hpp"

#include <fcntl.h>

#include "fabric/direct/process.hpp"
#include "platform/fail.hpp"
#include "platform/proc.hpp"
#include "server/io/version1.hpp"

namespace fablock::detail::server {
namespace {

constexpr std::uint64_t kFirstWordAt = kControlOffset / 2;  // In the label's page, which is never a hole.
// A holder is its number, and above that most of its ProcessName::kernel.
constexpr unsigned kNumberBits = 22;

std::uint64_t word_for(const ProcessName& process) { return process.kernel << kNumberBits | process.number; }

bool has_exited(std::uint64_t word) {
  ProcessName holder = this_process();
  if ((word ^ word_for(holder)) >> kNumberBits != 0) return false;
  holder.number = word % (1U << kNumberBits);
  holder.started = read_stat(static_cast<pid_t>(holder.number)).value_or(ProcessStat{}).started;
  return fate_of(holder) == ProcessFate::exited;
}

}  // namespace

StripeClaim::StripeClaim(const Medium& medium, const Label& label, std::uint32_t stripe)
    : medium_(medium),
      byte_(static_cast<std::int64_t>(version1_area(label, stripe))),
      word_at_(kFirstWordAt + stripe * sizeof(std::uint64_t)) {
  if (try_for(kLocksLinger, [&] { return try_alone(); }) || try_share()) return;
  fail(Errc::already_exists, "another server is serving stripe ", stripe, " of ", medium.path(),
       mapping_
           ? ", or did so in another container: if it has ended, stop whoever has a shared lock on the file"
           : "");
}

StripeClaim::StripeClaim(const Medium& medium)
    : medium_(medium), byte_(kFormatLockByte), word_at_(kFirstWordAt - sizeof(std::uint64_t)) {
  if (!try_for(ByteLock::kPatience, [&] { return try_alone() || try_share(); }))
    fail(Errc::timeout, "another process is still setting up ", medium.path(), ": it may be stopped");
}

StripeClaim::~StripeClaim() {
  if (word_ != nullptr) *word_ = 0;
  unlock_byte(medium_.descriptor(), byte_);
}

bool StripeClaim::try_alone() {
  if (!try_lock_byte(medium_.descriptor(), byte_, F_WRLCK)) return false;
  forget_holder();
  return true;
}

bool StripeClaim::try_share() {
  if (try_lock_byte(medium_.descriptor(), byte_, F_RDLCK) && try_take_word()) return true;
  unlock_byte(medium_.descriptor(), byte_);
  return false;
}

// Whoever the word names would still share the byte.
void StripeClaim::forget_holder() const {
  std::uint64_t word = 0;
  const auto at = static_cast<off_t>(word_at_);
  if (pread(medium_.descriptor(), &word, sizeof word, at) < 0) fail_errno(medium_.path());
  if (std::exchange(word, 0) != 0 && pwrite(medium_.descriptor(), &word, sizeof word, at) < 0)
    fail_errno(medium_.path());
}

bool StripeClaim::try_take_word() {
  mapping_.emplace(medium_, kControlOffset).reserve(word_at_, sizeof(std::uint64_t), Intent::write);
  auto& word = *reinterpret_cast<std::atomic<std::uint64_t>*>(mapping_->data() + word_at_);
  std::uint64_t holder = word;
  if ((holder != 0 && !has_exited(holder)) || !word.compare_exchange_strong(holder, word_for(this_process())))
    return false;
  word_ = &word;
  return true;
}

}  // namespace fablock::detail::server
