// The list of threads by which a lost guard's strays are known, with real threads.
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <future>
#include <thread>

#include "platform/system.hpp"

namespace fablock::test {
namespace {

// The kernel's listing passes over a thread that follows one which ends just then.
TEST(ThreadList, EndingThreadHidesLeadersHelper) {
  detail::Platform& platform = detail::system_platform();
  const auto end = std::chrono::steady_clock::now() + std::chrono::seconds(1);
  for (int round = 0; std::chrono::steady_clock::now() < end; ++round) {
    std::promise<void> listing, judged;
    const std::shared_future<void> lists = listing.get_future(), judges = judged.get_future();
    std::array<std::promise<std::uint64_t>, 8> numbers;
    std::vector<std::uint64_t> helpers;
    std::vector<std::jthread> threads;
    for (std::promise<std::uint64_t>& number : numbers) {
      std::future<std::uint64_t> told = number.get_future();
      threads.emplace_back([lists] { lists.wait(); });
      threads.emplace_back([&, judges] {
        number.set_value(platform.thread_number());
        judges.wait();
      });
      helpers.push_back(told.get());
    }
    listing.set_value();
    const bool has_all = std::ranges::all_of(helpers, platform.threads_so_far());
    judged.set_value();
    ASSERT_TRUE(has_all) << "in round " << round;
  }
}

}  // namespace
}  // namespace fablock::test
