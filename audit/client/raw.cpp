// Reads with no lock, transactions and growth.
#include <algorithm>
#include <array>

#include "rows.hpp"
#include "section.hpp"

namespace audit {
namespace {

using fablock::Domain;
using fablock::Guard;
using fablock::Read;

constexpr std::size_t kHalfBlock = kBlockWords / 2;
constexpr std::uint64_t kPage = 4096;

// An account is one value, in words that share no line.
using Account = std::array<std::uint64_t, 8>;
constexpr std::uint64_t kAccountStride = 200;
constexpr std::uint64_t kOwnAccount = 2048;  // One domain's alone. The account at 0 is the same in both.

template <class T>
std::span<std::byte> bytes_of(T& value) {
  return std::as_writable_bytes(std::span(&value, 1));
}

std::vector<Read> reads_of(Account& account, std::uint64_t start) {
  std::vector<Read> reads;
  for (std::uint64_t& word : account)
    reads.push_back({start + reads.size() * kAccountStride, bytes_of(word)});
  return reads;
}

bool is_whole(const Account& account) {
  return std::ranges::count(account, account[0]) == std::ssize(account);
}

bool read_account(Guard& guard, Account& account) {
  return std::ranges::all_of(reads_of(account, 0), [&](const Read& read) {
    return static_cast<bool>(guard.read(read.offset, read.into));
  });
}

// In one step, or in one for each range.
template <class Source>
fablock::Result<fablock::Seen> peek(const Source& source, std::span<const Read> reads,
                                    fablock::Deadline deadline) {
  if (one_in(2)) return source.peek(reads, deadline);
  const auto steps = [&](fablock::Moment& moment) {
    for (const Read& read : reads) moment.read(read.offset, read.into).value();
  };
  return source.peek(steps, deadline);
}

// Adds a stamp for some words of one half of the block.
Call add_stamp(fablock::Transaction& transaction, Grant& grant, std::size_t half, const Text& text) {
  const std::size_t skipped = below(kHalfBlock);
  const std::size_t first = half * kHalfBlock + skipped;
  const std::vector<std::uint64_t> words(1 + below(kHalfBlock - skipped), grant.guard.epoch() * 4 + 1 + half);
  transaction.write(grant.guard, kBlockOffset + first * 8, std::as_bytes(std::span(words)));
  return {"write",
          {{"guard", grant.call},
           {"first", first},
           {"count", words.size()},
           {"stamp", words[0]},
           {"transaction", text.word}}};
}

void move_money(std::span<Guard> guards, Json& clashes) {
  std::array<Account, 2> accounts{};
  if (!read_account(guards[0], accounts[0]) || !read_account(guards[1], accounts[1])) return;
  if (!is_whole(accounts[0]) || accounts[0] != accounts[1]) clashes.push_back(accounts);
  Account next{};
  next.fill(guards[0].epoch());
  fablock::Transaction transaction;
  std::vector<fablock::Write> own;
  for (const Read& word : reads_of(next, 0)) {
    for (Guard& guard : guards) transaction.write(guard, word.offset, word.into);
    own.push_back({kOwnAccount + word.offset, word.into});
  }
  if (transaction.commit()) (void)guards[0].write_all(own);
}

}  // namespace

void peek_at_ledger(const Handles& handles) {
  const Domain& domain = handles.ledgers[skewed(kLedgers)];
  std::array<std::uint64_t, kBlockWords> words{};
  const auto block = bytes_of(words);
  const std::size_t cut = 1 + below(block.size() - 1);
  const std::array reads{Read{kBlockOffset + cut, block.subspan(cut)}, Read{kBlockOffset, block.first(cut)}};
  const Call call("peek", {{"domain", domain.name()}});
  const auto seen = [&]() -> fablock::Result<fablock::Seen> {
    if (!one_in(32)) return peek(domain, reads, some_timeout());
    const auto reader = fablock::DomainReader::open(handles.region, domain.name());
    if (!reader) return reader.error();
    return peek(*reader, reads, kUsualTimeout);
  }();
  call.end(result_of(seen),
           seen ? Json{{"words", words}, {"epoch", seen->epoch}, {"dirty", seen->dirty}} : Json::object());
}

// Two stamps in each of two ledgers, a row, and often a truncation.
void transact(const Handles& handles) {
  const fablock::Column& column = handles.columns[below(kColumns)];
  std::vector<Grant> grants = lock_together({handles.ledgers[1], handles.ledgers[2], column.domain()});
  if (grants.empty()) return;
  const std::span ledgers = std::span(grants).first(2);
  Grant& of_column = grants.back();
  of_column.guard.mark_clean();

  const auto rows = read_under(of_column, column);
  if (rows && std::ranges::all_of(
                  ledgers, [](Grant& grant) { return read_block(owner_of(grant.guard, grant.call)); })) {
    const Text text;
    fablock::Transaction transaction;
    std::vector<Call> steps;
    for (Grant& grant : ledgers) {
      for (const std::size_t half : {0, 1}) steps.push_back(add_stamp(transaction, grant, half, text));
    }
    if (!rows->rows.empty() && one_in(2)) {
      transaction.truncate(of_column.guard, rows->next);
      steps.emplace_back("truncate", Json{{"domain", column.domain().name()},
                                          {"guard", of_column.call},
                                          {"before", rows->next},
                                          {"transaction", text.word}});
    }
    const Call call = begin_append({column}, text, {{"abandoned", false}, {"transaction", text.word}});
    transaction.append(of_column.guard, text.bytes());
    static Site site;
    const fablock::Receipt receipt = ambushed(site, [&] { return transaction.commit(); });
    for (const Call& step : steps) step.end(result_of(receipt));
    end_append(call, receipt);
    for (Grant& grant : grants) {
      if (grant.guard.held()) grant.unlock();
    }
    return settle_if_need_be(handles, text, receipt);
  }
  for (Grant& grant : grants) grant.unlock();
}

// Transactions and peeks with no record between them, so that faults fall inside them at full speed.
void sprint_through_accounts(const Handles& handles) {
  const Call call("accounts", Json::object());
  const auto stop = std::chrono::steady_clock::now() + std::chrono::milliseconds(10);
  const bool writes = one_in(2);
  Json clashes = Json::array();
  std::uint64_t turns = 0;
  for (; std::chrono::steady_clock::now() < stop; ++turns) {
    if (writes) {
      auto guards = fablock::lock_all(handles.accounts, stop);
      if (!guards) break;
      move_money(*guards, clashes);
    } else {
      // The second domain is read later, so it cannot be behind.
      const std::size_t first = below(2);
      std::array<Account, 3> seen{};
      if (!peek(handles.accounts[first], reads_of(seen[0], 0), stop) ||
          !peek(handles.accounts[1 - first], reads_of(seen[1], 0), stop) ||
          !peek(handles.accounts[0], reads_of(seen[2], kOwnAccount), stop))
        break;
      if (!std::ranges::all_of(seen, is_whole) || seen[1][0] < seen[0][0]) clashes.push_back(seen);
    }
  }
  call.end("ok", {{"turns", turns}, {"clashes", clashes}});
}

// By a page at a time, so that it goes on for the whole run. The domain next door is mostly in the way.
void grow(const Handles& handles) {
  struct Choice {
    Domain domain;
    std::uint64_t most_pages;
    bool plain;
  };
  const std::array<Choice, 4> choices{{{handles.ledgers[below(kLedgers)], 64, true},
                                       {handles.accounts[below(2)], 64, true},
                                       {handles.columns[skewed(kColumns)].domain(), 128, false},
                                       {handles.dataset.domain(), 384, false}}};
  const auto& [domain, most_pages, plain] = choices[below(choices.size())];
  const std::uint64_t size = domain.size() + kPage;
  if (size > most_pages * kPage) return;
  const Call call("grow", {{"domain", domain.name()}, {"asked", size}});
  static Site site;
  const auto grown = ambushed(site, [&domain = domain, size] { return domain.grow(size, kUsualTimeout); });
  std::uint64_t last = 0;
  const bool peeked =
      grown && plain && domain.peek({{Read{size - sizeof last, bytes_of(last)}}}, kUsualTimeout);
  call.end(result_of(grown), {{"size", domain.size()}, {"blank", !peeked || last == 0}});
}

}  // namespace audit
