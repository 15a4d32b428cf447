// A write into a domain's blank part first asks the word server what it has to clear.
#include "platform/interruption.hpp"
#include "table/open_domain.hpp"
#include "tests/edges/rig.hpp"

namespace fablock::test {
namespace {

constexpr std::size_t kSize = 1 << 16;

// A domain, behind a slow link, whose extent holds bytes that are not its own.
class FirstWrite : public testing::Test {
 protected:
  FirstWrite() {
    const Domain domain = table_.domain("new", kSize).value();
    const auto pool = served_.pool();
    const auto fabric = pool->administer();
    const detail::Address extent = detail::Access::open(domain)->entry().extent.address;
    fabric->store(extent, bytes(std::string(kSize, 'x')));
    fabric->flush(extent, kSize);
    fabric->complete();
    guard_ = domain.lock().value();
    proxy_.set_round_trip(2ms);
  }

  std::string write_at_the_end() {
    return failure_of([&] { guard_.write(kSize - 3, bytes("end")).value(); });
  }

  // As after a Ctrl-C early in a Python call.
  std::future<std::string> start_an_interrupted_write() {
    return in_background([this] {
      detail::Interruption interruption([] { return true; });
      EXPECT_TRUE(eventually([&] { return interruption.poll(detail::system_platform().now()); }));
      return write_at_the_end();
    });
  }

  // Whatever the call is stuck in, a revocation ends it.
  std::string outcome_of(std::future<std::string> call) {
    const bool returned = returns(call);
    proxy_.heal();
    if (!returned) revoke(served_.url(), table_.identity());
    return returned ? call.get() : "it never returned";
  }

  void expect_zeros_and_then(std::string_view end) {
    guard_ = Guard();
    std::string found(kSize, '?');
    served_.table().find("new")->lock(60s)->read(0, std::as_writable_bytes(std::span(found))).value();
    EXPECT_TRUE(found == std::string(kSize - end.size(), '\0').append(end));
  }

  Table open() {
    rig_.before_store = [this] {
      if (!stop_next_store_.exchange(false)) return;
      store_stopped_ = true;
      eventually([&] { return !store_stopped_; });
    };
    return rig_.open(proxy_.url()).value();
  }

  Served served_;
  Proxy proxy_{served_.address()};
  std::atomic<bool> stop_next_store_{false}, store_stopped_{false};
  Rig rig_;
  const Table table_ = open();
  Guard guard_;
};

TEST_F(FirstWrite, IsSeenThroughAfterAnInterrupt) {
  ASSERT_EQ(outcome_of(start_an_interrupted_write()), "no failure");
  expect_zeros_and_then("end");
}

TEST_F(FirstWrite, GivesUpOnASilentServerEvenIfInterruptedAndShowsNoneOfTheOldBytes) {
  proxy_.cut(Proxy::kBoth);
  EXPECT_THAT(outcome_of(start_an_interrupted_write()), fails_with(Errc::unavailable, "word server"));
  EXPECT_TRUE(guard_.dirty());
  expect_zeros_and_then("");
}

TEST_F(FirstWrite, ThatGaveUpOnASilentServerKeepsItsLockAndCanBeRepeated) {
  proxy_.cut(Proxy::kBoth);
  EXPECT_THAT(outcome_of(in_background([this] { return write_at_the_end(); })),
              fails_with(Errc::unavailable, "word server"));
  EXPECT_TRUE(eventually([&] { return bool(guard_.check()); }));
  ASSERT_EQ(write_at_the_end(), "no failure");
  expect_zeros_and_then("end");
}

TEST_F(FirstWrite, OutlastsARestartOfTheServer) {
  // A heartbeat that the restart left in doubt would rightly end the life, so the next one waits.
  guard_.check().value();
  stop_next_store_ = true;
  ASSERT_TRUE(eventually([&] { return store_stopped_.load(); }));
  served_.stop();
  auto call = in_background([this] { return write_at_the_end(); });
  call.wait_for(100ms);
  served_.start();
  store_stopped_ = false;
  ASSERT_EQ(outcome_of(std::move(call)), "no failure");
  expect_zeros_and_then("end");
}

}  // namespace
}  // namespace fablock::test
