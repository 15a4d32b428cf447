#include "server/io/siblings.hpp"

#include "platform/fail.hpp"
#include "platform/system.hpp"
#include "server/io/version1.hpp"

namespace fablock::detail::server {
namespace {

// No stripe is stopped, copied and started elsewhere in less.
constexpr std::chrono::milliseconds kLookPeriod{5};

// It has one more than the stripe's number, twice, so that damage names none.
using Word = std::array<std::uint32_t, 2>;

std::uint64_t word_of(std::uint32_t stripe) { return kAbsentStripesOffset + stripe * sizeof(Word); }
static_assert(kAbsentStripesOffset + word::kMaxStripes * sizeof(Word) < kStripeHoldersOffset);

}  // namespace

Siblings::Siblings(const Medium& medium, Disk& disk, const Label& label, std::uint32_t stripe)
    : medium_(medium), disk_(disk), label_(label), stripe_(stripe), noted_(missed_by(medium, stripe)) {}

void Siblings::note_write() {
  const Time now = system_platform().now();
  if (now < next_look_) return;
  if (const std::optional<std::uint32_t> absent = first_absent(); absent != noted_) {
    const std::uint32_t name = absent ? *absent + 1 : 0;
    disk_.write_through(word_of(stripe_), word::message(Word{name, name}));
    noted_ = absent;
  }
  next_look_ = now + kLookPeriod;
}

std::optional<std::uint32_t> Siblings::first_absent() const {
  for (std::uint32_t other = 0; other < label_.spec.stripes; ++other) {
    const auto byte = static_cast<std::int64_t>(version1_area(label_, other));
    if (other != stripe_ && !locked_from(medium_, byte, 1, ByteLock::Mode::shared)) return other;
  }
  return std::nullopt;
}

std::optional<std::uint32_t> Siblings::missed_by(const Medium& medium, std::uint32_t stripe) {
  Word names{};
  if (pread(medium.descriptor(), names.data(), sizeof names, static_cast<off_t>(word_of(stripe))) < 0)
    fail_errno(medium.path());
  return names[0] != 0 && names[0] == names[1] ? std::optional(names[0] - 1) : std::nullopt;
}

}  // namespace fablock::detail::server
