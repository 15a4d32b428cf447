// A date with perhaps a time of day, as ISO 8601 and spreadsheets write them, for any year that Arrow can
// hold.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

namespace fablock::cli {

struct IsoTime {
  // `order` is "dmy" or "mdy" if dates may end with the year, and otherwise empty.
  static std::optional<IsoTime> parse(std::string_view text, std::string_view order);

  // Since 1970, in a unit with so many digits after the second. Both are empty unless that is exact.
  std::optional<std::int64_t> ticks(int digits) const;
  std::optional<std::int64_t> days() const;

  std::int64_t day = 0;      // Since 1970.
  std::int64_t seconds = 0;  // Since that day began, in UTC if it has a zone.
  std::int64_t nanoseconds = 0;
  bool is_iso = false;  // Its date is written like 2024-01-31 or 2024/01/31.
  bool has_clock = false, has_zone = false;
};

}  // namespace fablock::cli
