// `check` never passes a file that a join refuses.
#include <fcntl.h>
#include <gtest/gtest.h>

#include "fablock/column.hpp"
#include "fabric/file/label.hpp"
#include "inspect/check.hpp"
#include "tests/support/temporary.hpp"

namespace fablock::inspect {
namespace {

#ifdef FABLOCK_SANITIZED
constexpr std::uint64_t kStride = 17;
#else
constexpr std::uint64_t kStride = 1;
#endif

class CheckAndJoin : public testing::TestWithParam<std::tuple<Backend, bool>> {
 protected:
  void make() const {
    const auto [backend, used] = GetParam();
    std::filesystem::remove(path);
    FormatOptions options = test::small_table();
    options.peers = 2;
    options.domains = 2;
    options.size = 1 << 20;
    options.backend = backend;
    Table::format(path, options).value();
    if (used)
      Column(Table::open(path)->domain("rows").value()).append(std::as_bytes(std::span("row"))).value();
  }

  void flip(std::uint64_t bit) const {
    const Medium file(path);
    const auto at = static_cast<off_t>(bit / 8);
    unsigned char byte = 0;
    ASSERT_EQ(pread(file.descriptor(), &byte, 1, at), 1);
    byte ^= 1U << bit % 8;
    ASSERT_EQ(pwrite(file.descriptor(), &byte, 1, at), 1);
  }

  bool passes() const {
    const Result<Verdict> verdict = attempt([&] { return check_region(path, {}, Scope::table); });
    return verdict && verdict->faults.empty() && !verdict->backup;
  }

  // Gives how many of the flips `check` has named.
  int flip_each(std::uint64_t offset, std::uint64_t bytes, std::uint64_t stride) const {
    int named = 0;
    make();
    for (std::uint64_t bit = 8 * offset; bit < 8 * (offset + bytes); bit += stride) {
      flip(bit);
      if (passes()) {
        const Result<> joined = attempt([&] { Table::open(path).value(); });
        EXPECT_TRUE(joined) << "byte " << bit / 8 << ", bit " << bit % 8 << ": " << joined.error().what();
        make();
      } else {
        ++named;
        flip(bit);
      }
    }
    return named;
  }

  const test::TemporaryFolder folder{"/dev/shm"};
  const std::string path = folder.file("region");
};

TEST_P(CheckAndJoin, AgreeAfterAFlippedBitInTheLabelOrTheStamp) {
  EXPECT_GT(flip_each(0, 4 * kLineBytes, kStride), 8 * kLineBytes / kStride);
  flip_each(kWritersOffset, 3 * sizeof(std::uint64_t), kStride);
}

// Of many lines that are the same, such as the processors', the first stands for all.
TEST_P(CheckAndJoin, AgreeAfterAFlippedBitInTheControlPlane) {
  make();
  std::vector<Line> lines(kRegionOffset / kLineBytes);
  Medium(path).read_start(std::as_writable_bytes(std::span(lines)));
  int named = 0;
  for (std::size_t line = kControlOffset / kLineBytes; line < lines.size(); ++line) {
    if (lines[line] != Line{} && lines[line] != lines[line - 1])
      named += flip_each(line * kLineBytes, kLineBytes, 3 * kStride);
  }
  EXPECT_GT(named, 0);
}

INSTANTIATE_TEST_SUITE_P(, CheckAndJoin,
                         testing::Combine(testing::Values(Backend::shim, Backend::direct), testing::Bool()));

}  // namespace
}  // namespace fablock::inspect
