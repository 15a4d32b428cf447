// Plain values of every type, and Arrow arrays that are not what they should be.
#include <cmath>

#include "dataset/numbers.hpp"
#include "tests/column/scene.hpp"
#include "tests/dataset/ids.hpp"

namespace fablock::test {
namespace {

using testing::HasSubstr;

// What comes back, or why it was refused.
std::string through(const std::string& type, const Value& value) {
  Scene scene;
  const Dataset dataset = Dataset::open(scene.join().table, "x", {{"v", type}}, kMinDatasetBytes).value();
  if (const Receipt receipt = dataset.append({value}); !receipt) return refusal(receipt);
  return dataset.snapshot()->scan().next()->value().text(0, 0);
}

TEST(DatasetValues, EachTypeTakesItsExtremesAndShowsThemAsText) {
  using Limits = std::numeric_limits<std::int64_t>;
  const std::vector<std::tuple<std::string, Value, std::string>> cases{
      {"int8", -128, "-128"},
      {"int64", Limits::min(), "-9223372036854775808"},
      {"uint16", 65535, "65535"},
      {"uint64", ~std::uint64_t{0}, "18446744073709551615"},
      {"float16", 65504.0, "65504"},
      {"float32", 0.1, "0.1"},
      {"float64", 3, "3"},
      {"float16", -2048, "-2048"},
      {"float32", 1 << 24, "16777216"},
      {"float64", Limits::min(), "-9223372036854775808"},
      {"bool", true, "true"},
      {"date32", -1, "1969-12-31"},
      {"date32", 2'000'000'000, "5477784-01-06"},
      {"date64", 951'782'400'000, "2000-02-29"},
      {"timestamp[s]", 86'399, "1970-01-01T23:59:59"},
      {"timestamp[us, tz=Asia/Tokyo]", -1, "1969-12-31T23:59:59.999999Z"},
      {"timestamp[ns]", Limits::min(), "1677-09-21T00:12:43.145224192"},
      {"decimal32(9, 2)", "-9999999.99", "-9999999.99"},
      {"decimal64(5,3)", "+.0500", "0.050"},
      {"decimal32(9, 2)", bytes("9.9\x01"), "205246.01"},
      {"decimal128(10, 2)", 7, "7.00"},
      {"decimal128(3, -2)", "12300", "12300"},
      {"decimal256(76, 0)", "-99999999999999999999999999999999999999999999",
       "-99999999999999999999999999999999999999999999"},
      {"large_string", "naïve", "naïve"},
      {"binary", bytes("\xff\x01"), "ff01"},
      {"fixed_size_binary[2]", bytes("ab"), "6162"},
      {"null", {}, ""}};
  for (const auto& [type, value, shown] : cases) EXPECT_EQ(through(type, value), shown) << type;
}

TEST(DatasetValues, AValueThatWouldChangeIsRefused) {
  const std::vector<std::pair<std::string, Value>> cases{
      {"int8", 128},
      {"uint8", -1},
      {"int64", ~std::uint64_t{0}},
      {"int32", 1.0},
      {"int32", true},
      {"bool", 1},
      {"float32", 1e39},
      {"float16", 65520.0},
      {"float16", 2049},
      {"float16", 65536},
      {"float32", -(1 << 24) - 1},
      {"float32", (std::int64_t{1} << 60) + 1},
      {"float64", (std::int64_t{1} << 53) + 1},
      {"float64", std::numeric_limits<std::int64_t>::max()},
      {"float64", ~std::uint64_t{0}},
      {"decimal32(4, 2)", "100"},
      {"decimal32(4, 2)", "0.001"},
      {"decimal32(4, 2)", "1e2"},
      {"decimal32(4, 2)", "."},
      {"decimal32(4, 2)", 0.5},
      {"decimal32(4, 2)", bytes("9.99")},
      {"date64", 1234},
      {"string", "\xc0\x80"},
      {"string", "\xed\xa0\x80"},
      {"string", "\xe2\x82"},
      {"string", bytes("a")},
      {"binary", "a"},
      {"fixed_size_binary[2]", bytes("abc")},
      {"null", 0}};
  for (const auto& [type, value] : cases)
    EXPECT_THAT(through(type, value), HasSubstr("column 'v', of type " + type + ", cannot hold"));
}

TEST(DatasetValues, EveryHalfComesBackAndTiesGoToTheEvenOne) {
  for (std::uint32_t half = 0; half <= 0xFFFF; ++half) {
    const double value = detail::from_half(half);
    ASSERT_TRUE(std::isnan(value) ? (half & 0x7FFF) > 0x7C00 : detail::to_half(value) == half) << half;
  }
  EXPECT_EQ(detail::from_half(1), std::ldexp(1, -24));
  EXPECT_EQ(detail::from_half(detail::to_half(2049)), 2048);
  EXPECT_EQ(detail::from_half(detail::to_half(2051)), 2052);
}

TEST(DatasetValues, AMalformedArrayIsRefusedByItsColumnAndLeavesNothing) {
  Scene scene;
  const Dataset dataset = samples(scene.join().table, kMinDatasetBytes);
  const auto spoiled = [&](auto spoil) {
    sim::SampleBatch batch(0, 4);
    spoil(std::span(batch.array.children, 3));
    return refusal(dataset.append(batch.schema, batch.array));
  };
  static constexpr std::array<std::int32_t, 8> kFalling{0, 0, 0, 0, 2, 1, 2, 2};
  static constexpr std::uint8_t kOneNull = 0b11101111;
  EXPECT_THAT(spoiled([](auto columns) { columns[1]->buffers[1] = kFalling.data(); }),
              HasSubstr("'name' has a malformed"));
  EXPECT_THAT(spoiled([](auto columns) { columns[1]->buffers[2] = "...\xff......"; }),
              HasSubstr("'name' cannot hold text"));
  EXPECT_THAT(spoiled([](auto columns) { columns[0]->buffers[0] = &kOneNull; }),
              HasSubstr("'id' cannot hold a null"));
  EXPECT_THAT(spoiled([](auto columns) { columns[2]->buffers[1] = nullptr; }),
              HasSubstr("'flag' has a malformed"));
  EXPECT_THAT(spoiled([](auto columns) { --columns[2]->length; }),
              HasSubstr("'flag' has an array that does not match"));
  EXPECT_THAT(refusal(dataset.append({1, "a"})), HasSubstr("2 values for 3 columns"));
  EXPECT_THAT(refusal(dataset.append({{}, "a", true})), HasSubstr("'id', of type int64, cannot hold a null"));
  EXPECT_EQ(dataset.bounds().value(), RowRange{});
}

// Each of these is a sound array of some other type, or has lost its nulls.
TEST(DatasetValues, AnArrayThatIsNotLaidOutAsItsSchemaSaysIsRefused) {
  Scene scene;
  const Dataset dataset = samples(scene.join().table, kMinDatasetBytes);
  sim::SampleBatch other(0, 4);
  const std::vector<std::function<void(ArrowArray*&)>> changes{
      [&](ArrowArray*& ids) { ids->dictionary = other.array.children[1]; },
      [&](ArrowArray*& ids) { ids->n_children = 1, ids->children = other.array.children; },
      [](ArrowArray*& ids) { ids->null_count = 1; },
      [](ArrowArray*& ids) { ids->buffers = nullptr; },
      [](ArrowArray*& ids) { ids->offset = std::numeric_limits<std::int64_t>::max(); },
      [](ArrowArray*& ids) { ids = nullptr; }};
  for (const auto& change : changes) {
    sim::SampleBatch batch(0, 4);
    change(batch.array.children[0]);
    EXPECT_THAT(refusal(dataset.append(batch.schema, batch.array)),
                HasSubstr("'id' has an array that does not match"));
  }
  EXPECT_EQ(dataset.bounds().value(), RowRange{});
}

TEST(DatasetValues, OneDatasetsStreamIsAnothersAppend) {
  Scene scene;
  const Table table = scene.join().table;
  const Dataset source = samples(table, 64 << 10);
  append_samples(source, 0, 999).value();
  append_singly(source, 999, 1010);
  ArrowArrayStream stream{};
  source.snapshot({.columns = {{"flag", "id", "name"}}, .from = 5})->export_to(stream);
  const Dataset copy = samples(table, 64 << 10, "copy");
  copy.append(stream).value();
  stream.release(&stream);
  EXPECT_EQ(ids_in(copy), ids_from(5, 1010));
}

}  // namespace
}  // namespace fablock::test
