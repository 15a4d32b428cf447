#include "cli/limits.hpp"

#include <fmt/core.h>

#include <charconv>

namespace fablock::cli {
namespace {

using namespace std::chrono_literals;
using Seconds = std::chrono::duration<double>;

struct Unit {
  std::string_view name;
  std::chrono::nanoseconds length;
};

constexpr std::array<Unit, 5> kUnits{{{"d", 24h}, {"h", 1h}, {"m", 1min}, {"s", 1s}, {"ms", 1ms}}};
constexpr std::chrono::years kLongestAge{200};

// In the largest unit that gives a whole number.
std::string age_text(std::chrono::nanoseconds age) {
  const auto* const unit =
      std::ranges::find(kUnits, 0ns, [&](const Unit& each) { return age % each.length; });
  return unit == kUnits.end() ? fmt::format("{}s", Seconds(age).count())
                              : fmt::format("{}{}", age / unit->length, unit->name);
}

}  // namespace

std::optional<std::chrono::nanoseconds> parse_age(std::string_view word) {
  double count = 0;
  const auto [end, error] = std::from_chars(word.begin(), word.end(), count, std::chars_format::fixed);
  const auto* const unit = std::ranges::find(kUnits, std::string_view(end, word.end()), &Unit::name);
  if (error != std::errc{} || unit == kUnits.end()) return {};
  const Seconds age = count * Seconds(unit->length);
  if (!(age >= 1us && age <= kLongestAge)) return {};
  return std::chrono::round<std::chrono::microseconds>(age);
}

std::string limits_text(const Retention& limits) {
  if (!limits.bytes && !limits.age) return "every row";
  return fmt::format("{}{}", limits.bytes ? "the last " + human_bytes(*limits.bytes) : "rows",
                     limits.age ? " for up to " + age_text(*limits.age) : "");
}

Json limits_json(const Retention& limits) {
  return {{"bytes", limits.bytes ? Json(*limits.bytes) : Json()},
          {"age_seconds", limits.age ? Json(Seconds(*limits.age).count()) : Json()}};
}

}  // namespace fablock::cli
