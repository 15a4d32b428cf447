#include "server/core/volatile_lines.hpp"

#include <gtest/gtest.h>

namespace fablock::detail::server {
namespace {

int byte_at(VolatileLines& lines, Address address) {
  std::byte found{9};
  lines.read(address, {&found, 1});
  return static_cast<int>(found);
}

TEST(VolatileLines, DropTheLeastLatelyUsedPageAtTheirLimitAndAllOnceIdle) {
  VolatileLines lines(2 * kPageBytes);
  lines.write(0, Bytes(2 * kPageBytes, std::byte{1}));
  EXPECT_EQ(byte_at(lines, 0), 1);
  lines.write(7 * kPageBytes, Bytes(1, std::byte{2}));
  EXPECT_EQ(lines.bytes(), 2 * kPageBytes);
  EXPECT_EQ(byte_at(lines, kPageBytes), 0);
  EXPECT_EQ(byte_at(lines, 7 * kPageBytes + 1), 0);

  lines.drop_idle();
  EXPECT_EQ(byte_at(lines, 0), 1);
  lines.drop_idle();
  EXPECT_EQ(lines.bytes(), kPageBytes);
  lines.drop_idle();
  EXPECT_EQ(lines.bytes(), 0);
}

TEST(VolatileLines, ShowNothingOfADroppedPageInTheOneThatTakesItsMemory) {
  VolatileLines lines(kPageBytes);
  lines.write(0, Bytes(kPageBytes, std::byte{1}));
  lines.write(kPageBytes, Bytes(1, std::byte{2}));
  EXPECT_EQ(byte_at(lines, kPageBytes + 1), 0);
}

TEST(VolatileLines, KeepAPageThatIsInUseHoweverManyOthersComeAndGo) {
  VolatileLines lines(256 * kPageBytes);
  lines.write(0, Bytes(1, std::byte{1}));
  for (Address page = 1; page <= 2000; ++page) {
    lines.write(page * kPageBytes, Bytes(1, std::byte{2}));
    ASSERT_TRUE(page % 2 != 0 || byte_at(lines, 0) == 1) << page;
  }
}

}  // namespace
}  // namespace fablock::detail::server
