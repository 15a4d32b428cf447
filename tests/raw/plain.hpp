// Plain bytes as text.
#pragma once

#include "column/unlocked.hpp"
#include "fablock/raw.hpp"
#include "tests/column/scene.hpp"

namespace fablock::test {

inline Read into(std::uint64_t offset, std::string& text) {
  return {offset, std::as_writable_bytes(std::span(text))};
}

inline std::string read_text(Guard& guard, std::uint64_t offset, std::size_t size) {
  std::string text(size, '?');
  guard.read(offset, into(offset, text).into).value();
  return text;
}

template <class Reader>
std::string peek_text(const Reader& reader, std::uint64_t offset, std::size_t size) {
  std::string text(size, '?');
  reader.peek(std::array{into(offset, text)}).value();
  return text;
}

inline void write_text(const Domain& domain, std::uint64_t offset, std::string_view text) {
  domain.lock()->write(offset, bytes(text)).value();
}

// A reader with no seat, in a simulated process.
inline DomainReader seatless(sim::Process& process, std::string_view name) {
  return detail::reader_of(
      std::make_shared<detail::SeatlessDomain>(process.platform(), process.pool(), name));
}

inline void stall_sweeper(sim::Process& process) {
  const auto until_killed = [&process] {
    while (process.alive()) process.wait(nullptr, detail::kNever);
  };
  process.at_step(0, until_killed, "fablock-sweep");
}

}  // namespace fablock::test
