// A drop is cut short at each of its round trips. If it was committed, its rows are erased with no more
// calls.
#include "fablock/dataset.hpp"
#include "fablock/raw.hpp"
#include "tests/steward/steward_scene.hpp"

namespace fablock::test {
namespace {

enum class Call : std::uint8_t { under_a_guard, of_two_columns, transaction, of_a_dataset };

class CutTruncation {
 public:
  explicit CutTruncation(Call call) : call_(call) {
    if (call == Call::of_a_dataset) {
      dataset_ = Dataset::open(table_, "a", {{"text", "string"}}, kMinDatasetBytes).value();
      dataset_->append({"secret"}).value();
      return;
    }
    for (const char* name : {"a", "b"}) {
      columns_.emplace_back(table_.domain(name, kPage).value()).append(bytes("secret")).value();
      if (call == Call::under_a_guard) break;
    }
  }

  bool drop() const {
    if (dataset_) return bool(dataset_->drop_before(1, 1s));
    if (call_ == Call::of_two_columns) return bool(fablock::truncate_all(columns_, {}, 1s));
    std::vector<Domain> domains;
    for (const Column& column : columns_) domains.push_back(column.domain());
    Result<std::vector<Guard>> guards = lock_all(domains, 1s);
    if (!guards) return false;
    if (call_ == Call::under_a_guard) return truncate(guards->front()) && guards->front().unlock();
    Transaction transaction;
    for (Guard& guard : *guards)
      transaction.truncate(guard, columns_.front().positions_for(std::strlen("secret")));
    return transaction.commit() && guards->front().unlock() && guards->back().unlock();
  }

  // A reader takes no lock, and so repairs nothing.
  bool is_committed() const {
    if (!dataset_) return scene.rows("a").empty();
    return dataset_->snapshot()->count().value() == 0;
  }
  bool has_secret() {
    detail::Fabric& memory = scene.world.memory();
    return std::ranges::any_of(Texts{"a", "b"}, [&](const std::string& name) {
      const auto entry = detail::find_domain(memory, scene.world.layout(), name);
      std::string all(entry ? entry->extent.size : 0, '\0');
      if (entry) memory.load(entry->extent.address, std::as_writable_bytes(std::span(all)));
      return all.find("secret") != std::string::npos;
    });
  }

  StewardScene scene{{.servers = {{.round_trip = 2ms}}},
                     {.peers = 4, .domains = 4, .size = 256 << 20, .dead_after = 20s}};
  sim::Process& caller = scene.world.start_process();

 private:
  const Call call_;
  const Table table_ = caller.open().value();
  std::vector<Column> columns_;
  std::optional<Dataset> dataset_;
};

void expect_erased_after_each(Call call, detail::Duration wait,
                              const std::function<void(CutTruncation&)>& fault) {
  int checked = 0;
  for (detail::Duration after{};; after += 2ms) {
    SCOPED_TRACE(detail::text("call ", int(call), ", cut after ", after / 1ms, " ms"));
    CutTruncation cut(call);
    sim::World& world = cut.scene.world;
    bool is_cut = false, succeeded = false;
    world.at(world.now() + after, [&] { is_cut = true, fault(cut); });
    const auto task = cut.caller.async([&] { succeeded = cut.drop() && !is_cut; });
    world.run_for(wait);
    if (succeeded) break;
    if (!cut.is_committed()) continue;
    EXPECT_FALSE(cut.has_secret());
    ++checked;
  }
  EXPECT_GT(checked, 0);
}

void expect_erased_after_each_stall(Call call) {
  expect_erased_after_each(call, 7s, [](auto& cut) { cut.scene.world.servers().server(0).pause_for(5s); });
}

TEST(CutTruncationIsNeverErased, AfterAStallUnderAGuard) {
  expect_erased_after_each_stall(Call::under_a_guard);
}

TEST(CutTruncationIsNeverErased, AfterAStallOfTwoColumns) {
  expect_erased_after_each_stall(Call::of_two_columns);
}

TEST(CutTruncationIsNeverErased, AfterAStallInATransaction) {
  expect_erased_after_each_stall(Call::transaction);
}

TEST(CutTruncationIsNeverErased, AfterAStallOfADataset) {
  expect_erased_after_each_stall(Call::of_a_dataset);
}

TEST(CutTruncationIsNeverErased, AfterADeathInATransaction) {
  expect_erased_after_each(Call::transaction, 1500ms, [](CutTruncation& cut) {
    cut.caller.kill();
    cut.caller.revoke();
  });
}

}  // namespace
}  // namespace fablock::test
