// Finding out what became of an append.
#include "column/token.hpp"

#include <charconv>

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

FrameHeader header_at(Owner& owner, Position position) {
  if (const auto header = read_header(owner.ring, position)) return *header;
  if (position < owner.bounds().head) {
    fail(Errc::truncated, "the column '", owner.ring.entry.name, "' has reused the space of the token's row");
  }
  fail(Errc::corrupt, "no intact row starts at position ", position, " of the column '",
       owner.ring.entry.name, "'");
}

// An offer can only have been committed by the hold that it named, at the token's position or later.
std::optional<Position> find_offer(Owner& owner, const Token& token) {
  for (Position position = token.position; position < owner.tail();) {
    const FrameHeader header = header_at(owner, position);
    if (header.epoch > token.epoch) break;
    if (header.epoch == token.epoch && header.offer == offer_in(token)) return position;
    position += frame_lines(header.size);
  }
  return std::nullopt;
}

// The token's position was the tail when its epoch wrote there. So once the tail has passed it, the row that
// starts there is either the token's or a later epoch's. A dropped row still tells, until it is overwritten.
std::optional<Position> judge(Owner& owner, const Token& token) {
  if (token.epoch >= owner.grant().epoch) {
    fail(Errc::invalid_argument, "the token ", token.to_string(), " names an append that never started");
  }
  if (offer_in(token) != 0) return find_offer(owner, token);
  if (token.position >= owner.tail()) return std::nullopt;
  return header_at(owner, token.position).epoch == token.epoch ? std::optional(token.position) : std::nullopt;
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
