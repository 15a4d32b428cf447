// Table::open over damaged regions: it may work or refuse, and nothing else.
#include <map>
#include <random>

#include "fabric/file/label.hpp"
#include "platform/hash.hpp"
#include "region/header.hpp"
#include "tests/fabric/pool_in_file.hpp"

namespace fablock::test {
namespace {

class OpenerFuzz : public PoolInFile {
 protected:
  void format(Backend backend) {
    Table::format(path_, {.peers = 4,
                          .domains = 4,
                          .size = 1 << 20,
                          .dead_after = 10min,
                          .backend = backend,
                          .profile = Profile::free,
                          .overwrite = true,
                          .epochs_above = 0})
        .value();
  }

  std::uint64_t below(std::uint64_t bound) { return chance_() % bound; }

  // Values near the edges of fields find more than random ones do.
  std::uint64_t mutated(std::uint64_t word) {
    const std::uint64_t bit = std::uint64_t{1} << below(64);
    const std::array choices{word ^ bit, word + 1, word - 1, bit, bit - 1, word >> 32 << 32, chance_()};
    return choices[below(choices.size())];
  }

  // Changes one word of the file's line at `offset`. A mended checksum lets the change reach later checks.
  void damage_file(std::uint64_t offset, bool mend) {
    const Medium medium(path_);
    Line line;
    ASSERT_EQ(pread(medium.descriptor(), line.data(), kLineBytes, static_cast<off_t>(offset)), kLineBytes);
    damage(line, mend);
    ASSERT_EQ(pwrite(medium.descriptor(), line.data(), kLineBytes, static_cast<off_t>(offset)), kLineBytes);
  }

  void damage_header() {
    const auto pool = open();
    const auto fabric = pool->administer();
    Line line = read_line(*fabric, Layout::header());
    damage(line, true);
    write_line(*fabric, Layout::header(), line);
  }

  void damage(Line& line, bool mend) {
    std::uint64_t& word = line[below(line.size())];
    word = mutated(word);
    if (mend) line.back() = hash(std::span(line).first(line.size() - 1));
  }

  void damage_somehow() {
    const std::uint64_t table_lines = open()->spec().table_bytes / kLineBytes;
    switch (below(6)) {
      case 0:
        return damage_file(0, below(4) != 0);
      case 1:
        return damage_header();
      case 2:
        return std::filesystem::resize_file(path_, mutated(std::filesystem::file_size(path_)) % (8 << 20));
      case 3:
        for (int count = 0; count < 8; ++count) damage_file(kControlOffset + below(1100) * kLineBytes, false);
        return;
      default:
        for (int count = 0; count < 8; ++count)
          damage_file(kRegionOffset + below(table_lines) * kLineBytes, false);
    }
  }

  std::mt19937_64 chance_;
};

TEST_F(OpenerFuzz, DamageGivesANamedErrorOrAWorkingTable) {
  const char* asked = secure_getenv("FABLOCK_FUZZ_SEEDS");
  const std::uint64_t seeds = asked != nullptr ? std::stoull(asked) : 400;
  std::map<std::string_view, int> outcomes;
  for (std::uint64_t seed = 1; seed <= seeds; ++seed) {
    SCOPED_TRACE(text("seed ", seed));
    chance_.seed(seed);
    format(seed % 2 == 0 ? Backend::shim : Backend::direct);
    damage_somehow();
    const Result<> used = attempt([&] {
      const Table table = Table::open(path_, {.join_timeout = 200ms}).value();
      table.domain("a", 0, 200ms)->lock(200ms)->write(0, pattern(8, 0)).value();
    });
    ++outcomes[used ? "works" : name(used.error().code())];
    if (used) continue;
    EXPECT_THAT(used.error().code(),
                testing::AnyOf(Errc::bad_region, Errc::corrupt, Errc::no_seat, Errc::timeout, Errc::revoked))
        << used.error().what();
  }
  for (const auto& [outcome, count] : outcomes) std::cout << outcome << ": " << count << '\n';
  EXPECT_GT(outcomes["works"], 0);
  EXPECT_GT(outcomes["bad_region"], 0);
}

}  // namespace
}  // namespace fablock::test
