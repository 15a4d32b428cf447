// A cell that goes back in time harms the lock only after a long chain of chances, so it is searched alone.
#include <fmt/format.h>

#include "region/cell.hpp"
#include "sim/search/search.hpp"

namespace fablock::sim {
namespace {

using detail::Cell;

constexpr Address kLine = 0;
constexpr std::uint64_t kSalt = 1;
constexpr Seat kReaders = 2;
constexpr Life kWriterLives = 20;

// Among quick writes, four payloads in a row differ only in their quick bits. Otherwise every word differs
// each time, so that no mix of two payloads is another.
enum class Writes : std::uint8_t { whole, quick };
constexpr unsigned kLowBits = 2, kLowBitsAt = Cell::kQuickAt - 64;

Cell::Payload payload_for(Writes writes, std::uint64_t count) {
  if (writes == Writes::whole) return {count, ~count, count * 3};
  const std::uint64_t high = count >> kLowBits, low = count & detail::low_bits(kLowBits);
  return {high, (~high & detail::low_bits(kLowBitsAt)) | low << kLowBitsAt, high * 3 << Cell::kQuickBits};
}

std::uint64_t count_in(Writes writes, const Cell::Payload& payload) {
  return writes == Writes::whole ? payload[0] : payload[0] << kLowBits | payload[1] >> kLowBitsAt;
}

class CellTrial {
 public:
  CellTrial(const Trial& trial, Tally& tally, Writes writes)
      : world_({.seed = trial.seed, .hazard_one_in = 2, .timeline_events = trial.timeline_events}),
        tally_(tally),
        writes_(writes) {
    world_.make_pool({.seats = kReaders + 1, .stripe_bytes = 4096, .table_bytes = 4096});
    Cell(kLine, kSalt).post_first(world_.memory(), payload_for(writes_, 0));
    world_.on_step([this](Process& process, const Step& step) {
      const bool reader = process.number() < kReaders;
      if (reader && step.kind == Step::words && world_.random(2) == 0)
        process.spend(Duration(world_.random(2500)));
    });
  }
  ~CellTrial() { world_.shut_down(); }

  std::string run() {
    for (Seat seat = 0; seat < kReaders; ++seat) {
      Process& reader = world_.start_process();
      reader.spawn("reader", [this, &reader, seat] { read(*reader.pool()->attach(seat, 1)); });
    }
    for (Life life = 1; life <= kWriterLives && report_.empty(); ++life) {
      Process& writer = world_.start_process();
      writer.spawn("writer", [this, &writer, life] { write(*writer.pool()->attach(kReaders, life)); });
      writer.at_step(world_.random(400), [&writer] { writer.kill(); });
      world_.run_until([&] { return !writer.alive(); });
      world_.revoke(kReaders, life);
      world_.run_until([&] { return world_.revoked_through(kReaders) == life; });
      ++tally_.faults;
    }
    tally_.count_hazards(world_.hazards());
    return report_;
  }

 private:
  void write(detail::Fabric& fabric) {
    Cell cell(kLine, kSalt);
    cell.read(fabric);
    for (;;) {
      const std::uint64_t count = ++begun_;
      if (writes_ == Writes::whole || world_.random(4) == 0) {
        cell.post(fabric, payload_for(writes_, count));
      } else {
        const Cell::Change change = cell.next_quickly(payload_for(writes_, count));
        fabric.store(change.address, change.bytes);
        fabric.flush(change.address, change.bytes.size());
      }
      fabric.complete();
      at_least_ = count;
    }
  }

  void read(detail::Fabric& fabric) {
    Cell cell(kLine, kSalt);
    while (report_.empty()) {
      const std::uint64_t at_least = at_least_;
      const Cell::Payload payload = cell.read(fabric);
      const std::uint64_t count = count_in(writes_, payload);
      if (payload != payload_for(writes_, count) || count < at_least || count > begun_) {
        report_ = fmt::format("{}seed {}: a cell read as {:x} after write {:x}\n", world_.timeline(),
                              world_.seed(), fmt::join(payload, " "), at_least);
      }
      at_least_ = std::max(at_least_, count);
    }
  }

  World world_;
  Tally& tally_;
  const Writes writes_;
  std::uint64_t begun_ = 0;
  std::uint64_t at_least_ = 0;  // The latest write that has finished or been read.
  std::string report_;
};

}  // namespace

void run_cells(const Trial& trial, Tally& tally) {
  judge(trial, [&] {
    ++tally.runs;
    const std::string report = CellTrial(trial, tally, Writes::whole).run();
    return report.empty() ? CellTrial(trial, tally, Writes::quick).run() : report;
  });
}

void search_cells(Workers& workers, std::uint64_t first_seed, std::uint64_t runs) {
  workers.for_each(runs, [&](std::uint64_t index, Tally& tally) {
    run_cells({"cells", "one", first_seed + index}, tally);
  });
}

}  // namespace fablock::sim
