// Each allocation of every public call fails in turn. The region is a real one, since the simulator's own
// allocations cannot be told from the library's.
#include <cstdlib>
#include <fstream>
#include <new>

#include "platform/folder.hpp"
#include "submit/submitter.hpp"
#include "tests/calls/table.hpp"
#include "tests/support/child.hpp"

namespace {

// The calling thread's allocation of this number fails, counting from 1.
thread_local constinit std::int64_t failing_allocation = 0;

}  // namespace

[[gnu::noinline]] void* operator new(std::size_t bytes) {
  void* const block = --failing_allocation == 0 ? nullptr : std::malloc(bytes);
  if (block == nullptr) throw std::bad_alloc();
  return block;
}

[[gnu::noinline]] void operator delete(void* block) noexcept { std::free(block); }
[[gnu::noinline]] void operator delete(void* block, std::size_t /*bytes*/) noexcept { std::free(block); }

namespace fablock::test {
namespace {

using enum Breaches::Promise;

// These only turn a hang into a failure.
constexpr std::chrono::seconds kLongestLock{30};
constexpr unsigned kSecondsOfATrial = 120;

// What a trial found. Each has a process of its own, which may be aborted.
struct Found {
  bool met_shortage;
  bool kept_lock;
  bool changed;
  Outcome outcome;
  std::array<char, 256> said;
};

Said call(const PublicCall& row, Handles& my) try {
  return row.call(my, Deadline::never());
} catch (const std::bad_alloc&) {
  return Result<>(Error(Errc::system, "bad_alloc"));
} catch (const Error& error) {
  return Result<>(error);
}

void fail_allocation(const PublicCall& row, std::int64_t number, const std::string& path, Found& found) {
  Table::format(path,
                {.peers = 4, .domains = 12, .size = 8 << 20, .dead_after = 10min, .profile = Profile::free})
      .value();
  const Table rival = Table::open(path, {.independent = true}).value();
  furnish(rival);
  Handles my(Table::open(path).value(), DomainReader::open(path, "plain").value(), path);
  row.prepare(my);
  const std::string before = contents(rival);

  failing_allocation = number;
  const Said said = call(row, my);
  found.met_shortage = std::exchange(failing_allocation, 0) <= 0;
  found.outcome = said.outcome;
  said.text().copy(found.said.data(), found.said.size() - 1);
  my.guards.clear();

  for (const char* name : {"events", "audit", "plain", "set"}) {
    const Result<Domain> domain = rival.find(name);
    found.kept_lock = found.kept_lock || (domain && domain->lock(kLongestLock).is(Errc::timeout));
  }
  found.kept_lock = found.kept_lock || !rival.domain("near-9", kPage, kLongestLock);
  found.changed = !found.kept_lock && contents(rival) != before;
  _exit(0);
}

using EveryCallByPath = testing::TestWithParam<PublicCall>;

// A call with thousands of allocations has ever fewer of them tried.
TEST_P(EveryCallByPath, NoMemory) {
  const PublicCall& row = GetParam();
  Breaches breaches;
  for (std::int64_t number = 1;; number += 1 + number / 32) {
    const TemporaryFolder folder("/dev/shm");
    const Shared<Found> found;
    Child trial([&] {
      alarm(kSecondsOfATrial);
      setenv("TMPDIR", folder.path().c_str(), 1);  // NOLINT(concurrency-mt-unsafe)
      fail_allocation(row, number, folder.file("region"), *found);
      return 0;
    });
    const int status = trial.wait();
    const std::string when = detail::text("with no memory for allocation ", number);
    breaches.expect(kStaysAlive, status == 0, detail::text(when, ", its process ended with ", status));
    if (status != 0 && number < 100'000 && status != Child::kThrew) continue;
    const Said said(Receipt{.outcome = found->outcome, .error = Error(Errc::system, found->said.data())});
    breaches.expect(kKeepsNoLock, !found->kept_lock, when + ", it kept a lock and said " + said.text());
    if (found->kept_lock) break;
    breaches.expect_truth(row, said, found->changed, when);
    if (found->met_shortage) continue;
    EXPECT_EQ(said.outcome, Outcome::committed) << said.text();
    break;
  }
  breaches.judge(row);
}

INSTANTIATE_TEST_SUITE_P(Calls, EveryCallByPath, testing::ValuesIn(public_calls()), test_name);

// A call through such a pointer need not crash, so this looks at the pointers themselves.
TEST(FirstSubmission, FailedAllocationLeavesDeadSubmitter) {
  const TemporaryFolder folder("/dev/shm");
  Table::format(folder.file("region"), {.peers = 2, .domains = 2, .size = 1 << 20, .dead_after = 10min})
      .value();
  const Table table = Table::open(folder.file("region")).value();
  detail::Peer& peer = detail::Access::peer(table);
  const auto is_refused_at = [&](std::int64_t number) {
    failing_allocation = number;
    try {
      detail::Submitter::of(peer);
    } catch (const std::bad_alloc&) {
      return true;
    }
    failing_allocation = 0;
    return false;
  };
  for (std::int64_t number = 1;; ++number) {
    if (!is_refused_at(number)) break;
    const bool closes = std::exchange(peer.on_close, nullptr) != nullptr;
    const bool restarts = std::exchange(peer.start_again, nullptr) != nullptr;
    EXPECT_FALSE(closes || restarts) << "with no memory for allocation " << number;
  }
  EXPECT_TRUE(Column(table.domain("x", kPage).value()).append(bytes("row")));
}

// False if the body did not come to that allocation.
bool run_short_of_memory(std::int64_t number, const auto& body) {
  failing_allocation = number;
  try {
    body();
  } catch (const std::bad_alloc&) {
    // Its caller judges what is left.
  }
  return std::exchange(failing_allocation, 0) <= 0;
}

class FailedSmallAllocation : public testing::Test {
 protected:
  static Table make(const std::string& path) {
    Table::format(path,
                  {.peers = 4, .domains = 4, .size = 4 << 20, .dead_after = 10min, .profile = Profile::free})
        .value();
    return Table::open(path).value();
  }

  const TemporaryFolder folder{"/dev/shm"};
  const Table table = make(folder.file("region"));
  const Table rival = Table::open(folder.file("region"), {.independent = true}).value();
  const Column column = Column(table.domain("events", 16 * kPage).value()).independent();
};

// Any thread may be the one that commits, so this shows that a receipt needs no memory by then.
TEST_F(FailedSmallAllocation, LosesNoReceipt) {
  for (const bool at_once : {true, false}) {
    const Receipts receipts(table);
    const auto& ready = detail::Submitter::of(detail::Access::peer(table)).own_receipts(receipts)->ready;
    const auto submit = [&] {
      if (at_once) return void(column.submit(bytes("row"), {.receipts = &receipts}).value());
      column.submit(bytes("row"))->report_to(receipts, 0).value();
    };
    submit();
    flush(table).value();
    Guard in_the_way = rival.find("events")->lock().value();
    for (int row = 0; row < 20; ++row) submit();
    std::vector<TaggedReceipt> taken;
    ASSERT_EQ(receipts.take(taken, kLongestLock).value(), 1U);
    EXPECT_GE(ready.capacity(), 20U);
    in_the_way.unlock().value();
    while (taken.size() < 21) ASSERT_NE(receipts.take(taken, kLongestLock).value(), 0U);
  }
}

// A backup lists folders, for the notes of earlier restores.
TEST_F(FailedSmallAllocation, AbortsNoListingOfAFolder) {
  for (const char* name : {"one", "two"}) std::ofstream(folder.file(name)).put('x');
  const std::filesystem::path path = folder.path();
  const std::size_t all = detail::files_in(path).size();
  EXPECT_GE(all, 3U);
  std::size_t listed = 0;
  std::int64_t number = 1;
  for (; run_short_of_memory(number, [&] { listed = detail::files_in(path).size(); }); ++number)
    EXPECT_EQ(listed, 0U);
  EXPECT_GT(number, 1);
  EXPECT_EQ(listed, all);
}

// A shortage in the middle of a lock's steps ends the life, and a later call is told of that once.
TEST_F(FailedSmallAllocation, AbortsNoBackup) {
  column.append(bytes("row")).value();
  bool may_be_told = false;
  for (std::int64_t number = 1;;) {
    const TemporaryFolder own("/dev/shm");  // Or the drafts that failed tries leave would lengthen the next.
    std::ofstream(own.file("other")).put('x');
    const std::string copy = own.file("copy");
    std::optional<Result<BackedUp>> copied;
    if (run_short_of_memory(number, [&] { copied.emplace(table.back_up(copy)); })) {
      may_be_told = true;
      ++number;
      continue;
    }
    if (copied->is(Errc::revoked) && std::exchange(may_be_told, false)) continue;
    EXPECT_TRUE(*copied) << "after " << number - 1 << " shortages: " << copied->error().what();
    EXPECT_TRUE(std::filesystem::exists(copy));
    break;
  }
}

}  // namespace
}  // namespace fablock::test
