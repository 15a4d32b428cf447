// The inside of a Store, for store.cpp, store_checkpoints.cpp and store_maintenance.cpp alone.
#pragma once

#include <utility>

#include "server/core/checkpoint.hpp"
#include "server/core/checkpoint_pace.hpp"
#include "server/core/log.hpp"
#include "server/core/log_growth.hpp"
#include "server/core/recovery.hpp"

namespace fablock::detail::server {

// As a ledger has it.
inline std::uint32_t fault_number(std::optional<Fault::Kind> fault) {
  return fault ? static_cast<std::uint32_t>(*fault) : 0;
}

class Store::Parts : public Log::Listener {
 public:
  // Room for the largest entry, twice.
  static constexpr std::uint64_t kSpareLogBlocks = 2 * kMaxPayloadBytes / kBlockContentBytes + 8;

  Parts(EventLoop& loop, Disk& disk, const StoreOptions& options, Store::Listener& listener)
      : loop(loop),
        disk(disk),
        options(options),
        listener(listener),
        found(recover(disk, area, ledger_record, options)),
        hard_state(hard_state_record.load().value_or(Bytes())),
        pages(std::in_place, disk, area, ledger.root, page_budget(), *options.page_memory),
        machine(*pages, this->options.label, options.stripe, std::move(found.state)) {
    std::exchange(found.carried_directories, Carry(CarryOf::directories)).put_into(*pages);
    const Carry carried = std::exchange(found.carried_pages, Carry(CarryOf::pages));
    pages->redo([&] {
      carried.put_into(*pages);
      for (const Entry& entry : found.unwritten) machine.redo(entry);
    });
    found.unwritten = {};
    if (!fault && !pages->damage().empty()) fault = {Fault::Kind::damaged, pages->damage().front()};
  }

  void start();
  void make_mark();
  void keep_watching();
  // False, with a fault raised, if the disk may no longer be used.
  bool look_at_disk();
  std::uint64_t pages_left();
  void raise(Fault found_now);
  void tidy();
  void after_use();

  // Runs the step once no job is under way, and no checkpoint waits to be.
  void when_quiet(Step step);
  // The log is empty and the pages are those in memory, at applied, from `done` on.
  void rebase(Fault::Kind fault_midway, std::optional<Fault::Kind> fault_after, Step done);
  void consider_checkpoint();
  // It carries nothing, unless it is allowed to.
  void begin_checkpoint(Step done);
  void consider_carrying();
  void record_growth();
  void consider_erasing(Time discarded_at);
  void launch_checkpoint();
  void write_piece();
  void end_piece(const Result<>& outcome);
  void retry_piece();
  bool in_a_hurry() const {
    return under_way->done || under_way->awaited || !awaiting_quiet.empty() || filling || cramped;
  }
  void end_checkpoint();
  void go_on();

  void on_flushed(std::optional<Position> last) override;
  void on_flush_failed(const Error& error) override;

  template <class T>
  T hastened(T limit) const {
    return limit * (100 - options.haste_percent) / 100;
  }
  MemoryLimits most_memory() const;
  void follow_share();
  std::size_t max_dirty_pages() const { return limits.changed / kPageBytes; }
  PageBudget page_budget() const { return {limits.cached / kPageBytes, max_dirty_pages()}; }
  // A checkpoint of a copy should be short, since the entries that come meanwhile stay in memory.
  std::size_t max_copied_bytes() const { return std::min(options.cache_bytes, limits.changed) / 4; }
  // As in CheckpointPace.
  double log_load() const {
    const std::uint64_t usable = log->blocks() / 8 * 7 - kSpareLogBlocks;
    return static_cast<double>(log->used_blocks()) / usable;
  }
  // Every busy page is copied as soon as a checkpoint begins. If those counted, it would begin far behind.
  double memory_load() const {
    return static_cast<double>(pages->unsaved_pages() - pages->copied_pages()) / max_dirty_pages();
  }
  double load() const { return std::max(log_load(), memory_load()); }
  double paced_load() const {
    return std::max(log_load(), memory_load() + under_way->pace.memory_set_aside());
  }

  EventLoop& loop;
  Disk& disk;
  const StoreOptions options;
  Store::Listener& listener;
  const Area area{options.label, options.stripe};
  TwinRecord ledger_record{disk, area.ledger_at(), area.seed()};
  TwinRecord hard_state_record{disk, area.hard_state_at(), area.seed()};

  MemoryLimits limits = most_memory();
  LogGrowth growth{loop, disk, area, options, [this] {
                     checkpoint_wanted |= !filling;
                     consider_checkpoint();
                   }};

  Recovery found;
  Ledger ledger = found.ledger;  // As on disk.
  std::optional<Fault> fault = found.fault;
  Position applied = ledger.position;
  Bytes hard_state;
  std::optional<Pages> pages;
  StateMachine machine;
  std::optional<Log> log;  // From start() on.

  struct UnderWay {
    Checkpoint checkpoint;
    Step done;
    CheckpointPace pace;
    bool awaits_log = true;
    bool paused = false;            // Between two pieces.
    bool awaited = false;           // By a write that lacks room.
    std::uint64_t carry_pages = 0;  // About the most that its carries take of the disk.
    Result<> outcome{};
  };
  std::unique_ptr<UnderWay> under_way;
  std::uint64_t pieces = 0;
  std::size_t carried_pages = 0;  // By the last checkpoint.
  std::optional<Error> checkpoint_trouble;
  bool checkpoint_wanted = false;
  std::optional<Time> discarded;  // First, since the last checkpoint began.
  bool unsummed = ledger.unsummed != 0;
  bool written = found.written;
  bool mapped = ledger.mapped != 0;
  bool ever_logged = found.unused_block != 0;
  bool wipe_waits = false;       // Its step is the last that awaits quiet.
  bool filling = false;          // A copy is coming in.
  std::size_t copied_bytes = 0;  // Of its pages, since the last checkpoint began.
  bool salvaging = false;
  bool stopping = false;
  std::deque<Step> awaiting_quiet;
  std::function<void(Result<>)> closed;

  RoomGauge gauge{disk};
  std::uint64_t promised = 0;
  bool cramped = false;  // As room() last found.
};

}  // namespace fablock::detail::server
