// Damages each line of a small region in turn. It has no list of the kinds of line, so it cannot leave one
// out.
#include <random>

#include "fablock/raw.hpp"
#include "tests/restore/rig.hpp"

namespace fablock::test {
namespace {

using detail::Address;
using detail::kLineBytes;

const std::map<std::string, Texts> kColumns{{"a", {"kept", "both"}}, {"b", {"both"}}, {"empty", {}}};
constexpr std::string_view kPlain = "plain data";
constexpr std::uint64_t kPlainOffset = 100;

struct Furnished : Rig {
  Furnished() : Rig(shape(2)) {
    const Table table = open();
    Column(*table.domain("deleted", kPage)).append(bytes("gone")).value();
    table.remove("deleted").value();
    const std::array columns{Column(*table.domain("a", kPage)), Column(*table.domain("b", kPage))};
    append_all(columns, bytes("dropped")).value();
    truncate_all(columns).value();
    columns[0].append(bytes("kept")).value();
    const Receipt both = append_all(columns, bytes("both"));
    token = both.token;
    epoch = both.epoch;
    table.domain("plain", kPage)->lock()->write(kPlainOffset, bytes(kPlain)).value();
    table.domain("empty", kPage).value();
    table.domain("vacant", kPage).value();
    table.remove("vacant").value();
  }

  Token token;
  std::uint64_t epoch = 0;
};

// Runs checks that may fail only if damage has been named, and never with a wrong answer.
class Judge {
 public:
  explicit Judge(bool damage_named) : named_(damage_named) {}

  Deadline patience() const { return named_ ? Deadline(20ms) : Deadline::never(); }

  template <class Body>
  void operator()(Body&& body) const {
    const Result<> done = detail::attempt(body);
    const bool excused =
        named_ && (done.is(Errc::corrupt) || done.is(Errc::bad_region) || done.is(Errc::timeout));
    EXPECT_TRUE(done || excused) << done.error().what();
  }

 private:
  bool named_;
};

void look(const Furnished& rig, const Judge& judge) {
  for (const auto& column : kColumns) judge([&] { EXPECT_EQ(rig.rows(column.first), column.second); });
  judge([&] {
    std::string found(kPlain.size(), 'x');
    const Read read{kPlainOffset, std::as_writable_bytes(std::span(found))};
    DomainReader::open(rig.path(), "plain")->peek({&read, 1}, judge.patience()).value();
    EXPECT_EQ(found, kPlain);
  });
  for (const char* name : {"deleted", "vacant"}) EXPECT_FALSE(ColumnReader::open(rig.path(), name));
}

struct Locked {
  Guard& guard;

  Result<Rows> read(const Range& range) const { return read_rows(guard, range); }
};

void use_column(const Table& table, const std::string& name, const Judge& judge) {
  Guard guard = table.domain(name, 0, judge.patience())->lock(judge.patience()).value();
  Texts rows = kColumns.at(name);
  EXPECT_EQ(texts_of(Locked{guard}), rows);
  append(guard, bytes(rows.emplace_back("more"))).value();
  EXPECT_EQ(texts_of(Locked{guard}), rows);
  truncate(guard).value();
}

void use_plain(const Table& table, const Judge& judge) {
  std::string found(Rig::kPage, 'x');
  table.domain("plain", 0, judge.patience())
      ->lock(judge.patience())
      ->read(0, std::as_writable_bytes(std::span(found)))
      .value();
  EXPECT_EQ(found, std::string(Rig::kPage, '\0').replace(kPlainOffset, kPlain.size(), kPlain));
}

void use(const Furnished& rig, const Judge& judge) {
  judge([&] {
    const Table table = rig.open();
    judge([&] {
      const Column fresh(table.domain("deleted", 0, judge.patience()).value());
      const Receipt receipt = fresh.append(bytes("new"), judge.patience());
      receipt.value();
      EXPECT_GT(receipt.position, 0U);
      EXPECT_EQ(texts_of(fresh), Texts{"new"});
    });
    judge([&] { EXPECT_EQ(settle(table, rig.token, judge.patience()).value(), Outcome::committed); });
    for (const auto& column : kColumns) judge([&] { use_column(table, column.first, judge); });
    judge([&] {
      Guard guard = table.domain("plain", 0, judge.patience())->lock(judge.patience()).value();
      guard.write_all(std::array{Write{kPlainOffset, bytes(kPlain)}}).value();
    });
    judge([&] { use_plain(table, judge); });
    judge([&] { table.remove("a", judge.patience()).value(); });
  });
}

// Every loss is named, and whatever is not named is whole.
void restore_and_use(Furnished& rig) {
  const detail::Restored restored = rig.restore();
  const bool entry_lost = names(restored, "");
  const auto damaged = std::ranges::find_if(restored.losses, [](const detail::Loss& loss) {
    return loss.what.find("damaged rows") != std::string::npos;
  });
  const bool row_damaged = damaged != restored.losses.end();
  EXPECT_TRUE(row_damaged || rig.faults().empty()) << rig.faults().front();
  const Table table = rig.open();
  for (const auto& [name, rows] : kColumns) {
    if (entry_lost && !table.find(name)) continue;
    const Column column(table.find(name).value());
    if (!row_damaged || damaged->domain != name) {
      EXPECT_EQ(texts_of(column), rows);
    }
    EXPECT_GT(column.append(bytes("more")).epoch, rig.epoch);
  }
  if (!entry_lost && !names(restored, "plain")) use_plain(table, Judge(false));
  EXPECT_TRUE(table.domain("new", Rig::kPage));
}

std::vector<Address> every_line(const Furnished& rig) {
  std::vector<Address> lines;
  for (std::uint32_t stripe = 0; stripe < rig.layout.geometry().stripes; ++stripe) {
    for (Address line = stripe * rig.layout.stripe_bytes(); line < rig.layout.data(stripe).address;
         line += kLineBytes)
      lines.push_back(line);
  }
  for (const char* name : {"a", "b"}) {
    for (Address line = 0; line < 4; ++line)
      lines.push_back(rig.entry(name).extent.address + line * kLineBytes);
  }
  return lines;
}

class EveryLine : public testing::TestWithParam<int> {
 protected:
  static constexpr int kShares = 4;

  std::vector<Address> my_lines(const Furnished& rig) const {
    std::vector<Address> lines = every_line(rig);
    std::erase_if(
        lines, [](Address line) { return line / kLineBytes % kShares != static_cast<Address>(GetParam()); });
    return lines;
  }

  std::mt19937 random{static_cast<unsigned>(GetParam())};
};

TEST_P(EveryLine, WithABitFlippedInAnyWordGivesReadersTheRightRowsOrANamedError) {
  const Furnished rig;
  for (const Address line : my_lines(rig)) {
    for (unsigned word = 0; word < 8; ++word) {
      const unsigned bit = word * 64 + random() % 64;
      SCOPED_TRACE(detail::text("byte ", line, ", bit ", bit));
      rig.flip(line, bit);
      look(rig, Judge(!rig.faults().empty()));
      rig.flip(line, bit);
    }
  }
}

TEST_P(EveryLine, FlippedOrZeroedGivesPeersRightAnswersOrANamedErrorAndCanBeRestored) {
  const Furnished model;
  for (const Address line : my_lines(model)) {
    // A line that ends in zeros has its fields at the start.
    const auto stored = model.copy(line, kLineBytes).second;
    const bool sparse = std::ranges::count(std::span(stored).last(8), std::byte{0}) == 8;
    const unsigned bit = random() % (sparse ? 256 : 512);
    for (const bool zeroed : {false, true}) {
      SCOPED_TRACE(detail::text("byte ", line, zeroed ? " zeroed" : detail::text(", bit ", bit)));
      const auto damage = [&](const Furnished& rig) { zeroed ? rig.zero(line) : rig.flip(line, bit); };
      const Furnished used;
      damage(used);
      const bool named = !used.faults().empty();
      use(used, Judge(named));
      if (!named || line == detail::Layout::header()) continue;
      Furnished restored;
      damage(restored);
      restore_and_use(restored);
    }
  }
}

TEST(ARecord, WithAnyBitFlippedNeverShowsReadersTheRowsOfAnEarlierCommit) {
  const Furnished rig;
  const Address line = rig.layout.domain(rig.entry("a").index).record();
  for (unsigned bit = 0; bit < 512; ++bit) {
    SCOPED_TRACE(bit);
    rig.flip(line, bit);
    look(rig, Judge(!rig.faults().empty()));
    rig.flip(line, bit);
  }
}

INSTANTIATE_TEST_SUITE_P(Share, EveryLine, testing::Range(0, 4));

}  // namespace
}  // namespace fablock::test
