#include "sim/search/registers.hpp"

#include <fmt/format.h>

#include <cstring>

#include "platform/fail.hpp"

namespace fablock::sim {
namespace {

using detail::attempt;
using detail::fail;

constexpr std::uint64_t kScribble = 0;
constexpr std::uint64_t kFirst = 60;  // Across two lines. The second copy's place follows from the first.

// Each is further out, so that the blank part shrinks now and then.
std::uint64_t second_place(Version version) { return 100 + version.count * 53 % 3900; }

template <class T>
Bytes bytes_of(const T& value) {
  return std::as_bytes(std::span(&value, 1));
}

template <class T>
std::span<std::byte> room_in(T& value) {
  return std::as_writable_bytes(std::span(&value, 1));
}

Version follow(auto& source) {
  Version first, second;
  source.read(kFirst, room_in(first)).value();
  source.read(second_place(first), room_in(second)).value();
  if (first != second) fail(Errc::corrupt, "transaction ", first.transaction, " is half applied");
  return first;
}

std::size_t rows_for(Version version) { return version.count == 0 ? 0 : 1 + version.transaction % 2; }

Version version_in(const Rows& rows) {
  Version version;
  if (!rows.rows.empty()) std::memcpy(room_in(version).data(), rows[0].data(), sizeof(version));
  const bool whole = rows.rows.size() == rows_for(version) &&
                     (rows.rows.empty() || std::ranges::equal(rows[rows.rows.size() - 1], rows[0]));
  if (!whole || (rows.rows.empty() && rows.next != 0))
    fail(Errc::corrupt, "the rows before position ", rows.next, " are not those of one transaction");
  return version;
}

}  // namespace

Result<Version> Register::read(Guard& guard) const {
  return attempt([&] { return is_plain() ? follow(guard) : version_in(read_rows(guard).value()); });
}

Result<Version> Register::read_unlocked(Deadline deadline) const {
  if (!is_plain()) return attempt([&] { return version_in(Column(domain).read({}, deadline).value()); });
  Version version;
  const auto steps = [&](Moment& moment) {
    std::uint64_t scribble = 0;
    const bool dirty = moment.read(kScribble, room_in(scribble))->dirty;
    if (scribble != 0 && !dirty) fail(Errc::corrupt, "a peek saw the middle of a hold");
    version = follow(moment);
  };
  const Result<Seen> seen = domain.peek(steps, deadline);
  return seen ? Result(version) : seen.error();
}

Result<> Register::add_write(Transaction& transaction, Guard& guard, Version next) const {
  return attempt([&] {
    if (is_plain())
      transaction.write(guard, kFirst, bytes_of(next)).write(guard, second_place(next), bytes_of(next));
    if (is_plain()) return;
    transaction.truncate(guard, bounds(guard)->tail);
    for (std::size_t row = 0; row < rows_for(next); ++row) transaction.append(guard, bytes_of(next));
  });
}

Result<> Register::scribble(Guard& guard, std::uint64_t word) {
  return guard.write(kScribble, bytes_of(word));
}

std::uint64_t RegisterBook::begin(std::map<Register::Number, std::uint64_t> counts) {
  attempts_.push_back({std::move(counts)});
  return attempts_.size() - 1;
}

void RegisterBook::acknowledge(std::uint64_t transaction, Outcome outcome) {
  if (outcome == Outcome::committed) commit(transaction);
  if (outcome != Outcome::not_committed) return;
  if (std::exchange(attempts_[transaction].outcome, outcome) == Outcome::committed)
    checker_.fail(fmt::format("transaction {} was seen, and then said not to be committed", transaction));
}

// Whoever has seen one part must from now on find the others.
void RegisterBook::commit(std::uint64_t transaction) {
  Attempt& attempt = attempts_[transaction];
  const Outcome before = std::exchange(attempt.outcome, Outcome::committed);
  if (before == Outcome::committed) return;
  if (before == Outcome::not_committed)
    checker_.fail(fmt::format("transaction {} was said not to be committed, and then seen", transaction));
  for (const auto& [number, count] : attempt.counts) {
    histories_[number].push_back(transaction);
    if (histories_[number].size() != count)
      checker_.fail(fmt::format("transaction {} is missing from register {}", transaction, number));
  }
}

void RegisterBook::observe(Register::Number number, Version found, std::uint64_t known_count) {
  if (found.count < known_count)
    checker_.fail(fmt::format("register {} went back from {} to {}", number, known_count, found.count));
  if (found == Version{}) return;
  if (found.transaction >= attempts_.size() || attempts_[found.transaction].counts[number] != found.count)
    return checker_.fail(fmt::format("register {} holds what no transaction wrote", number));
  commit(found.transaction);
}

}  // namespace fablock::sim
