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

Redirect Redirect::from(Reader rest) {
  return {rest.take<std::uint64_t>(), rest.take_text(), rest.take_text()};
}

Bytes Redirect::reply() const {
  Bytes reply = message(Status::redirect, std::uint64_t{0}, term);
  put_text(reply, leader);
  put_text(reply, reason);
  return reply;
}

RunHead RunHead::take(Reader& request) {
  const std::uint64_t number = request.take_varint();
  const std::uint64_t unsettled = request.take_varint();
  if (unsettled > std::min<std::uint64_t>(number, kMaxUnansweredRuns)) {
    Reader::malformed("a run follows too many that are unanswered");
  }
  return {number, number - unsettled};
}

void RunHead::put(Bytes& request) const {
  put_varint(request, number);
  put_varint(request, number - settled);
}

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
  return {code, printable(reason)};
}

}  // namespace fablock::detail::word
