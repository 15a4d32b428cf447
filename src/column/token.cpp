// Finding out what became of an append.
#include <charconv>

#include "column/owner.hpp"

namespace fablock {

using namespace detail;

namespace {

constexpr std::array kTokenFields{&Token::table, &Token::domain, &Token::generation, &Token::epoch,
                                  &Token::position};
constexpr int kHexadecimal = 16;

Domain domain_of(Peer& peer, const Token& token, Time deadline) {
  const std::shared_ptr<Tenure> tenure = peer.tenure(deadline);
  const Member& member = *tenure->member;
  if (token.table != member.layout.salt() || token.domain == 0 ||
      token.domain > member.layout.geometry().domains) {
    fail(Errc::invalid_argument, "the token ", token.to_string(), " is not from this table");
  }
  const auto entry = peer.during(*tenure, [&] {
    const ScopedDeadline bounded(member.fabric, deadline);
    return domain_at(member.fabric, member.layout, token.domain);
  });
  if (!entry || entry->generation != token.generation) {
    fail(Errc::deleted, "the column of the token ", token.to_string(), " has been deleted");
  }
  return Access::domain(peer.open(*entry));
}

// The token's position was the tail when its epoch wrote there. So once the tail has passed it, the row that
// starts there is either the token's or a later epoch's. A dropped row still tells, until it is overwritten.
Outcome judge(Owner& owner, const Token& token) {
  if (token.epoch >= owner.grant().epoch || token.position > owner.tail()) {
    fail(Errc::invalid_argument, "the token ", token.to_string(), " names an append that never started");
  }
  if (token.position == owner.tail()) return Outcome::not_committed;
  if (const auto header = read_header(owner.ring, token.position)) {
    return header->epoch == token.epoch ? Outcome::committed : Outcome::not_committed;
  }
  if (token.position < owner.bounds().head) {
    fail(Errc::truncated, "the column '", owner.ring.entry.name, "' has reused the space of the token's row");
  }
  fail(Errc::corrupt, "no intact row starts at position ", token.position, " of the column '",
       owner.ring.entry.name, "'");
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

Result<Outcome> settle(const Table& table, const Token& token, Deadline deadline) {
  Peer& peer = Access::peer(table);
  return peer.call([&] {
    const Time until = deadline.from(peer.platform().now());
    Guard guard = domain_of(peer, token, until).lock(until).value();
    const Result<Outcome> outcome = as_owner(
        guard, [&](Owner& owner) { return judge(owner, token); }, until);
    // The unlock proves that this life still owned the column when it looked.
    guard.unlock().value();
    return outcome.value();
  });
}

}  // namespace fablock
