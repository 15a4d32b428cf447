// The cells of the table that are expected to fail. Each names its file in journal/bugs.
#include "tests/calls/table.hpp"

namespace fablock::test {
namespace {

struct Known {
  std::string bug;
  std::string trouble;
  Breaches::Promise promise;
  Texts calls;
};

std::vector<Known> known_breaches() {
  using enum Breaches::Promise;
  return {
      {"refused-dataset-leaves-its-name", "FullDisk", kTellsTheTruth, {"Dataset::open"}},
  };
}

}  // namespace

void Breaches::judge(const PublicCall& row) const {
  const std::string_view test = testing::UnitTest::GetInstance()->current_test_info()->name();
  std::map<Promise, std::string> unexpected = found_;
  for (const Known& known : known_breaches()) {
    if (!test.starts_with(known.trouble + '/') || std::ranges::count(known.calls, row.name) == 0) continue;
    EXPECT_EQ(unexpected.erase(known.promise), 1) << known.bug << " no longer shows here";
  }
  for (const auto& [promise, example] : unexpected) ADD_FAILURE() << row.name << ": " << example;
}

}  // namespace fablock::test
