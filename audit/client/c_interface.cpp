#include "c_interface.hpp"

#include <map>
#include <thread>

#include "section.hpp"
#include "workload.hpp"

namespace audit {
namespace {

std::string result_of(int error) {
  static const std::map<int, std::string> names{{0, "ok"},
                                                {EOWNERDEAD, "ok"},
                                                {FABLOCK_EREVOKED, "revoked"},
                                                {ETIMEDOUT, "timeout"},
                                                {EBUSY, "busy"},
                                                {EFBIG, "column_full"},
                                                {ESTALE, "truncated"},
                                                {EHOSTUNREACH, "unavailable"},
                                                {EACCES, "refused"},
                                                {EINPROGRESS, "unknown"}};
  return names.contains(error) ? names.at(error) : fablock_error_message();
}

void require(int error) {
  if (error != 0) throw CannotJoin{result_of(error)};
}

std::string ledger_name(std::size_t index) { return "ledger/" + std::to_string(index); }
std::string column_name(std::size_t index) { return "column/" + std::to_string(index); }

}  // namespace

CPeer::CPeer(const std::string& region, const std::string& host) : ledgers_(kLedgers), columns_(kColumns) {
  fablock_open_options options{};
  options.host = host.c_str();
  require(fablock_open(region.c_str(), &options, &table_));
  for (std::size_t i = 0; i < kLedgers; ++i) {
    require(fablock_domain_find(table_, ledger_name(i).c_str(), FABLOCK_FOREVER, &ledgers_[i]));
  }
  for (std::size_t i = 0; i < kColumns; ++i) {
    fablock_domain* domain = nullptr;
    require(fablock_domain_find(table_, column_name(i).c_str(), FABLOCK_FOREVER, &domain));
    require(fablock_column_open(domain, FABLOCK_KEEP_DIRTY, &columns_[i]));
    fablock_domain_close(domain);
  }
}

void CPeer::use_ledger() const {
  const std::size_t index = skewed(kLedgers);
  const std::int64_t timeout = some_timeout().count();
  fablock_guard* guard = nullptr;
  const Call call("lock", {{"domain", ledger_name(index)}, {"timeout", timeout}});
  const int error = fablock_timedlock(ledgers_[index], timeout, &guard);
  if (guard == nullptr) return void(call.end(result_of(error)));
  call.end(result_of(error), {{"epoch", fablock_epoch(guard)}, {"dirty", error == EOWNERDEAD}});

  bool dirty = error == EOWNERDEAD;
  // As outwait_dead_guards() in locks.cpp.
  while (fablock_write(guard, 0, nullptr, 0) == FABLOCK_EREVOKED && fablock_check(guard) == 0)
    std::this_thread::sleep_for(std::chrono::microseconds(100));
  if (!dirty) fablock_consistent(guard);
  const auto write = [&](auto at, auto from) {
    const int failure = fablock_write(guard, at, from.data(), from.size());
    dirty |= failure != 0;
    return result_of(failure);
  };
  run_section(
      {.call = call.number(),
       .epoch = fablock_epoch(guard),
       .read = [&](auto at, auto to) { return result_of(fablock_read(guard, at, to.data(), to.size())); },
       .write = write,
       .check = [&] { return result_of(fablock_check(guard)); },
       .await_next_life = [&] { lock_once(); }});
  const bool consistent = one_in(2);
  if (consistent) fablock_consistent(guard);
  const Call unlocking("unlock", {{"guard", call.number()}, {"dirty", dirty && !consistent}});
  unlocking.end(result_of(fablock_unlock(&guard)));
}

void CPeer::append() const {
  const std::size_t first = below(kColumns);
  const std::size_t second = (first + 1) % kColumns;
  const std::vector columns{columns_[first], columns_[second]};
  const Text text;
  const std::vector<fablock_bytes> rows(2, {text.content.data(), text.content.size()});
  const std::int64_t timeout = some_timeout().count();
  fablock_receipt receipt{};
  const Call call("append", {{"domains", Json::array({column_name(first), column_name(second)})},
                             {"row", text.word},
                             {"size", text.content.size()},
                             {"timeout", timeout}});
  const int error = fablock_append_all(columns.data(), rows.data(), 2, timeout, &receipt);
  const char* failure = error == EINPROGRESS ? "unknown" : "not_committed";
  call.end(result_of(error), {{"outcome", error == 0 ? "committed" : failure},
                              {"position", receipt.position},
                              {"epoch", receipt.epoch}});
  if (error != EINPROGRESS) return;

  for (int attempt = 0; attempt < 3; ++attempt) {
    bool committed = false;
    const Call settling("settle", {{"row", text.word}});
    const int settled = fablock_settle(table_, &receipt.token, kUsualTimeout.count(), &committed);
    if (settling.end(result_of(settled), {{"outcome", committed ? "committed" : "not_committed"}})) return;
  }
}

bool CPeer::lock_once() const {
  fablock_guard* guard = nullptr;
  fablock_timedlock(ledgers_.back(), kUsualTimeout.count(), &guard);
  return fablock_unlock(&guard) == 0;
}

}  // namespace audit
