#include "check/accounts.hpp"

#include <nlohmann/json.hpp>

namespace fablock::bench {
namespace {

constexpr std::size_t kMostStreams = 1 << 15;
constexpr std::uint32_t kMostRows = (1U << 30) - 1;

// An account on its way to another machine. There are millions, so they travel as bytes.
struct SentAccount {
  std::uint32_t domain;
  std::uint32_t of_short_rows;
  Account account;
};

}  // namespace

// A receipt places a row in the first of its columns only, and a row does not say which that was.
void Account::add(const Placement& row) {
  const CallId kept = row.is_short() ? row.id & ((CallId{1} << 8 * row.bytes) - 1) : row.id;
  const bool placed = !row.is_short() && RowId::of(row.id).other_columns == 0;
  const std::array<std::uint64_t, 4> facts{kept, row.bytes, placed ? row.position : 0,
                                           placed ? row.epoch : 0};
  digest += detail::hash(std::span(facts)) << kCountBits | 1;
  last = row.is_short() ? last + 1 : std::max<std::uint64_t>(last, RowId::of(row.id).number);
}

std::uint32_t Accounts::Stream::raise(std::atomic<std::uint32_t>& count) {
  const std::uint32_t next = count.load(std::memory_order_relaxed) + 1;
  count.store(next, std::memory_order_release);
  return next;
}

RowId Accounts::Stream::next_id(std::size_t columns, bool alone) {
  const std::uint32_t number = raise(accounts_.totals_[number_].issued);
  if (number == kMostRows)
    detail::fail(Errc::exhausted, "a worker can write only ", kMostRows, " rows in a run");
  set_open(number, true);
  RowId id{number, alone ? 1U : 0U, columns - 1, 0, number_, accounts_.part_};
  if (const std::optional<std::uint32_t> picked = id.picked_block()) {
    const Block earlier = block(*picked);
    id.vouches = earlier.answered == RowId::kRowsInABlock && !earlier.has_exception ? 1 : 0;
  }
  return id;
}

void Accounts::Stream::answered(CallId id) {
  const RowId row = RowId::of(id);
  Totals& totals = accounts_.totals_[number_];
  ++block(row.block()).answered;
  if (totals.issued.load(std::memory_order_relaxed) - row.number < kRowsRemembered)
    set_open(row.number, false);
  raise(totals.answered);
}

void Accounts::Stream::set_open(std::uint32_t row, bool open) {
  std::atomic<std::uint64_t>& word = accounts_.open_rows(number_)[row / 64 % kOpenWords];
  const std::uint64_t bits = word.load(std::memory_order_relaxed), bit = std::uint64_t{1} << row % 64;
  word.store(open ? bits | bit : bits & ~bit, std::memory_order_release);
}

Accounts::Stream::Block& Accounts::Stream::block(std::uint32_t index) {
  if (index >= blocks_.size()) blocks_.resize(index + 1);
  return blocks_[index];
}

void Accounts::Stream::prefetch(std::uint32_t domain) const {
  __builtin_prefetch(&accounts_.word(number_, domain, /*of_short_rows=*/false), /*for writing*/ 1);
}

void Accounts::Stream::acknowledge(const Placement& row) {
  std::atomic<Account>& word = accounts_.word(number_, row.domain, row.is_short());
  Account account = word.load(std::memory_order_relaxed);
  account.add(row);
  word.store(account, std::memory_order_release);
}

void Accounts::Stream::except(const Placement& row, bool committed) {
  if (committed && row.is_short()) return acknowledge(row);
  std::atomic<std::uint32_t>& count = accounts_.totals_[number_].exceptions;
  if (count == kMostExceptions) {
    detail::fail(Errc::exhausted, "more than ", kMostExceptions, " receipts of one worker were in doubt");
  }
  const auto number = static_cast<std::uint32_t>(RowId::of(row.id).number);
  block(RowId::of(row.id).block()).has_exception = true;
  accounts_.exceptions_[number_ * kMostExceptions + count] = {number, row.domain, committed};
  raise(count);
}

Accounts::Accounts(std::uint32_t part, std::size_t most_streams, std::uint32_t domains)
    : part_(part),
      domains_(domains),
      totals_(std::clamp<std::size_t>(most_streams, 1, kMostStreams)),
      words_(2 * totals_.size() * domains),
      exceptions_(totals_.size() * kMostExceptions),
      open_rows_(totals_.size() * kOpenWords) {}

bool Accounts::may_be_unanswered(std::uint32_t stream, std::uint32_t row) const {
  const std::uint32_t issued = totals_[stream].issued;
  if (row > issued) return false;
  return issued - row >= kRowsRemembered || (open_rows(stream)[row / 64 % kOpenWords] >> row % 64 & 1) != 0;
}

Accounts::Stream Accounts::open_stream(std::uint32_t peer) const {
  const std::uint32_t number = opened_[0]++;
  if (number >= totals_.size()) {
    detail::fail(Errc::exhausted, "the run has started more than ", totals_.size(), " writing threads");
  }
  totals_[number].peer = peer;
  return {*this, number};
}

nlohmann::json Accounts::to_json(std::span<const std::uint32_t> domains) const {
  nlohmann::json all = nlohmann::json::array();
  for (std::uint32_t stream = 0; stream < streams(); ++stream) {
    const Totals& totals = totals_[stream];
    nlohmann::json json{{"peer", totals.peer.load()},
                        {"issued", totals.issued.load()},
                        {"answered", totals.answered.load()},
                        {"exceptions", nlohmann::json::array()},
                        {"open", nlohmann::json::array()}};
    std::vector<SentAccount> sent;
    for (const std::uint32_t domain : domains) {
      for (const bool of_short_rows : {false, true}) {
        const Account each = account(stream, domain, of_short_rows);
        if (std::bit_cast<std::uint64_t>(each) != 0) sent.push_back({domain, of_short_rows ? 1U : 0U, each});
      }
    }
    const auto* bytes = reinterpret_cast<const std::uint8_t*>(sent.data());
    json["words"] = nlohmann::json::binary({bytes, bytes + std::span(sent).size_bytes()});
    for (const Exception& each : exceptions(stream)) {
      json["exceptions"].push_back({each.number, each.domain, each.committed});
    }
    for (std::size_t at = 0; unanswered(stream) != 0 && !domains.empty() && at < kOpenWords; ++at) {
      if (const std::uint64_t bits = open_rows(stream)[at]) json["open"].push_back({at, bits});
    }
    all.push_back(std::move(json));
  }
  return {{"part", part_}, {"domains", domains_}, {"streams", std::move(all)}};
}

Accounts Accounts::from_json(const nlohmann::json& json) {
  Accounts accounts(json.at("part"), json.at("streams").size(), json.at("domains"));
  for (const nlohmann::json& each : json.at("streams")) {
    Stream stream = accounts.open_stream(each.at("peer"));
    accounts.totals_[stream.number_].issued = each.at("issued").get<std::uint32_t>();
    accounts.totals_[stream.number_].answered = each.at("answered").get<std::uint32_t>();
    const std::vector<std::uint8_t>& bytes = each.at("words").get_binary();
    for (std::size_t at = 0; at + sizeof(SentAccount) <= bytes.size(); at += sizeof(SentAccount)) {
      SentAccount sent{};
      std::memcpy(&sent, &bytes[at], sizeof sent);
      if (sent.domain >= accounts.domains_) continue;
      accounts.word(stream.number_, sent.domain, sent.of_short_rows != 0) = sent.account;
    }
    for (const nlohmann::json& open : each.at("open"))
      accounts.open_rows(stream.number_)[open.at(0).get<std::size_t>() % kOpenWords] =
          open.at(1).get<std::uint64_t>();
    for (const nlohmann::json& exception : each.at("exceptions")) {
      const RowId id{.number = exception.at(0)};
      stream.except({.id = id.packed(), .domain = exception.at(1), .bytes = sizeof(CallId)}, exception.at(2));
    }
  }
  return accounts;
}

}  // namespace fablock::bench
