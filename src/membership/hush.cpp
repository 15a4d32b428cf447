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

// Any of the seven counts. The first word is the request.
Line announcement(const Layout& layout) {
  Line line{};
  for (std::size_t word = 1; word < line.size(); ++word)
    CheckedWord(layout.hush(), word, kSeatAt, layout.salt()).put(line, 1);
  return line;
}

bool announces_retention(const Layout& layout, const Line& line) {
  const Line wanted = announcement(layout);
  return !std::equal(line.begin() + 1, line.end(), wanted.begin() + 1, std::not_equal_to());
}

void write_request(Member& member, std::uint64_t word) {
  Line line = read_line(member.fabric, member.layout.hush());
  line[0] = word;
  write_line(member.fabric, member.layout.hush(), line);
}

}  // namespace

bool is_retention_announced(Fabric& fabric, const Layout& layout) {
  return announces_retention(layout, read_line(fabric, layout.hush()));
}

void announce_retention(Fabric& fabric, const Layout& layout) {
  write_line(fabric, layout.hush(), announcement(layout));
}

HushRequest::~HushRequest() {
  std::ignore = attempt([&] { write_request(member_, 0); });
}

void HushRequest::ask() {
  const std::uint64_t request =
      member_.platform.random() << kSerialAt | std::uint64_t{member_.seat} << kSeatAt | member_.life;
  write_request(member_, word_of(member_.layout).encode(request));
  ring_roster_bell(member_.platform, member_.fabric, News::routine);
}

void Hush::request() {
  if (expected_) request_line(member_.fabric, member_.layout.hush());
}

void Hush::show() {
  if (!expected_) return;
  const Layout& layout = member_.layout;
  const Line line = load_line(member_.fabric, layout.hush());
  if (announces_retention(layout, line)) region_has_retention = true;
  const std::uint64_t request = word_of(layout).get(line).value_or(0);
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
