// What the writers were told, summed up so that it costs one store for each row and no memory that grows.
//
// A stream is one thread's rows, numbered from 1. For each column it has one word: the number of its last
// acknowledged row there, and a digest of every acknowledged row with its position and epoch. A writer that
// is killed at any instruction therefore leaves accounts that are right as far as they go.
//
// A follower on another machine gets the accounts only at the end, and cannot keep every row until then. So a
// stream's rows form blocks, and later rows vouch for a block once each of its rows has been acknowledged or
// refused. Whatever a column holds of such a block must be in the account, and can be summed at once.
#pragma once

#include <atomic>
#include <functional>
#include <nlohmann/json_fwd.hpp>
#include <optional>

#include "load/row.hpp"
#include "shared_array.hpp"

namespace fablock::bench {

// The id of a row that is checked by its account.
struct RowId {
  static constexpr std::uint32_t kRowsInABlock = 1 << 14;
  static constexpr std::uint32_t kBlocksInReach = 1 << 10;

  std::uint64_t number : 30 = 0;
  std::uint64_t alone : 1 = 0;          // Written under a guard, so no other row has its epoch.
  std::uint64_t other_columns : 8 = 0;  // That get the row too.
  std::uint64_t vouches : 1 = 0;        // For the earlier block that its number picks.
  std::uint64_t stream : 15 = 0;
  std::uint64_t part : 9 = 0;

  CallId packed() const { return std::bit_cast<CallId>(*this); }
  static RowId of(CallId id) { return std::bit_cast<RowId>(id); }
  std::uint32_t block() const { return (number - 1U) / kRowsInABlock; }
  // Rows take turns over the blocks in reach, so that every follower hears of each, even one that ends late.
  std::optional<std::uint32_t> picked_block() const {
    const std::uint32_t back = number % kBlocksInReach + 1;
    return number != 0 && back <= block() ? std::optional(block() - back) : std::nullopt;
  }
};

inline constexpr std::uint32_t kMaxParts = 1 << 9;

// A row, and where it is or is said to be.
struct Placement {
  CallId id = 0;
  std::uint32_t domain = 0;
  std::uint32_t bytes = 0;
  std::uint64_t position = 0;
  std::uint64_t epoch = 0;

  // Such a row does not say whose it is, so its column's short rows are checked together.
  bool is_short() const { return bytes < sizeof(CallId); }
};

struct Account {
  static constexpr unsigned kCountBits = 8;

  void add(const Placement& row);
  // How many more rows this has than the other, modulo 256.
  std::uint8_t rows_beyond(const Account& other) const { return digest - other.digest; }

  std::uint64_t last : 30 = 0;    // For short rows, how many there are.
  std::uint64_t digest : 34 = 0;  // A sum. Its lowest bits count the rows.
};

// The streams of one machine, in memory that outlives their processes.
class Accounts {
 public:
  // A row whose receipt did not say where it is.
  struct Exception {
    std::uint32_t number;
    std::uint32_t domain;
    bool committed;  // Otherwise nobody knows.
  };

  struct alignas(64) Totals {
    std::atomic<std::uint32_t> peer;
    std::atomic<std::uint32_t> issued;
    std::atomic<std::uint32_t> answered;
    alignas(64) std::atomic<std::uint32_t> exceptions;
  };

  // The writer's side. A column's rows must be acknowledged in their order.
  class Stream {
   public:
    RowId next_id(std::size_t columns, bool alone);
    void prefetch(std::uint32_t domain) const;
    // For each of the row's columns, one of these two, or neither if it was refused.
    void acknowledge(const Placement& row);
    void except(const Placement& row, bool committed);
    // Then this, once.
    void answered(CallId id);

   private:
    friend class Accounts;
    Stream(const Accounts& accounts, std::uint32_t number) : accounts_(accounts), number_(number) {}
    static std::uint32_t raise(std::atomic<std::uint32_t>& count);
    void set_open(std::uint32_t row, bool open);

    struct Block {
      std::uint16_t answered = 0;
      bool has_exception = false;
    };
    Block& block(std::uint32_t index);

    const Accounts& accounts_;
    std::uint32_t number_;
    std::vector<Block> blocks_;
  };

  Accounts(std::uint32_t part, std::size_t most_streams, std::uint32_t domains);
  // For another machine, which audits those columns.
  nlohmann::json to_json(std::span<const std::uint32_t> domains) const;
  static Accounts from_json(const nlohmann::json& json);

  Stream open_stream(std::uint32_t peer) const;

  std::uint32_t part() const { return part_; }
  std::uint32_t streams() const { return std::min<std::size_t>(opened_[0], totals_.size()); }
  const Totals& totals(std::uint32_t stream) const { return totals_[stream]; }
  // Rows that have had no answer, as when their writer was killed.
  std::uint32_t unanswered(std::uint32_t stream) const {
    return totals_[stream].issued - totals_[stream].answered;
  }
  // Whether that row can be one of them. This is exact for the stream's last kRowsRemembered rows.
  bool may_be_unanswered(std::uint32_t stream, std::uint32_t row) const;
  Account account(std::uint32_t stream, std::uint32_t domain, bool of_short_rows = false) const {
    return word(stream, domain, of_short_rows).load(std::memory_order_acquire);
  }
  // Those of rows up to an account's last are here by the time that the account shows it.
  std::span<const Exception> exceptions(std::uint32_t stream) const {
    return exceptions_.subspan(stream * kMostExceptions, totals_[stream].exceptions);
  }

 private:
  static constexpr std::size_t kMostExceptions = 1 << 14;
  static constexpr std::uint32_t kRowsRemembered = 1 << 21;
  static constexpr std::uint32_t kOpenWords = kRowsRemembered / 64;

  std::span<std::atomic<std::uint64_t>> open_rows(std::size_t stream) const {
    return open_rows_.subspan(stream * kOpenWords, kOpenWords);
  }

  std::atomic<Account>& word(std::size_t stream, std::uint32_t domain, bool of_short_rows) const {
    return words_[((of_short_rows ? totals_.size() : 0) + stream) * domains_ + domain];
  }

  std::uint32_t part_;
  std::uint32_t domains_;
  SharedArray<std::atomic<std::uint32_t>> opened_{1};
  SharedArray<Totals> totals_;
  SharedArray<std::atomic<Account>> words_;
  SharedArray<Exception> exceptions_;
  SharedArray<std::atomic<std::uint64_t>> open_rows_;  // A ring of bits for each stream, set until an answer.
};

}  // namespace fablock::bench
