// Columns whose positions count words, and whose short rows have short frames.
#include "tests/support/dense.hpp"

#include "catalogue/short_frame.hpp"
#include "fablock/dataset.hpp"
#include "fablock/raw.hpp"
#include "tests/column/scene.hpp"

namespace fablock::test {
namespace {

using detail::FrameHeader;
using detail::FrameHome;
using testing::ElementsAre;

constexpr detail::RowFraming kDense{.dense = true};
constexpr FrameHome kHome{.salt = 7, .index = 3, .generation = 1, .framing = kDense};

std::vector<std::byte> frame_of(const FrameHeader& header, const std::string& row, Position at) {
  std::vector<std::byte> frame(kDense.bytes(frame_units(kDense, header, row.size())));
  encode_frame(kHome, at, header, bytes(row), frame);
  return frame;
}

TEST(ShortFrames, KeepEverySizeEpochAndName) {
  constexpr detail::OfferName kName = detail::low_bits(detail::kOfferNameBits);
  for (std::size_t size = 0; size <= detail::kMostShortRowBytes + 1; ++size) {
    const detail::Epoch epoch = detail::low_bits(detail::kEpochBits) >> size % detail::kEpochBits;
    const auto frame = frame_of({.epoch = epoch, .offer = kName - size}, noise(size, size), 99);
    const FrameHeader header = decode_header(kHome, 99, frame).value();
    EXPECT_EQ(header.is_short, size <= 240);
    EXPECT_EQ(frame.size(), (size + 7) / 8 * 8 + (header.is_short ? 16 : 32));
    EXPECT_EQ(header.size, size);
    EXPECT_EQ(header.epoch, epoch);
    EXPECT_TRUE(header.is_named(kName - size));
    for (unsigned bit = 1; bit < detail::kOfferNameBits; ++bit)
      EXPECT_FALSE(header.is_named((kName - size) ^ std::uint64_t{1} << bit));
  }
  EXPECT_FALSE(decode_header(kHome, 0, frame_of({}, "row", 0)).value().is_named(1));
}

TEST(ShortFrames, ShowEveryFlippedBit) {
  for (const std::size_t size : {0, 5, 64, 240}) {
    std::vector<std::byte> frame = frame_of({.epoch = 5}, noise(size, 1), 99);
    const std::size_t bits = 8 * frame.size();
    frame.resize(detail::kMostShortFrameBytes);
    for (std::size_t bit = 0; bit < bits; ++bit) {
      frame[bit / 8] ^= std::byte{1} << bit % 8;
      EXPECT_FALSE(decode_header(kHome, 99, frame)) << size << " " << bit;
      frame[bit / 8] ^= std::byte{1} << bit % 8;
    }
  }
}

TEST(ShortFrames, PassOnlyAtTheirPlaceInTheirColumn) {
  const std::vector<std::byte> frame = frame_of({.epoch = 5}, "row", 0);
  for (unsigned bit = 0; bit < detail::kTailBits; ++bit)
    EXPECT_FALSE(decode_header(kHome, Position{1} << bit, frame));
  for (std::uint32_t step = 1; step < 1000; ++step) {
    EXPECT_FALSE(
        decode_header(FrameHome{kHome.salt + step, kHome.index, kHome.generation, kDense}, 0, frame));
    EXPECT_FALSE(
        decode_header(FrameHome{kHome.salt, kHome.index + step, kHome.generation, kDense}, 0, frame));
    EXPECT_FALSE(
        decode_header(FrameHome{kHome.salt, kHome.index, kHome.generation + step, kDense}, 0, frame));
  }
}

TEST(ShortFrames, TellTheirNeighboursWithNoPosition) {
  const auto first = frame_of({}, "first", 10), next = frame_of({}, "next", 13),
             far = frame_of({}, "next", 14);
  const std::uint64_t key = detail::ShortFrame::at_start_of(first).value().next_key();
  EXPECT_EQ(detail::ShortFrame::at_start_of(next).value().key(), key);
  EXPECT_NE(detail::ShortFrame::at_start_of(far).value().key(), key);
}

// Its peers share memory through caches, as when a served file is opened by path.
class DenseScene : public Scene {
 public:
  explicit DenseScene(std::uint64_t seed = 1) : Scene(seed, {.peers = 6, .domains = 4, .size = 2 << 20}) {}

  // Only a peer that is behind a network makes dense columns.
  void make_dense(std::string_view name, std::uint64_t size = kPage) {
    sim::Process& process = world.start_process();
    process.state_latency(detail::latency_of(Profile::serial));
    process.open()->domain(name, size).value();
  }
};

TEST(DenseColumns, AreThoseThatAreMadeThroughServers) {
  sim::World world({.servers = sim::ServerOptions{}});
  world.format(Scene::small_table());
  const Table table = world.start_process().open().value();
  const Column column(table.domain("x", kPage).value());
  EXPECT_EQ(column.positions_for(64), 10U);
  const std::string row = noise(64, 1);
  for (Position at = 0; at < 10 * (kPage / 80); at += 10) EXPECT_EQ(column.append(bytes(row)).position, at);
  EXPECT_TRUE(column.append(bytes(row)).is(Errc::column_full));
  EXPECT_EQ(rows_unlocked(column), Texts(kPage / 80, row));
  Dataset::open(table, "events", {{"value", "int64"}}, 8 * kPage).value();
  EXPECT_FALSE(find_domain(world.memory(), world.layout(), "events").value().framing.dense);
}

TEST(DenseColumns, AndOthersKeepTheirUnitWhoeverWrites) {
  DenseScene scene;
  const Column lines = scene.join().column("lines");
  scene.make_dense("words");
  const Column words = scene.join().column("words");
  sim::Process& remote = scene.world.start_process();
  remote.state_latency(detail::latency_of(Profile::serial));
  const Peer far{remote, remote.open().value()};
  const std::string row = noise(64, 1);
  for (const Column& column : {lines, words, far.column("lines"), far.column("words")})
    column.append(bytes(row)).value();
  EXPECT_EQ(lines.bounds()->tail, 4U);
  EXPECT_EQ(words.bounds()->tail, 20U);
}

// Peers of two hosts take turns at one small ring, so each line is written from caches that have held it.
TEST(DenseColumns, MatchAModelThroughWrapsTruncationsAndGrowth) {
  for (std::uint64_t seed = 0; seed < (kSanitized ? 2 : 12); ++seed) {
    SCOPED_TRACE(seed);
    DenseScene scene(seed);
    scene.make_dense("x", seed % 2 == 0 ? kPage : 3 * detail::kLineBytes);
    std::vector<Column> columns;
    columns.reserve(3);
    for (int peer = 0; peer < 3; ++peer) columns.emplace_back(scene.join().table.find("x").value());
    const Column partner = scene.join().column("y", 64 * kPage);
    std::mt19937_64 random(seed);
    std::deque<std::pair<Position, std::string>> model;
    for (int step = 0; step < 400; ++step) {
      const Column& column = columns[random() % columns.size()];
      const std::string row = noise(random() % (random() % 8 == 0 ? 700 : 90), random());
      const Receipt receipt =
          random() % 8 == 0 ? append_all(std::array{column, partner}, bytes(row)) : column.append(bytes(row));
      if (receipt) model.emplace_back(receipt.position, row);
      if (receipt.is(Errc::column_full)) {
        model.erase(model.begin(), model.begin() + 1 + random() % model.size());
        truncate_all({&column, 1}, std::array{model.empty() ? kEveryRow : model.front().first}).value();
      }
      if (step == 300) column.domain().grow(2 * kPage).value();

      const Column& reader = columns[random() % columns.size()];
      Texts rows;
      std::string all;
      for (const auto& [position, contents] : model) all += rows.emplace_back(contents);
      const auto read = [&](const Range& range) { return reader.read(range); };
      ASSERT_EQ(read_to_the_end(read, {.max_bytes = 1 + random() % 1000}), rows);
      Guard guard = reader.domain().lock().value();
      std::string last(random() % 600, '\0');
      last.resize(read_last(guard, std::as_writable_bytes(std::span(last))).value());
      ASSERT_TRUE(all.ends_with(last));
    }
    EXPECT_THAT(scene.faults(), testing::IsEmpty());
  }
}

TEST(DenseColumns, ARowInATransactionTakesTheSameRoomWhicheverDomainDecides) {
  DenseScene scene;
  scene.make_dense("x");
  const Peer& peer = scene.join();
  const Column column = peer.column("x");
  column.append(bytes("first")).value();
  Guard rows = column.domain().lock().value(), plain = peer.table.domain("y", kPage)->lock().value();
  for (const bool truncates : {false, true}) {
    Transaction transaction;
    if (truncates) transaction.truncate(rows, bounds(rows)->tail);
    transaction.append(rows, bytes("8 bytes."));
    transaction.write(plain, 0, bytes("plain"));
    const Receipt receipt = transaction.commit();
    ASSERT_TRUE(receipt);
    EXPECT_EQ(bounds(rows)->tail - receipt.position, 5U);
  }
  EXPECT_THAT(rows_unlocked(column), ElementsAre("8 bytes."));
}

TEST(DenseColumns, TruncationErasesExactlyTheDroppedWords) {
  DenseScene scene;
  scene.make_dense("x");
  const Column column = scene.join().column("x");
  column.append(bytes("secret")).value();
  const Position second = column.append(bytes("kept")).position;
  truncate_all({&column, 1}, std::array{second}).value();
  const detail::Line line = read_line(scene.world.memory(), scene.entry("x").extent.address);
  EXPECT_THAT(std::span(line).first(second), testing::Each(0));
  EXPECT_THAT(rows_unlocked(column), ElementsAre("kept"));
}

TEST(DenseColumns, ReadsTellDamageFromTheInsideOfARow) {
  DenseScene scene;
  scene.make_dense("x");
  const Column column = scene.join().column("x");
  for (const char* row : {"first", "second", "third"}) column.append(bytes(row)).value();
  EXPECT_TRUE(column.read({.from = 4}).is(Errc::invalid_argument));
  const detail::Address address = scene.entry("x").extent.address;
  detail::Line line = read_line(scene.world.memory(), address);
  line[5] ^= 1;
  write_line(scene.world.memory(), address, line);
  EXPECT_TRUE(column.read({.from = 3}).is(Errc::corrupt));
  const Rows rest = column.read({.from = 3, .skip_damage = true}).value();
  EXPECT_THAT(rest.skipped, ElementsAre(Bounds{3, 6}));
  EXPECT_EQ(as_text(rest[0]), "third");
  Guard guard = column.domain().lock().value();
  std::array<std::byte, 8> last{};
  EXPECT_TRUE(read_last(guard, last).is(Errc::corrupt));
}

TEST(DenseColumns, ACrashedAppendIsWholeOrAbsentAndSparesItsNeighbour) {
  for (const sim::Fate fate : kFates) {
    at_every_step([&](std::uint64_t step) {
      DenseScene scene(step);
      scene.make_dense("x");
      Peer& writer = scene.join();
      scene.join();
      const Column mine = writer.column("x"), other = scene.join().column("x");
      mine.append(bytes("one")).value();
      other.append(bytes("two")).value();
      const bool struck = scene.crash(writer, step, fate, [&] { std::ignore = mine.append(bytes("three")); });
      other.append(bytes("four")).value();
      EXPECT_THAT(rows_unlocked(other), testing::AnyOf(ElementsAre("one", "two", "four"),
                                                       ElementsAre("one", "two", "three", "four")));
      return struck;
    });
  }
}

TEST(DenseColumns, RetentionTakesNoFalseFrameForAHead) {
  for (std::uint64_t limit = 1024; limit < 1024 + 2 * 256; limit += 24) {
    DenseScene scene;
    scene.make_dense("x");
    const Column column = scene.join().column("x");
    column.keep({.bytes = limit}).value();
    const FrameHome home = home_of(scene.world.layout(), scene.entry("x"));
    for (int row = 0; row < 12; ++row) {
      column.append(bytes(row_with_a_false_frame(home, column.bounds()->tail))).value();
      ASSERT_EQ(column.bounds()->head % kDense.start_units(), 0U) << limit;
    }
  }
}

}  // namespace
}  // namespace fablock::test
