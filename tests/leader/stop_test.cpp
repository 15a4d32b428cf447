// Cancelled waits, timeouts and the notice of a loss, with real threads.
#include <gmock/gmock.h>
#include <poll.h>

#include <future>

#include "fablock/fablock.h"
#include "fablock/fablock.hpp"
#include "tests/interfaces/region_test.hpp"

namespace fablock::test {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;

const Bytes kRow = std::as_bytes(std::span("row"));

bool readable(int descriptor, std::chrono::milliseconds within) {
  pollfd watched{descriptor, POLLIN, 0};
  return poll(&watched, 1, static_cast<int>(within.count())) == 1;
}

class Leaders : public RegionTest {
 protected:
  // Gives what `wait` gives on a thread that is stopped while it waits.
  template <class Wait>
  static auto stopped(Wait wait) {
    std::stop_source stop;
    auto result = std::async(std::launch::async, [&] {
      const StopScope outer(stop.get_token());
      const StopScope inner({});
      return wait();
    });
    EXPECT_EQ(result.wait_for(20ms), std::future_status::timeout);
    stop.request_stop();
    return result.get();
  }

  Table mine = open();
  Table theirs = open();
  Domain domain = mine.domain("x").value();
  Guard held = theirs.domain("x")->lock().value();
};
FABLOCK_ON_EVERY_REGION(Leaders);

TEST_P(Leaders, EveryWaitEndsAtAStopAndLeavesNothingBehind) {
  const Column column(domain);
  const std::array domains{mine.domain("free").value(), domain};
  const Error error = stopped([&] { return domain.lock(); }).error();
  EXPECT_EQ(error.code(), Errc::cancelled);
  EXPECT_FALSE(error.transient());
  EXPECT_TRUE(stopped([&] { return lock_all(domains, kPatience); }).is(Errc::cancelled));
  EXPECT_TRUE(stopped([&] { return column.append(kRow); }).is(Errc::cancelled));
  EXPECT_TRUE(stopped([&] { return append_all({&column, 1}, kRow); }).is(Errc::cancelled));
  EXPECT_TRUE(stopped([&] { return read_all({&column, 1}); }).is(Errc::cancelled));
  EXPECT_TRUE(stopped([&] { return mine.remove("x"); }).is(Errc::cancelled));
  Mutex mutex(domain, [](Guard&) {});
  EXPECT_THROW(stopped([&] { mutex.lock(); }), Error);

  const Submission submission = column.submit(kRow).value();
  EXPECT_TRUE(stopped([&] { return submission.wait(); }).is(Errc::cancelled));
  EXPECT_TRUE(stopped([&] { return flush(mine); }).is(Errc::cancelled));
  std::vector<TaggedReceipt> taken;
  EXPECT_EQ(stopped([&] { return Receipts(mine).take(taken, Deadline::never()); }).value(), 0U);

  held.unlock().value();
  submission.wait(kPatience)->value();
  EXPECT_EQ(column.read()->rows.size(), 1U);
  for (const Guard& guard : lock_all(domains, kPatience).value()) EXPECT_FALSE(guard.dirty());
}

TEST_P(Leaders, ACallThatNeedNotWaitSucceedsAfterAStop) {
  std::stop_source stop;
  stop.request_stop();
  EXPECT_TRUE(domain.lock(stop.get_token()).is(Errc::cancelled));
  const Domain free = mine.domain("free").value();
  const StopScope scope(stop.get_token());
  Guard guard = free.lock().value();
  append(guard, kRow).value();
  guard.unlock().value();
}

// A late server would be named in the holder's place, so SteadyPeers tests this through servers.
using MappedLeaders = Leaders;
INSTANTIATE_TEST_SUITE_P(On, MappedLeaders, testing::Values("mapped"));

TEST_P(MappedLeaders, ATimeoutNamesTheHolder) {
  const std::string holder = "pid " + std::to_string(getpid()) + " on ";
  const std::string place =
      "seat " + std::to_string(theirs.identity().seat) + ", epoch " + std::to_string(held.epoch());
  const auto names_it = testing::AllOf(HasSubstr(holder), HasSubstr(place));
  EXPECT_THAT(domain.lock(200ms).error().what(), names_it);
  EXPECT_THAT(Column(domain).append(kRow, 200ms).error->what(), names_it);
  EXPECT_THAT(theirs.domain("x")->lock(200ms).error().what(), HasSubstr("this process"));
}

TEST_P(Leaders, AHolderThatMakesNoCallHearsOfItsLoss) {
  std::promise<Errc> heard;
  held.on_loss([&](const Error& cause) { heard.set_value(cause.code()); }).value();
  const int descriptor = held.loss_descriptor().value();
  EXPECT_FALSE(readable(descriptor, 20ms));
  revoke(theirs.identity());
  EXPECT_EQ(heard.get_future().get(), Errc::revoked);
  EXPECT_TRUE(readable(descriptor, kPatience));

  bool at_once = false;
  held.on_loss([&](const Error&) { at_once = true; }).value();
  EXPECT_TRUE(at_once);
}

TEST_P(Leaders, AnUnlockedGuardHearsNothing) {
  held.on_loss([](const Error&) { ADD_FAILURE() << "it was called back"; }).value();
  held.unlock().value();
  EXPECT_TRUE(held.loss_descriptor().is(Errc::not_held));
  Guard next = theirs.domain("x")->lock().value();
  revoke(theirs.identity());
  EXPECT_TRUE(readable(next.loss_descriptor().value(), kPatience));
}

TEST_P(Leaders, ACallbackMayUnlockAndCloseItsTable) {
  auto guard = std::make_shared<Guard>();
  Identity identity;
  {
    const Table table = open();
    *guard = table.domain("own")->lock().value();
    identity = table.identity();
  }
  auto closed = std::make_shared<std::promise<void>>();
  guard->on_loss([guard, closed](const Error&) { *guard = {}, closed->set_value(); }).value();
  revoke(identity);
  EXPECT_EQ(closed->get_future().wait_for(kPatience), std::future_status::ready);
}

TEST_P(Leaders, TheCInterfaceHasAllThree) {
  fablock_table* table = nullptr;
  fablock_domain *office = nullptr, *taken = nullptr;
  fablock_column *column = nullptr, *tied = nullptr;
  fablock_guard *leading = nullptr, *never = nullptr;
  fablock_stop* stop = nullptr;
  ASSERT_EQ(fablock_open(region().c_str(), nullptr, &table), 0);
  ASSERT_EQ(fablock_domain_open(table, "leader", 0, FABLOCK_FOREVER, &office), 0);
  ASSERT_EQ(fablock_domain_open(table, "x", 0, FABLOCK_FOREVER, &taken), 0);
  ASSERT_EQ(fablock_column_open(taken, FABLOCK_KEEP_DIRTY, &column), 0);

  ASSERT_EQ(fablock_stop_open(&stop), 0);
  ASSERT_EQ(fablock_stop_use(stop), 0);
  auto request = std::async(std::launch::async, fablock_stop_request, stop);
  EXPECT_EQ(fablock_lock(taken, &never), ECANCELED);
  EXPECT_EQ(request.get(), 0);
  ASSERT_EQ(fablock_stop_use(nullptr), 0);
  EXPECT_EQ(fablock_timedlock(taken, 1000, &never), ETIMEDOUT);
  EXPECT_EQ(fablock_stop_request(nullptr), EINVAL);

  ASSERT_EQ(fablock_lock(office, &leading), 0);
  ASSERT_EQ(fablock_column_under(column, leading, &tied), 0);
  held.unlock().value();
  fablock_receipt receipt;
  EXPECT_EQ(fablock_append(tied, "a", 1, FABLOCK_FOREVER, &receipt), 0);

  std::promise<int> heard;
  const auto tell = [](int error, void* context) {
    static_cast<std::promise<int>*>(context)->set_value(error);
  };
  int descriptor = -1;
  EXPECT_EQ(fablock_on_loss(leading, nullptr, nullptr), EINVAL);
  ASSERT_EQ(fablock_on_loss(leading, tell, &heard), 0);
  ASSERT_EQ(fablock_loss_descriptor(leading, &descriptor), 0);
  Identity identity;
  ASSERT_EQ(fablock_identity(table, &identity.seat, &identity.life), 0);
  revoke(identity);
  EXPECT_EQ(heard.get_future().get(), FABLOCK_EREVOKED);
  EXPECT_TRUE(readable(descriptor, kPatience));
  EXPECT_EQ(fablock_append(tied, "b", 1, FABLOCK_FOREVER, &receipt), FABLOCK_EREVOKED);

  fablock_flush_mark* mark = nullptr;
  ASSERT_EQ(fablock_flush_mark_open(table, &mark), 0);
  EXPECT_EQ(fablock_flush_since(table, mark, FABLOCK_FOREVER), 0);
  ASSERT_EQ(fablock_submit(column, "b", 1, FABLOCK_FOREVER, nullptr, 0, nullptr), 0);
  EXPECT_EQ(fablock_flush(table, FABLOCK_FOREVER), FABLOCK_EREVOKED);
  EXPECT_EQ(fablock_flush_since(table, mark, FABLOCK_FOREVER), FABLOCK_EREVOKED);
  EXPECT_EQ(fablock_flush_since(table, nullptr, 0), EINVAL);
  fablock_flush_mark_close(mark);
  fablock_column* independent = nullptr;
  ASSERT_EQ(fablock_column_independent(column, &independent), 0);
  ASSERT_EQ(fablock_submit(independent, "b", 1, FABLOCK_FOREVER, nullptr, 0, nullptr), 0);
  EXPECT_EQ(fablock_flush(table, FABLOCK_FOREVER), 0);
  fablock_column_close(independent);

  EXPECT_EQ(fablock_unlock(&leading), FABLOCK_EREVOKED);
  EXPECT_EQ(fablock_append(tied, "c", 1, FABLOCK_FOREVER, &receipt), EPERM);

  fablock_stop_close(stop);
  for (fablock_column* each : {column, tied}) fablock_column_close(each);
  for (fablock_domain* each : {office, taken}) fablock_domain_close(each);
  fablock_close(table);
}

}  // namespace
}  // namespace fablock::test
