// Finding out what became of an append.
#include "column/token.hpp"

#include <charconv>

#include "column/cuts.hpp"
#include "column/owner.hpp"

namespace fablock {

using namespace detail;

namespace {

constexpr std::array kTokenFields{&Token::table, &Token::domain, &Token::generation, &Token::epoch,
                                  &Token::position};
constexpr int kHexadecimal = 16;
// Token::domain has the domain's index, and above it the name of the offer, if any.
constexpr unsigned kIndexBits = 64 - kOfferNameBits;
static_assert(kMaxDomains < 1U << kIndexBits);

DomainIndex index_in(const Token& token) { return token.domain & low_bits(kIndexBits); }
OfferName offer_in(const Token& token) { return token.domain >> kIndexBits; }

Domain domain_of(Peer& peer, const Token& token, Time deadline) {
  const std::shared_ptr<Tenure> tenure = peer.tenure(deadline);
  const Member& member = *tenure->member;
  if (token.table != member.layout.salt() || index_in(token) == 0 ||
      index_in(token) > member.layout.geometry().domains) {
    fail(Errc::invalid_argument, "the token ", token.to_string(), " is not from this table");
  }
  const auto entry = peer.during(*tenure, [&] {
    const ScopedDeadline bounded(member.fabric, deadline);
    return domain_at(member.fabric, member.layout, index_in(token));
  });
  if (!entry || entry->generation != token.generation) {
    fail(Errc::deleted, "the column of the token ", token.to_string(), " has been deleted");
  }
  return Access::domain(peer.open(*entry));
}

[[noreturn]] void fail_unreadable(const Owner& owner, Position position) {
  if (position < owner.bounds().head) {
    fail(Errc::truncated, "the column '", owner.ring.entry.name,
         "' has dropped the rows that could settle the token");
  }
  fail(Errc::corrupt, "no intact row starts at position ", position, " of the column '",
       owner.ring.entry.name, "'");
}

// An offer can only have been committed by the hold that it named, at the token's position or later.
std::optional<Position> find_offer(const Owner& owner, const Token& token, Position end) {
  for (Position position = token.position; position < end;) {
    const auto header = read_header(owner.ring, position);
    if (!header) fail_unreadable(owner, position);
    if (header->epoch > token.epoch) break;
    if (header->epoch == token.epoch && header->offer == offer_in(token)) return position;
    position += frame_lines(header->size);
  }
  return std::nullopt;
}

bool is_withdrawn(const Ring& ring, Position position, const FrameHeader& header) {
  if (header.partner == 0) return false;
  std::vector<std::byte> frame(frame_lines(header.size) * kLineBytes);
  ring.read(position, frame);
  const auto body = decode_body(ring, position, frame);
  return body && body->withdrawn();
}

// The token's epoch wrote a row at its position. If the tail has passed that, the row that is there is either
// the token's or a later epoch's. Once it has been erased, the log of cuts tells.
std::optional<Position> judge(const Owner& owner, const Token& token) {
  if (token.epoch >= owner.grant().epoch) {
    fail(Errc::invalid_argument, "the token ", token.to_string(), " names an append that never started");
  }
  const HeadLine line = owner.ring.read_head_line();
  const Position end = tail_after(line, token.epoch, owner.tail());
  if (offer_in(token) != 0) return find_offer(owner, token, end);
  if (token.position >= end) return std::nullopt;
  if (const auto header = read_header(owner.ring, token.position)) {
    const bool there = header->epoch == token.epoch && !is_withdrawn(owner.ring, token.position, *header);
    return there ? std::optional(token.position) : std::nullopt;
  }
  if (token.epoch >= line.horizon && token.position < line.head) return token.position;
  fail_unreadable(owner, token.position);
}

}  // namespace

std::string Token::to_string() const {
  std::string word;
  for (const auto field : kTokenFields) {
    std::array<char, 2 * sizeof(std::uint64_t)> digits{};
    char* const end = std::to_chars(digits.begin(), digits.end(), this->*field, kHexadecimal).ptr;
    word.append(word.empty() ? "" : "-").append(digits.data(), end);
  }
  return word;
}

Result<Token> Token::parse(std::string_view text) {
  const Error refusal(Errc::invalid_argument, "a token is five hexadecimal numbers joined by dashes");
  Token token;
  for (const auto field : kTokenFields) {
    if (field != kTokenFields.front()) {
      if (!text.starts_with('-')) return refusal;
      text.remove_prefix(1);
    }
    const auto parsed = std::from_chars(text.data(), text.data() + text.size(), token.*field, kHexadecimal);
    if (parsed.ec != std::errc{}) return refusal;
    text.remove_prefix(parsed.ptr - text.data());
  }
  if (!text.empty()) return refusal;
  return token;
}

Token detail::token_of_offer(Token hold, OfferName name) {
  hold.domain |= name << kIndexBits;
  return hold;
}

Result<std::optional<Position>> detail::locate_in(const Domain& column, const Token& token, Time deadline) {
  return attempt([&] {
    Guard guard = column.lock(deadline).value();
    const auto outcome = as_owner(
        guard, [&](Owner& owner) { return judge(owner, token); }, deadline);
    // The unlock proves that this life still owned the column when it looked.
    guard.unlock().value();
    return outcome.value();
  });
}

Result<Outcome> settle(const Table& table, const Token& token, Deadline deadline) {
  Peer& peer = Access::peer(table);
  return peer.call([&] {
    const Time until = deadline.from(peer.platform().now());
    const bool there = locate_in(domain_of(peer, token, until), token, until).value().has_value();
    return there ? Outcome::committed : Outcome::not_committed;
  });
}

}  // namespace fablock
