// What the clients do. The names and sizes match audit/workload.py.
#pragma once

#include <chrono>
#include <cstdint>
#include <fablock/fablock.hpp>
#include <memory>
#include <optional>
#include <random>
#include <string>
#include <thread>
#include <vector>

#include "ambush.hpp"
#include "record.hpp"

namespace audit {

inline constexpr std::size_t kLedgers = 4;
inline constexpr std::size_t kColumns = 4;
inline constexpr std::chrono::nanoseconds kUsualTimeout = std::chrono::seconds(2);

inline std::size_t below(std::size_t limit) {
  thread_local std::mt19937_64 random{std::random_device{}()};
  return random() % limit;
}

inline bool one_in(std::size_t odds) { return below(odds) == 0; }
// Half of the picks go to the first, which makes it hot.
inline std::size_t skewed(std::size_t limit) { return one_in(2) ? 0 : below(limit); }

// Some calls give up while they wait, and some at the moment of a hand-over.
inline std::chrono::nanoseconds some_timeout() {
  return one_in(4) ? std::chrono::microseconds(below(2000)) : kUsualTimeout;
}

// Now and then, another thread cancels this one's waits within 2 ms.
class Impatience {
 public:
  Impatience();
  bool stops() const { return scope_.has_value(); }

 private:
  std::optional<fablock::StopScope> scope_;
  std::jthread stopper_;
};

// A row is one word over and over, so any mixture of two rows shows.
struct Text {
  Text();
  fablock::Bytes bytes() const { return std::as_bytes(std::span(content)); }

  std::string word;
  std::string content;
};

// The handles of one peer. They are opened once, and must keep working through every revocation.
struct Handles {
  fablock::Table table;
  std::string region;
  std::vector<fablock::Domain> ledgers;
  std::vector<std::unique_ptr<fablock::Mutex>> mutexes;  // Of the ledgers. All threads share them.
  std::vector<fablock::Column> columns;
  std::vector<fablock::Domain> accounts;
  fablock::Domain sprint;
  fablock::Dataset dataset;
};

// A guard, and the number of the call that won it.
struct Grant {
  fablock::Guard guard;
  std::uint64_t call = 0;

  std::string unlock();
};

// `handle` is the call that opened the domain, if it may have been deleted since.
std::optional<Grant> lock(const fablock::Domain& domain, std::uint64_t handle = 0);
std::vector<Grant> lock_together(const std::vector<fablock::Domain>& domains);
std::unique_ptr<fablock::Mutex> make_mutex(const fablock::Domain& domain);

void note_life(const Handles& handles);
void use_ledger(const Handles& handles);
void pass_ledger_on(const Handles& handles);
void use_ledgers_together(const Handles& handles);
void use_mutex(const Handles& handles);
void use_scratch_domain(const Handles& handles);
void fork_while_holding(const Handles& handles);
void sprint(const Handles& handles);

void append_to_one(const Handles& handles);
void append_to_several(const Handles& handles);
void append_to_doomed_column(const Handles& handles);
void append_draft(const Handles& handles);
void follow_column(const Handles& handles);
void read_without_seat(const Handles& handles);
void archive_column(const Handles& handles);

void peek_at_ledger(const Handles& handles);
void transact(const Handles& handles);
void sprint_through_accounts(const Handles& handles);
void grow(const Handles& handles);

fablock::Dataset open_dataset(const fablock::Table& table);
void ingest(const Handles& handles);
void follow_dataset(const Handles& handles);
void archive_dataset(const Handles& handles);
// Gives whether all its rows are now in the record.
bool scan_dataset(const Handles& handles);

void submit_burst(const Handles& handles);
void submit_under_guard(const Handles& handles);

}  // namespace audit
