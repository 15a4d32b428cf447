#include "fabric/word/wire.hpp"

namespace fablock::detail::word {
namespace {

constexpr std::uint16_t kByNobody = 0xffff;

}  // namespace

Ended Ended::from(const Revocation& revocation) {
  return {revocation.life, revocation.by == kNoSeat ? kByNobody : static_cast<std::uint16_t>(revocation.by),
          static_cast<std::uint16_t>(revocation.cause)};
}

Revocation Ended::revocation() const {
  if (life == 0) return {};
  return {life, by == kByNobody ? kNoSeat : by, static_cast<Cause>(cause)};
}

void Reader::malformed(const char* how) { fail(Errc::refused, how); }

Bytes refusal(const Error& error) {
  const Status status = error.code() == Errc::revoked    ? Status::revoked
                        : error.code() == Errc::no_space ? Status::no_space
                                                         : Status::refused;
  Bytes reply = message(status, std::uint64_t{0});
  put_bytes(reply, std::as_bytes(std::span(std::string_view(error.what()))));
  return reply;
}

Error error_of(Status status, View reason) {
  const Errc code = status == Status::revoked    ? Errc::revoked
                    : status == Status::no_space ? Errc::no_space
                                                 : Errc::refused;
  // It comes from another machine and may end up on a terminal.
  std::string printable;
  for (const std::byte byte : reason) {
    const auto character = static_cast<char>(byte);
    printable += character >= ' ' && character <= '~' ? character : '?';
  }
  return {code, printable};
}

}  // namespace fablock::detail::word
