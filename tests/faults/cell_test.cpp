#include "region/cell.hpp"

#include <gtest/gtest-spi.h>

#include "fabric/file/label.hpp"
#include "tests/faults/cluster.hpp"

namespace fablock::test {
namespace {

using detail::Cell;
using detail::Line;

class CellTest : public testing::Test {
 protected:
  static constexpr Address kAddress = 128;
  static constexpr std::uint64_t kSalt = 77;

  CellTest() {
    world_.make_pool({.seats = 1, .stripe_bytes = 4096, .table_bytes = 4096});
    Cell(kAddress, kSalt).post_first(memory(), payload(0));
  }

  // It uses all 184 bits.
  static Cell::Payload payload(std::uint64_t number) {
    sim::Chance chance(number);
    return {chance.next(), chance.next(), chance.next() >> 8};
  }

  static Line mix(const Line& old, const Line& fresh, unsigned fresh_words) {
    Line line;
    for (std::size_t i = 0; i < line.size(); ++i) line[i] = (fresh_words >> i & 1) != 0 ? fresh[i] : old[i];
    return line;
  }

  detail::Fabric& memory() { return world_.memory(); }
  Line line() { return detail::read_line(memory(), kAddress); }
  void set_line(const Line& contents) { detail::write_line(memory(), kAddress, contents); }
  Result<Cell::Payload> read() {
    return detail::attempt([&] { return Cell(kAddress, kSalt).read(memory()); });
  }

  // A new writer, of whose words only some may land.
  void write(std::uint64_t number, unsigned landed_words = 0xFF) {
    const Line before = line();
    Cell cell(kAddress, kSalt);
    cell.read(memory());
    cell.post(memory(), payload(number));
    set_line(mix(before, line(), landed_words));
  }

  // It differs from payload(number) only in its quick bits.
  static Cell::Payload with_quick_bits(std::uint64_t number, std::uint64_t bits) {
    auto record = detail::unpack<detail::Record>(payload(number));
    record.cargo.value = record.cargo.value >> Cell::kQuickBits << Cell::kQuickBits | bits;
    return pack(record);
  }

  // A new writer. It gives the number of bytes written.
  std::size_t write_quickly(const Cell::Payload& contents) {
    Cell cell(kAddress, kSalt);
    cell.read(memory());
    const Cell::Change change = cell.next_quickly(contents);
    Line after = line();
    std::ranges::copy(change.bytes, &std::as_writable_bytes(std::span(after))[change.address - kAddress]);
    set_line(after);
    return change.bytes.size();
  }

 private:
  sim::World world_;
};

TEST_F(CellTest, GivesBackEachPayloadThroughManyTurnsOfItsSequenceNumber) {
  for (std::uint64_t number = 1; number < 1000; ++number) {
    write(number);
    ASSERT_EQ(read().value(), payload(number));
  }
}

TEST_F(CellTest, ChangesEveryValueOfATailsLowBitsWithFiveBytesOfItsTelltaleWord) {
  for (const std::uint64_t number : {1, 2}) {
    EXPECT_EQ(write_quickly(with_quick_bits(number, 0)), detail::kLineBytes);
    for (std::uint64_t bits = 1; bits < 1U << Cell::kQuickBits; bits += number) {
      const Line before = line();
      ASSERT_EQ(write_quickly(with_quick_bits(number, bits)), 5U);
      ASSERT_EQ(read().value(), with_quick_bits(number, bits));
      const std::size_t word = Cell::telltale_word(before);
      ASSERT_NE(line(), before);
      ASSERT_EQ(mix(before, line(), 1U << word), line());
    }
  }
}

TEST_F(CellTest, NeedsAWholeWriteForAnyOtherBit) {
  for (unsigned bit = 0; bit < Cell::kPayloadBits; ++bit) {
    write_quickly(payload(1));
    const Line before = line();
    Cell::Payload other = payload(1);
    other[bit / 64] ^= std::uint64_t{1} << bit % 64;
    EXPECT_EQ(write_quickly(other), bit - Cell::kQuickAt < Cell::kQuickBits ? 5 : detail::kLineBytes) << bit;
    EXPECT_EQ(read().value(), other) << bit;
    EXPECT_NE(line()[Cell::telltale_word(before)], before[Cell::telltale_word(before)]);
  }
}

TEST_F(CellTest, KeepsAQuickWriteUnderAWholeOneThatIsCutShort) {
  write_quickly(with_quick_bits(1, 0));
  write_quickly(with_quick_bits(1, 7));
  const Line start = line();
  for (unsigned landed = 0; landed <= 0xFF; ++landed) {
    set_line(start);
    write(2, landed);
    ASSERT_EQ(read().value(), landed == 0xFF ? payload(2) : with_quick_bits(1, 7)) << landed;
  }
}

TEST_F(CellTest, MakesNoQuickWriteIntoAHalfThatWasNeverFinished) {
  const Line start = line();
  write_quickly(with_quick_bits(1, 0));
  const Line whole = line();
  for (unsigned landed = 1; landed < 0xFF; ++landed) {
    set_line(mix(start, whole, landed));
    write_quickly(with_quick_bits(1, 7));
    ASSERT_EQ(read().value(), with_quick_bits(1, 7)) << landed;
  }
}

TEST_F(CellTest, ShowsNoOtherPayloadForAFlippedBitOfTheSecondForm) {
  write_quickly(with_quick_bits(1, 0));
  write_quickly(with_quick_bits(1, 7));
  const Line whole = line();
  for (unsigned bit = 0; bit < 512; ++bit) {
    Line damaged = whole;
    damaged[bit / 64] ^= 1ULL << bit % 64;
    set_line(damaged);
    const auto result = read();
    ASSERT_TRUE(bit % 64 < 56 ? result.is(Errc::corrupt) : result.value() == with_quick_bits(1, 7)) << bit;
  }
}

TEST_F(CellTest, KeepsItsOldPayloadUntilEveryWordHasLanded) {
  const Line start = line();
  for (unsigned first = 0; first < 0xFF; ++first) {
    for (unsigned second = 0; second <= 0xFF; ++second) {
      set_line(start);
      write(1, first);
      write(2, second);
      ASSERT_EQ(read().value(), payload(second == 0xFF ? 2 : 0)) << first << ' ' << second;
    }
  }
}

TEST_F(CellTest, OutlastsThirtyWritesInARowThatAreCutShortWhereverItsSequenceNumberIs) {
  sim::Chance chance(1);
  for (std::uint64_t number = 1; number < 200; ++number) {
    write(number);
    for (int crash = 0; crash < 30; ++crash) write(0, chance.below(0x80));
    ASSERT_EQ(read().value(), payload(number));
  }
}

// Each lands in all but the last word, or in some of those.
TEST_F(CellTest, CutShortWritesCorruptSlot) {
  sim::Chance chance(1);
  const auto write_slot = [&](std::uint64_t number, Cell::Parity parity, unsigned landed_words) {
    const Line before = line();
    Cell cell(kAddress, kSalt, Cell::Kind::slot);
    cell.read(memory());
    cell.post(memory(), payload(number), parity);
    set_line(mix(before, line(), landed_words));
  };
  for (std::uint64_t number = 1; number < 100; ++number) {
    write_slot(number, Cell::Parity::even, 0xFF);
    for (int crash = 0; crash < 100; ++crash) {
      const auto parity = chance.below(4) == 0 ? Cell::Parity::odd : Cell::Parity::even;
      write_slot(0, parity, number % 2 == 0 ? 0x7F : chance.below(0x80));
      ASSERT_EQ(Cell(kAddress, kSalt, Cell::Kind::slot).read(memory()), payload(number));
    }
  }
}

TEST_F(CellTest, SaysThatItIsTornAndBelievesThatOnlyAtTheSecondLook) {
  write(1, 0x0F);
  Cell cell(kAddress, kSalt);
  EXPECT_EQ(cell.try_load(memory()), std::nullopt);
  EXPECT_EQ(cell.try_load(memory()), payload(0));
  EXPECT_TRUE(cell.torn());
  write(2);
  EXPECT_EQ(cell.try_load(memory()), payload(2));
  EXPECT_FALSE(cell.torn());
}

// It has some words from before the stall and the rest from after, up to two turns of the sequence number
// later.
TEST_F(CellTest, NeverTakesAStalledReaderBackInTime) {
  write(1);
  const Line before = line();
  for (std::uint64_t number = 2; number < 260; ++number) {
    write(number);
    const Line after = line();
    for (unsigned late_words = 1; late_words < 0xFF; ++late_words) {
      set_line(mix(before, after, late_words));
      const auto seen = Cell(kAddress, kSalt).try_load(memory());
      ASSERT_TRUE(!seen || seen == payload(1) || seen == payload(number)) << number << ' ' << late_words;
    }
    set_line(after);
  }
}

TEST_F(CellTest, FlippedBitDropsCommittedRow) {
  for (std::uint64_t number = 1; number < 140; ++number) {
    write(number);
    const Line whole = line();
    for (unsigned bit = 0; bit < 512; ++bit) {
      Line damaged = whole;
      damaged[bit / 64] ^= 1ULL << bit % 64;
      set_line(damaged);
      Cell cell(kAddress, kSalt);
      const auto result = detail::attempt([&] { return cell.read(memory()); });
      if (bit % 64 < 56) {
        // The half that is not current has only 16 bits of checksum.
        ASSERT_TRUE(result.is(Errc::corrupt) || *result == payload(number)) << bit;
      } else {
        ASSERT_TRUE(result.value() == payload(number) && !cell.torn() && cell.has_a_stray_tag()) << bit;
      }
    }
    set_line(whole);
  }
}

// Each write lands in one word or in all but one, which is what a flipped bit could be mistaken for.
TEST_F(CellTest, NeverTakesWritesThatAreCutShortForAFlippedBitHoweverMany) {
  sim::Chance chance(1);
  for (std::uint64_t number = 1; number < 200; ++number) {
    write(number);
    const unsigned spared = 1U << chance.below(8);
    for (int crash = 0; crash < 200; ++crash) {
      const unsigned one = 1U << chance.below(8);
      write(0, chance.below(2) == 0 ? one & ~spared : 0xFF & ~(number % 2 == 0 ? spared : one));
      Cell cell(kAddress, kSalt);
      ASSERT_EQ(cell.read(memory()), payload(number));
    }
  }
}

TEST_F(CellTest, ReportsAFlippedBitOfASlotAsDamageOrAsATornWrite) {
  write(1);
  const Line whole = line();
  for (unsigned bit = 0; bit < 512; ++bit) {
    Line damaged = whole;
    damaged[bit / 64] ^= 1ULL << bit % 64;
    set_line(damaged);
    Cell cell(kAddress, kSalt, Cell::Kind::slot);
    const auto result = detail::attempt([&] { return cell.read(memory()); });
    EXPECT_TRUE(result.is(Errc::corrupt) || (bit % 64 >= 56 && cell.torn())) << bit;
  }
}

TEST_F(CellTest, ShowsAnOddWriteByAnyOfItsWordsAndNeverByDamageThatHidesAnEvenOne) {
  Cell writer(kAddress, kSalt, Cell::Kind::slot), reader(kAddress, kSalt, Cell::Kind::slot);
  writer.read(memory());
  for (std::uint64_t number = 1; number < 80; ++number) {
    writer.post(memory(), payload(number), Cell::Parity::even);
    const Line even = line();
    for (std::uint64_t tag = 1; tag < 256; ++tag) {
      Line damaged = even;
      damaged[number % 8] ^= tag << 56;
      set_line(damaged);
      const auto seen = detail::attempt([&] { return reader.read(memory()); });
      ASSERT_TRUE(!seen || !reader.torn_by_an_odd_write() || *seen == payload(number));
      ASSERT_TRUE(!seen || !std::has_single_bit(tag) || reader.has_a_stray_tag());
    }
    writer.post(memory(), payload(0), Cell::Parity::odd);
    const Line odd = line();
    for (unsigned landed = 1; landed < 0xFF; ++landed) {
      set_line(mix(even, odd, landed));
      ASSERT_EQ(reader.read(memory()), payload(number));
      ASSERT_TRUE(reader.torn_by_an_odd_write() && !reader.has_a_stray_tag());
    }
  }
}

TEST_F(CellTest, ReportsZerosAndLinesFromAnotherPlaceOrTableAsDamage) {
  Cell(0, kSalt).post_first(memory(), payload(1));
  set_line(detail::read_line(memory(), 0));
  EXPECT_THAT(read(), FailsWith(Errc::corrupt));
  Cell(kAddress, kSalt + 1).post_first(memory(), payload(1));
  EXPECT_THAT(read(), FailsWith(Errc::corrupt));
  set_line({});
  EXPECT_THAT(read(), FailsWith(Errc::corrupt));
}

TEST(BlankLine, IsAHoleOrAnEarlierTablesCellButNoOtherGarbage) {
  sim::Chance chance(1);
  for (int trial = 0; trial < 10000; ++trial) {
    const Address address = chance.next() >> 24 << 6;
    const Cell cell(address, chance.next(), Cell::Kind::slot);
    Cell earlier(address, chance.next(), Cell::Kind::slot);
    detail::Label label;
    label.id = chance.next();
    Line garbage, fill;
    std::ranges::generate(garbage, [&] { return chance.next(); });
    fill.fill(trial % 2 == 0 ? 0 : garbage[0]);
    ASSERT_TRUE(cell.is_blank(label.line_garbage(address)));
    ASSERT_TRUE(cell.is_blank(earlier.next({chance.next(), 0, 0})));
    ASSERT_FALSE(cell.is_blank(garbage));
    ASSERT_FALSE(cell.is_blank(fill));
  }
}

// This is a known issue. Such a line over a holder's slot would hide that holder.
TEST(BlankLine, SmallNumbersPassForAnEarlierTablesCell) {
  const Cell cell(128, 77, Cell::Kind::slot);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(cell.is_blank({1, 2, 3, 4, 5, 6, 7, 8})), "is_blank");
}

}  // namespace
}  // namespace fablock::test
