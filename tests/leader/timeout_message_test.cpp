// Whom a timeout blames through word servers. Only in the simulator is a server sure to answer in time.
#include "fablock/raw.hpp"
#include "tests/leader/two_stripes.hpp"
#include "tests/raw/plain.hpp"

namespace fablock::test {
namespace {

using detail::text;
using testing::HasSubstr;

TEST_F(TwoStripes, ATimeoutNamesTheHolderWhileItsServerAnswers) {
  for (const Domain& domain : {near, far}) {
    const Guard held = domain.lock().value();
    const std::string holder =
        text("pid ", process.platform().process().number, " on ", process.platform().host_name(),
             ", in seat ", identity.seat, ", epoch ", held.epoch());
    const Domain wanted = rival.find(domain.name()).value();
    for (const auto patience : {200ms, 1000ms})
      EXPECT_THAT(wanted.lock(patience).error().what(), HasSubstr(holder));
  }
}

TEST_F(TwoStripes, ATimeoutWithNoSeatNamesTheWriterWhileItsServerAnswers) {
  const DomainReader reader = seatless(world.start_process(), "near");
  Guard guard = near.lock().value();
  guard.write(0, bytes("new")).value();
  world.run_for(1s);
  std::string seen(3, '?');
  const Result<Seen> refused = reader.peek(std::array{into(0, seen)}, 10ms);
  ASSERT_TRUE(refused.is(Errc::timeout));
  EXPECT_THAT(refused.error().what(), HasSubstr(text("seat ", identity.seat)));
}

TEST_F(TwoStripes, ATimeoutNamesAServerThatFallsSilentAtTheDeadline) {
  const Guard held = far.lock().value();
  const Domain wanted = rival.find("far").value();
  auto stall = process.async([&] {
    process.platform().sleep_until(process.platform().now() + 900ms);
    server(1).pause_for(500ms);
    return true;
  });
  const Result<Guard> refused = wanted.lock(1s);
  ASSERT_TRUE(stall.get() && refused.is(Errc::timeout));
  EXPECT_THAT(refused.error().what(), HasSubstr("does not answer"));
}

}  // namespace
}  // namespace fablock::test
