// Times the direct back end's batches, on one core: fablock-direct-costs PATH
#include <algorithm>
#include <filesystem>
#include <iostream>

#include "fablock/fablock.hpp"
#include "fabric/batch_stream.hpp"
#include "table/open_domain.hpp"

namespace {

using namespace fablock;
using Clock = std::chrono::steady_clock;

// The best of many rounds, each of which handles `count` things.
void report(const char* name, std::size_t count, const std::function<void()>& round,
            const std::function<void()>& tidy) {
  Clock::duration best = Clock::duration::max();
  for (int turn = 0; turn < 300; ++turn) {
    const Clock::time_point start = Clock::now();
    round();
    best = std::min(best, Clock::now() - start);
    tidy();
  }
  std::cout << name << ": " << best / std::chrono::nanoseconds(1) / count << " ns\n";
}

void time_rows(const Column& column, const char* name, std::size_t count, std::size_t size) {
  const std::vector<std::byte> row(size, std::byte{1});
  const std::vector<std::span<const std::byte>> rows(count, row);
  const auto write = [&] {
    if (const Receipt receipt = column.submit(rows)->wait().value(); receipt.error)
      throw Error(*receipt.error);
  };
  report(name, count, write, [&] { truncate_all(std::span(&column, 1)).value(); });
  write();
  report(
      "  and to read it", count, [&] { column.read().value(); }, [] {});
}

void time_batch(const Domain& domain, const char* name, std::size_t distance) {
  constexpr std::size_t kLines = 60;
  const Guard guard = domain.lock().value();
  detail::Holding& holding = *detail::Access::holding(guard);
  detail::AccessBatch batch(holding.tenure().member->pool.spec(), 0);
  for (std::size_t line = 0; line < kLines; ++line)
    batch.write(holding.entry().extent.address + line * distance, detail::kLineBytes);
  const auto stream = open_stream(holding.fabric(), 0);
  report(
      name, kLines, [&] { stream->post(batch); }, [] {});
}

}  // namespace

int main(int count, char** words) try {
  if (count != 2) throw std::invalid_argument("usage: fablock-direct-costs PATH");
  FormatOptions shape{.peers = 4, .domains = 4, .size = 1 << 30, .dead_after = std::chrono::minutes(1)};
  shape.backend = Backend::direct;
  Table::format(words[1], shape).value();
  {
    const Table table = Table::open(words[1]).value();
    const Column column(table.domain("rows", 1 << 20).value());
    time_rows(column, "a row of 64 B, alone", 1, 64);
    time_rows(column, "a row of 64 B, of 64 in a call", 64, 64);
    time_rows(column, "a row of 1 KiB, of 64 in a call", 64, 1024);
    time_rows(column, "a row of 64 KiB, alone", 1, 65536);
    const Domain wide = table.domain("wide", 256 << 20).value();
    time_batch(wide, "a line of a batch, 4 KiB apart", 4096 + 64);
    time_batch(wide, "a line of a batch, 2 MiB apart", (2 << 20) + 64);
  }
  std::filesystem::remove(words[1]);
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
