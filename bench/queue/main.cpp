// The processor time for a row of 64 bytes, from submit() until its receipt has been taken, in one peer.
//
//   fablock-queue-costs PATH queue|visits COLUMNS ROWS_FOR_A_TICK ROWS
//
// With `queue` the rows are stored nowhere. With `visits` they go to a region whose accesses are free.
#include <ctime>
#include <filesystem>
#include <iostream>
#include <random>

#include "fablock/fablock.hpp"
#include "free_path.hpp"

namespace {

using namespace fablock;

constexpr int kRounds = 5;

struct Load {
  Receipts receipts;
  std::vector<const Column*> targets{};
  std::size_t rows_for_a_tick = 0;
  bench::FreePath* path = nullptr;
};

std::vector<const Column*> draw_zipf(const std::vector<Column>& columns, std::size_t count) {
  std::mt19937 random(count);
  std::discrete_distribution<std::size_t> rank(columns.size(), 0.5, static_cast<double>(columns.size()) + 0.5,
                                               [](double place) { return std::pow(place, -0.99); });
  std::vector<const Column*> drawn(count);
  std::ranges::generate(drawn, [&] { return &columns[rank(random)]; });
  return drawn;
}

// To count its instructions: valgrind --tool=callgrind --toggle-collect='*run_round*'
[[gnu::noinline]] void run_round(const Load& load) {
  const std::array<std::byte, 64> row{};
  std::vector<TaggedReceipt> taken;
  std::size_t sent = 0;
  for (std::size_t done = 0; done < load.targets.size(); taken.clear()) {
    for (const std::size_t end = std::min(sent + load.rows_for_a_tick, load.targets.size()); sent < end;
         ++sent)
      load.targets[sent]
          ->submit(row, {.room = kCloseTimeout, .receipts = &load.receipts, .tag = sent})
          .value();
    if (load.path != nullptr) load.path->tick();
    done += load.receipts.take(taken).value();
    for (const TaggedReceipt& each : taken) each.receipt.value();
  }
}

}  // namespace

int main(int count, char** words) try {
  if (count != 6)
    throw std::invalid_argument("usage: fablock-queue-costs PATH queue|visits COLUMNS ROWS_FOR_A_TICK ROWS");
  const bool stores = std::string_view(words[2]) == "visits";
  const auto domains = static_cast<std::uint32_t>(std::stoul(words[3]));
  const std::size_t rows = std::stoul(words[5]);
  FormatOptions shape{
      .peers = 4, .domains = domains, .size = 8UL << 30, .dead_after = std::chrono::minutes(1)};
  shape.profile = Profile::free;
  shape.backend = stores ? Backend::shim : Backend::direct;  // Valgrind cannot run the shim.
  Table::format(words[1], shape).value();
  {
    const Table table = Table::open(words[1]).value();
    std::vector<Column> columns;
    for (std::uint32_t rank = 1; rank <= domains; ++rank)
      columns.emplace_back(
          table.domain(std::to_string(rank), 4096 + (stores ? rows / rank * 192 : 0)).value());
    const Load load{Receipts(table), draw_zipf(columns, rows), std::stoul(words[4]),
                    stores ? nullptr : &bench::FreePath::of(table)};
    std::clock_t best = std::numeric_limits<std::clock_t>::max();
    for (int round = 0; round < kRounds; ++round) {
      const std::clock_t start = std::clock();
      run_round(load);
      best = std::min(best, std::clock() - start);
      for (const Column& column : columns) {
        if (stores) truncate_all(std::span(&column, 1)).value();
      }
    }
    std::cout << best * (1'000'000'000 / CLOCKS_PER_SEC) / rows << " ns\n";
  }
  std::filesystem::remove(words[1]);
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
