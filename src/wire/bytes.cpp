#include "wire/bytes.hpp"

namespace fablock::detail::word {

std::string printable(View text) {
  std::string shown;
  for (const std::byte byte : text) {
    const auto character = static_cast<char>(byte);
    shown += character >= ' ' && character <= '~' ? character : '?';
  }
  return shown;
}

void Reader::malformed(const char* how) { fail(Errc::refused, how); }

}  // namespace fablock::detail::word
