#include "wire/messages.hpp"

#include "wire/url.hpp"

namespace fablock::detail::word {
namespace {

constexpr std::uint16_t kByNobody = 0xffff;

}  // namespace

Ended Ended::from(const Revocation& revocation) {
  return {revocation.life,
          revocation.by_peer() == kNoSeat ? kByNobody : static_cast<std::uint16_t>(revocation.by),
          static_cast<std::uint16_t>(revocation.cause)};
}

Revocation Ended::revocation() const {
  if (life == 0) return {};
  return {life, by == kByNobody ? kNoSeat : by, static_cast<Cause>(cause & ~kIncomplete)};
}

Redirect Redirect::from(Reader rest) {
  return {rest.take<std::uint64_t>(), rest.take_text(), rest.take_text(), take_addresses(rest)};
}

std::vector<std::string> take_addresses(Reader& reader) {
  std::vector<std::string> addresses;
  while (!reader.rest().empty() && addresses.size() < kMaxMirrors) addresses.push_back(reader.take_text());
  return addresses;
}

Bytes Redirect::reply(std::uint64_t format) const {
  Bytes reply = message(Status::redirect, format, term);
  put_text(reply, leader);
  put_text(reply, reason);
  for (const std::string& address : mirrors) put_text(reply, address);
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

void AccessWriter::put(Bytes& run, const Access& access, bool joins) {
  const auto head = [&](std::uint64_t size) {
    return size << 2 | static_cast<std::uint8_t>(access.operation);
  };
  const auto width = [](std::uint64_t value) { return (std::bit_width(value) + 6) / 7; };
  // With no memory it must fail before it has added anything, or the server would take later accesses for the
  // rest of this one. The room to spare is for the few small ones that follow a large write.
  constexpr std::size_t kLongestHead = 20;
  const std::size_t needed =
      run.size() + kLongestHead + (access.operation == Operation::write ? access.size : 0);
  if (needed > run.capacity()) run.reserve(std::max(2 * run.size(), needed + needed / 8));
  const bool plain = access.operation == Operation::read || access.operation == Operation::write;
  if (joins && plain && access.operation == last_.operation && access.address == last_.end()) {
    std::uint64_t joined = head(last_.size + access.size);
    auto at = run.insert(run.begin() + static_cast<std::ptrdiff_t>(last_at_),
                         width(joined) - width(head(last_.size)), {});
    for (; joined >= 0x80; joined >>= 7) *at++ = static_cast<std::byte>(joined | 0x80);
    *at = static_cast<std::byte>(joined);
    last_.size += access.size;
  } else {
    const auto distance = static_cast<std::int64_t>(access.address - last_.end());
    last_ = access;
    last_at_ = run.size();
    put_varint(run, head(access.size));
    put_varint(run, static_cast<std::uint64_t>(distance) << 1 ^ static_cast<std::uint64_t>(distance >> 63));
  }
  if (access.operation == Operation::write) put_bytes(run, {access.written, access.size});
}

void AccessWriter::set_pinned(Bytes& run, std::size_t at, bool pinned) {
  run[at] =
      (run[at] & ~std::byte{3}) | static_cast<std::byte>(pinned ? Operation::pinned_read : Operation::read);
}

Bytes refusal(const Error& error, std::uint64_t format) {
  const Status status = error.code() == Errc::revoked    ? Status::revoked
                        : error.code() == Errc::no_space ? Status::no_space
                                                         : Status::refused;
  Bytes reply = message(status, format);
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
