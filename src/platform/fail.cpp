#include "platform/fail.hpp"

#include <array>
#include <cerrno>
#include <system_error>

namespace fablock {

std::string_view name(Errc code) noexcept {
  static constexpr auto kNames = std::to_array<std::string_view>(
      {"timeout",      "busy",        "revoked",        "not_held",   "forked",    "invalid_argument",
       "out_of_range", "not_found",   "already_exists", "deleted",    "no_seat",   "table_full",
       "pool_full",    "column_full", "truncated",      "bad_region", "corrupt",   "exhausted",
       "no_space",     "unavailable", "refused",        "system",     "cancelled", "source_closed"});
  static_assert(kNames.size() == static_cast<std::size_t>(Errc::source_closed));
  const auto index = static_cast<std::size_t>(code) - 1;
  return index < kNames.size() ? kNames[index] : "unknown";
}

bool detail::is_shortage(int number) {
  return number == EAGAIN || number == ENOMEM || number == EMFILE || number == ENFILE || number == ENOBUFS ||
         number == EINTR;
}

void detail::fail_errno(std::string_view what) {
  const int number = errno;
  Errc code = Errc::system;
  if (number == ENOENT) code = Errc::not_found;
  if (number == ENOSPC || number == EDQUOT) code = Errc::no_space;
  throw Error(code, text(what, ": ", std::generic_category().message(number)), is_shortage(number));
}

}  // namespace fablock
