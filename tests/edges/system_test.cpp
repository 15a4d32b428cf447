// What the manuals of fork(2), exit(3) and fsync(2) allow, and a lack of descriptors.
#include <sys/resource.h>
#include <sys/syscall.h>

#include <fstream>

#include "fabric/file/label.hpp"
#include "platform/descriptor.hpp"
#include "platform/gate.hpp"
#include "tests/edges/rig.hpp"

namespace {
std::atomic<bool> next_sync_fails{false};
std::function<void()> before_sync;
}  // namespace

// Like the kernel's, it reports a failed write-back only once.
extern "C" int fdatasync(int descriptor) {  // NOLINT(readability-inconsistent-declaration-parameter-name)
  if (before_sync) before_sync();
  if (!next_sync_fails.exchange(false)) return static_cast<int>(syscall(SYS_fdatasync, descriptor));
  errno = EIO;
  return -1;
}

namespace fablock::test {
namespace {

// Its exit status. One that hangs is ended by an alarm.
int in_child(const std::function<int()>& body) {
  return Child([&] {
           alarm(20);
           return body();
         })
      .wait();
}

TEST(Fork, LeavesAChildAReaderThatRefusesAndCanBeDestroyed) {
  const Served served;
  Column(served.table().domain("orders").value()).append(bytes("row")).value();
  std::optional<ColumnReader> reader = ColumnReader::open(served.url(), "orders").value();
  EXPECT_EQ(in_child([&] {
              const bool refused = reader->read().is(Errc::forked) && reader->bounds().is(Errc::forked);
              reader.reset();
              return refused ? 0 : 1;
            }),
            0);
  EXPECT_EQ(reader->read()->rows.size(), 1);
}

TEST(Fork, NeverLeavesAChildsNewGateLockedByAThreadOfTheParent) {
  detail::Gate gate;
  const auto time_out = [&] { return gate.enter(detail::system_platform(), {}); };
  ASSERT_TRUE(gate.try_enter());
  const std::jthread waiter([&](const std::stop_token& stop) {
    while (!stop.stop_requested()) time_out();
  });
  const auto use_a_new_gate = [&] { return std::construct_at(&gate)->try_enter() && !time_out() ? 0 : 1; };
  for (int fork = 0; fork < 100; ++fork) ASSERT_EQ(in_child(use_a_new_gate), 0);
}

TEST(Exit, LetsAStaticGuardUnlockOverAWordServer) {
  const TemporaryRegion region;
  const ServerProcess server({region.path(), "--memory"});
  EXPECT_EQ(in_child([&] {
              static std::optional<Domain> domain;
              // It runs after the guard's destructor, while the peer still lives.
              std::ignore = std::atexit([] { _exit(domain->lock(15s) ? 0 : 2); });
              static Guard guard;
              domain = Table::open(server.url())->domain("orders").value();
              guard = domain->lock().value();
              std::exit(0);  // NOLINT(concurrency-mt-unsafe)
              return 1;
            }),
            0);
  EXPECT_TRUE(Table::open(server.url())->find("orders")->lock(20s)->dirty());
}

TEST(TooFewDescriptors, GiveAResultAndNoException) {
#ifdef FABLOCK_SANITIZED
  GTEST_SKIP() << "the check of an object's type needs a pipe of its own";
#endif
  const TemporaryRegion region;
  const ServerProcess server({region.path(), "--memory"});
  const rlim_t in_use = detail::Descriptor(dup(0)).get();
  for (rlim_t limit = in_use; limit < in_use + 8; ++limit) {
    const auto open_a_table = [&] {
      const rlimit few{limit, limit};
      setrlimit(RLIMIT_NOFILE, &few);
      std::ignore = ColumnReader::open(server.url(), "orders");
      return 0;
    };
    EXPECT_EQ(in_child(open_a_table), 0) << limit;
  }
}

TEST(AFormat, SyncsTheWholeTableBeforeItsLabelSaysReadyAndThenTheLabel) {
  const TemporaryFolder folder;
  const std::string path = folder.file("region");
  const auto contents = [&] { return detail::text(std::ifstream(path).rdbuf()); };
  std::vector<std::string> on_disk;
  before_sync = [&] { on_disk.push_back(contents()); };
  Table::format(path, {.peers = 2, .domains = 4, .size = 1 << 20}).value();
  before_sync = nullptr;

  const std::string whole = contents();
  const auto ready = std::ranges::find_if(on_disk, [&](const std::string& synced) {
    return synced.starts_with(whole.substr(0, detail::kLineBytes));
  });
  ASSERT_TRUE(ready != on_disk.begin() && ready != on_disk.end());
  EXPECT_TRUE(std::prev(ready)->ends_with(whole.substr(detail::kRegionOffset)));
}

TEST(AFailedSync, IsNeverForgottenBecauseALaterOneSucceeds) {
  std::atomic<bool> reported = false;
  Served served(small_table(), {.report = [&](const std::string&) { reported = true; }});
  const auto pool = served.pool();
  const auto fabric = pool->attach(0, 1);
  next_sync_fails = true;
  std::uint64_t acknowledged = 0;
  const std::string refusal = failure_of([&] {
    for (;; ++acknowledged) publish(*fabric, data_line(*pool, 0), acknowledged + 1);
  });
  EXPECT_THAT(refusal, testing::HasSubstr("its disk has failed"));
  EXPECT_TRUE(reported) << "the server freed its log for words that are not on disk";
  served.start();
  EXPECT_GE(detail::read_word(*served.pool()->observe(), data_line(*pool, 0)), acknowledged);
}

}  // namespace
}  // namespace fablock::test
