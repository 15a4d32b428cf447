#include "membership/hush.hpp"

#include "fabric/access.hpp"
#include "membership/member.hpp"
#include "membership/patience.hpp"
#include "membership/seats.hpp"
#include "region/checked_word.hpp"

namespace fablock::detail {
namespace {

constexpr std::chrono::milliseconds kPause{2};

// The word is the asker's life, above that its seat, and above that a number which tells its requests apart.
constexpr unsigned kSeatAt = 32;
constexpr unsigned kSerialAt = 42;
constexpr unsigned kBits = 52;

CheckedWord word_of(const Layout& layout) { return {layout.hush(), 0, kBits, layout.salt()}; }

}  // namespace

HushRequest::~HushRequest() {
  std::ignore = attempt([&] { write_word(member_.fabric, member_.layout.hush(), 0); });
}

void HushRequest::ask() {
  const std::uint64_t request =
      member_.platform.random() << kSerialAt | std::uint64_t{member_.seat} << kSeatAt | member_.life;
  write_word(member_.fabric, member_.layout.hush(), word_of(member_.layout).encode(request));
  ring_roster_bell(member_.platform, member_.fabric, News::routine);
}

void Hush::request() {
  if (expected_) request_line(member_.fabric, member_.layout.hush());
}

void Hush::show() {
  if (!expected_) return;
  const Layout& layout = member_.layout;
  const std::uint64_t request = word_of(layout).get(load_line(member_.fabric, layout.hush())).value_or(0);
  const Time now = member_.platform.now();
  if (std::exchange(last_, request) != request && request != 0) {
    last_heard_at_ = now;
    ++heard_;
  }
  const auto seat = static_cast<Seat>((request & low_bits(kSerialAt)) >> kSeatAt);
  const SeatState asker = seat < layout.seats() ? member_.roster.state(seat) : SeatState{};
  expected_ = asker.live() && asker.life == static_cast<Life>(request) &&
              now < last_heard_at_ + patience::kLongestHush;
  until_ = expected_ ? now + patience::kUnconfirmedHush : Time::min();
}

void Hush::wait_for_end() const {
  Platform& platform = member_.platform;
  while (!member_.over && !platform.expired(until_)) platform.sleep_until(platform.now() + kPause);
}

}  // namespace fablock::detail
