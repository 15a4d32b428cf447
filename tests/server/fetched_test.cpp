// The client's cache of reads, against a model that knows every byte.
#include "fabric/word/fetched.hpp"

#include <gtest/gtest.h>

#include <random>

namespace fablock::test {
namespace {

using namespace detail;
using namespace detail::word;

TEST(Fetched, GivesTheNewestReadOfEachByteThatWasNotForgottenSince) {
  constexpr std::size_t kSpace = 16 << 10;
  std::mt19937 chance(1);
  for (int trial = 0; trial < 200; ++trial) {
    Fetched fetched;
    std::vector<Place> model(kSpace);
    for (int step = 0; step < 30; ++step) {
      const Address address = chance() % kSpace;
      const std::size_t size = 1 + chance() % std::min<std::size_t>(kSpace - address, 1 << chance() % 15);
      const Place place{chance() % 3 == 0 ? nullptr : std::make_shared<Exchange>(), kMaxRunBytes - size};
      place.run ? fetched.remember(address, size, place) : fetched.forget(address, size);
      for (std::size_t at = 0; at < size; ++at) model[address + at] = {place.run, place.offset + at};
    }
    for (Address address = 0; address < kSpace;) {
      const std::optional<Fetched::Piece> piece = fetched.find(address);
      if (!piece) {
        ASSERT_EQ(model[address++].run, nullptr);
      }
      for (std::size_t at = 0; piece && at < piece->size; ++at, ++address) {
        ASSERT_EQ(piece->place.run, model[address].run);
        ASSERT_EQ(piece->place.offset + at, model[address].offset);
      }
    }
  }
}

TEST(Fetched, ForgetsTerabytesAndKeepsWhatIsOutside) {
  Fetched fetched;
  constexpr Address kFar = Address{1} << 46;
  for (const Address address : {Address{0}, kFar / 2, kFar}) {
    fetched.remember(address, kLineBytes, {std::make_shared<Exchange>(), 0});
  }
  fetched.forget(8, kFar);
  EXPECT_EQ(fetched.find(0).value().size, 8);
  EXPECT_FALSE(fetched.find(kFar / 2) || fetched.find(kFar));
  EXPECT_EQ(fetched.find(kFar + 8).value().place.offset, 8);
}

TEST(Fetched, LetsGoOfOldAnswersAndOfLoadedOnesSooner) {
  Fetched fetched;
  const Ticket loaded = std::make_shared<Exchange>(), unloaded = std::make_shared<Exchange>();
  fetched.remember(0, kLineBytes, {loaded, 0});
  fetched.remember(kLineBytes, kLineBytes, {unloaded, 0});
  fetched.find(0);
  Address next = kMaxRunBytes;
  const auto fetch_until = [&](Address end) {
    for (; next < end; next += kMaxRunBytes)
      fetched.remember(next, kMaxRunBytes, {std::make_shared<Exchange>(), 0});
  };
  fetch_until(2 << 20);
  EXPECT_EQ(loaded.use_count(), 1);
  EXPECT_EQ(unloaded.use_count(), 2);
  fetch_until(40 << 20);
  EXPECT_EQ(unloaded.use_count(), 1);
}

}  // namespace
}  // namespace fablock::test
