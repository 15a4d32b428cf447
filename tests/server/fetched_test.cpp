// The word client's cache, against a map of where each word was last asked for.
#include "fabric/word/fetched.hpp"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace fablock::detail::word {
namespace {

TEST(Fetched, GivesEachWordFromItsNewestReadOrNotAtAll) {
  struct Source {
    RequestTicket run;
    std::size_t offset;
    std::uint64_t fences;
  };
  std::mt19937_64 random(1);
  std::map<Address, Source> expected;
  Fetched fetched;
  std::array<RequestTicket, 2> runs{std::make_shared<LinkRequest>(), std::make_shared<LinkRequest>()};
  std::uint64_t fences = 0;
  std::size_t found = 0, wanted = 0;
  for (int step = 0; step < 100'000; ++step) {
    const Address address = random() % 2048 * kWordBytes;
    const std::size_t size = (1 + random() % (random() % 16 == 0 ? 400 : 8)) * kWordBytes;
    RequestTicket& run = runs.at(random() % runs.size());
    switch (random() % 16) {
      case 0:
        run = std::make_shared<LinkRequest>();
        break;
      case 1:
        fetched.fence();
        ++fences;
        break;
      case 2:
        fetched.forget(address + 1, size - 2);
        expected.erase(expected.lower_bound(address), expected.lower_bound(address + size));
        break;
      case 3:
      case 4:
      case 5:
      case 6:
        fetched.remember(address, size, run, run->read_bytes);
        for (Address word = address / kLineBytes * kLineBytes;
             word < address + size || word % kLineBytes != 0; word += kWordBytes) {
          const auto old = expected.find(word);
          if (old != expected.end() && (old->second.run != run || old->second.fences != fences))
            expected.erase(old);
          if (word >= address && word < address + size)
            expected[word] = {run, run->read_bytes + word - address, fences};
        }
        run->read_bytes += size;
        break;
      default:
        const std::optional<Fetched::Place> place = fetched.take(address + 3, size);
        wanted += expected.count(address);
        found += place ? 1 : 0;
        for (std::size_t at = 0; place && at < place->size + 3; at += kWordBytes) {
          ASSERT_EQ(place->run, expected.at(address + at).run.get());
          ASSERT_EQ(place->offset - 3 + at, expected.at(address + at).offset);
        }
    }
  }
  EXPECT_GT(found, wanted * 9 / 10);
}

TEST(Fetched, KeepsWhatIsNotLoadedYetAndLetsGoOfTheRest) {
  Fetched fetched;
  const auto poll = [&](int times, Address line) {
    for (int count = 0; count < times; ++count) {
      fetched.remember(line += kLineBytes, kLineBytes, std::make_shared<LinkRequest>(), 0);
      ASSERT_TRUE(fetched.take(line, kLineBytes));
    }
  };
  const RequestTicket prefetch = std::make_shared<LinkRequest>();
  fetched.remember(0, 2 * kLineBytes, prefetch, 0);
  ASSERT_TRUE(fetched.take(0, kLineBytes));
  poll(100, 4096);
  ASSERT_TRUE(fetched.take(kLineBytes, kLineBytes));
  poll(1, 4096);
  EXPECT_EQ(prefetch.use_count(), 1);

  fetched.remember(0, kLineBytes, prefetch, 0);
  poll(1000, 4096);
  EXPECT_EQ(prefetch.use_count(), 1);
}

}  // namespace
}  // namespace fablock::detail::word
