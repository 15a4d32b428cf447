#include "cli/transfer/iso_time.hpp"

#include <algorithm>
#include <chrono>
#include <limits>

namespace fablock::cli {
namespace {

constexpr std::int64_t kSecondsInADay = 86'400, kDaysIn400Years = 146'097;
constexpr std::size_t kDigitsOfNanoseconds = 9, kMostDigitsOfAYear = 12;

constexpr std::int64_t power_of_ten(std::size_t exponent) {
  std::int64_t power = 1;
  while (exponent-- > 0) power *= 10;
  return power;
}

// Takes parts off the front of a text. Once one is missing, it is not sound.
struct Scanner {
  bool take(char letter) { return rest.starts_with(letter) && (rest.remove_prefix(1), true); }
  void need(char letter) { sound = take(letter) && sound; }
  std::size_t digits() const {
    std::size_t count = 0;
    while (count < rest.size() && rest[count] >= '0' && rest[count] <= '9') ++count;
    return count;
  }
  std::int64_t number(std::size_t fewest, std::size_t most,
                      std::int64_t highest = std::numeric_limits<std::int64_t>::max()) {
    const std::size_t count = std::min(digits(), most);
    std::int64_t value = 0;
    for (const char digit : rest.substr(0, count)) value = value * 10 + (digit - '0');
    rest.remove_prefix(count);
    sound = sound && count >= fewest && value <= highest;
    return value;
  }

  std::string_view rest;
  bool sound = true;
};

void scan_date(Scanner& in, std::string_view order, IsoTime& time) {
  const bool is_negative = in.take('-');
  const std::size_t first_digits = in.digits(), size = in.rest.size();
  const char mark = first_digits < in.rest.size() ? in.rest[first_digits] : '\0';
  const bool starts_with_year = first_digits >= 4;
  in.sound =
      (mark == '-' || mark == '/' || mark == '.') && (starts_with_year || (!order.empty() && !is_negative));
  const std::int64_t first = in.number(1, starts_with_year ? kMostDigitsOfAYear : 2);
  in.need(mark);
  const std::int64_t second = in.number(1, 2);
  in.need(mark);
  const std::int64_t third = starts_with_year ? in.number(1, 2) : in.number(4, 4);
  const std::int64_t year = !starts_with_year ? third : is_negative ? -first : first;
  const auto [month, day] = starts_with_year ? std::pair(second, third)
                            : order == "dmy" ? std::pair(second, first)
                                             : std::pair(first, second);
  // The calendar repeats every 400 years, and std::chrono::year has only 16 bits.
  const auto date =
      std::chrono::year(static_cast<int>(year % 400)) / static_cast<int>(month) / static_cast<int>(day);
  in.sound = in.sound && date.ok();
  if (!in.sound) return;
  time.day = std::chrono::sys_days(date).time_since_epoch().count() + year / 400 * kDaysIn400Years;
  time.is_iso = mark != '.' && first_digits == 4 && size - in.rest.size() == sizeof "2024-01-31" - 1;
}

void scan_clock(Scanner& in, IsoTime& time) {
  time.has_clock = true;
  time.seconds = 3600 * in.number(1, 2, 23);
  in.need(':');
  time.seconds += 60 * in.number(2, 2, 59);
  if (!in.take(':')) return;
  time.seconds += in.number(2, 2, 59);
  if (!in.take('.')) return;
  const std::size_t digits = std::min(in.digits(), kDigitsOfNanoseconds);
  time.nanoseconds = in.number(1, digits) * power_of_ten(kDigitsOfNanoseconds - digits);
}

void scan_zone(Scanner& in, IsoTime& time) {
  in.take(' ');
  time.has_zone = true;
  if (in.take('Z')) return;
  const bool is_behind = in.take('-');
  if (!is_behind) in.need('+');
  std::int64_t distance = 3600 * in.number(2, 2, 23);
  if (in.take(':') || !in.rest.empty()) distance += 60 * in.number(2, 2, 59);
  time.seconds += is_behind ? distance : -distance;
}

}  // namespace

std::optional<IsoTime> IsoTime::parse(std::string_view text, std::string_view order) {
  Scanner in{text};
  IsoTime time;
  scan_date(in, order, time);
  if (in.take('T') || in.take(' ')) scan_clock(in, time);
  if (time.has_clock && !in.rest.empty()) scan_zone(in, time);
  return in.sound && in.rest.empty() ? std::optional(time) : std::nullopt;
}

std::optional<std::int64_t> IsoTime::ticks(int digits) const {
  __extension__ using Wide = __int128;
  const std::int64_t nanoseconds_in_a_tick = power_of_ten(kDigitsOfNanoseconds - digits);
  const Wide all =
      (Wide{day} * kSecondsInADay + seconds) * power_of_ten(digits) + nanoseconds / nanoseconds_in_a_tick;
  const auto narrow = static_cast<std::int64_t>(all);
  return narrow == all && nanoseconds % nanoseconds_in_a_tick == 0 ? std::optional(narrow) : std::nullopt;
}

std::optional<std::int64_t> IsoTime::days() const {
  return seconds == 0 && nanoseconds == 0 ? std::optional(day) : std::nullopt;
}

}  // namespace fablock::cli
