// All that a server keeps of one stripe: a log, the state machine that its entries drive, and the checkpoints
// that let the log be trimmed. copy.hpp, scrubber.hpp and salvage.hpp have what is done to it as a whole.
//
// Invariants:
//   1. The region's pages in the file change only at a checkpoint, and only by entries that were committed.
//   2. Every stored byte is under a checksum. Nothing that rests on a damaged byte is answered or
//   checkpointed.
//   3. Opening writes nothing, so a disk that is refused stays as it was.
#pragma once

#include <memory_resource>
#include <optional>

#include "fabric/file/label.hpp"
#include "server/core/column_lines.hpp"
#include "server/core/fault.hpp"
#include "server/core/room.hpp"
#include "server/core/shares.hpp"
#include "server/core/stripe_view.hpp"

namespace fablock::detail::server {

class StateMachine;
class StripeMarks;
struct State;

struct StoreOptions {
  Label label;
  std::uint32_t stripe = 0;
  bool memory = false;     // An entry counts as durable once it is written, unless it revokes or restores.
  std::uint64_t boot = 1;  // Not 0, and different after each power loss.
  std::uint64_t home = 0;  // Tells the file from its copies.
  bool moved = true;       // A copy is no fault, and neither is a missing mark.
  std::size_t cache_bytes = std::size_t{256}
                            << 20;  // Of pages as they are on disk, and as many of changed ones.
  // Checkpoints begin this much sooner, so that mirrors' disks are not all busy at once.
  unsigned haste_percent = 0;
  std::pmr::memory_resource* page_memory = std::pmr::new_delete_resource();
  // With these, which must outlive it, it uses only as much of that memory as its load and its share allow.
  const Shares* shares = nullptr;
  // Hears how much memory its pages are likely to come to, if that is much.
  std::function<void(std::size_t)> expect_pages = [](std::size_t) {};
  bool log_grows = false;  // As in log_growth.hpp.
  ColumnLines column_lines = ColumnLines::in_table_of(label.spec);
  // They must outlive the store. Without them, an old disk passes.
  StripeMarks* marks = nullptr;
  // Hears of each entry before it is applied. For checkers.
  std::function<void(const Entry&)> note_apply{};
  std::function<void(const Entry&)> note_append{};  // The same, before it is logged.
  // Is called twice a second, and throws if the disk may no longer be used.
  Step watch{};
  std::uint64_t table_id = 0;  // As the file's stamp has it, for a mirror that has no file yet.
  // Where a file's access says who may connect, a mirror whose file is new takes that of the one that fills
  // it.
  std::function<Bytes()> describe_access = [] { return Bytes(); };
  std::function<void(View)> take_access = [](View) {};
};

// Of a stripe, in pages.
struct Size {
  std::uint64_t in_file = 0;
  std::uint64_t to_come = 0;  // What checkpoints have yet to add.
};

class Store {
 public:
  // It is called from the loop, never from inside a call of the store.
  class Listener {
   public:
    virtual ~Listener() = default;

    // This entry and all that were appended before it are on disk. It may have been overwritten since.
    virtual void on_durable(Position last) = 0;
    // A checkpoint has ended or gone further, so crowded(), congested() or may_apply() may have changed.
    // It is also called when a copy's next pages have been read ahead.
    virtual void on_checkpoint() = 0;
    // fault() has appeared.
    virtual void on_fault() = 0;
  };

  // Gives a disk that has only the region's pages a stripe at kFirstPosition, with nobody revoked. It blocks.
  static void create(Disk& disk, const StoreOptions& options, std::size_t log_bytes);
  // The same for a region with a past, which may have left a fault. It goes on after the `entries` that a
  // server of version 1 logged, or the `visits` of peers that had it mapped.
  static void create(Disk& disk, const StoreOptions& options, std::size_t log_bytes, const State& state,
                     std::optional<Fault::Kind> fault, Index entries = 0, Index visits = 0);

  // Reads the last checkpoint and the log. What is wrong with them shows in fault().
  Store(EventLoop& loop, Disk& disk, const StoreOptions& options, Listener& listener);
  ~Store();

  const StoreOptions& options() const;
  const StripeView& view() const { return view_; }
  // Look after applying or reading, which may find damage. While there is one, nothing is checkpointed.
  const std::optional<Fault>& fault() const;
  // Whether a client's write to this stripe has been logged or applied here, since it was last wiped.
  bool written() const;
  // Whether what it has was used by path before it was served.
  bool was_mapped() const;
  // Gives it the fault `old_disk`, which a restart does not clear. It blocks.
  void condemn(std::string why);
  // For a restore that has begun without a salvage: from now on the file outranks those before it.
  void take_restore_number();
  // The entries after applied() that the log had on opening. They may not be committed.
  std::vector<Entry> take_unapplied();
  // Records a start, and makes sure that what was read is on disk. It blocks, and may throw. Until then the
  // store can only be read and applied to.
  void start();
  // Checkpoints everything that is applied, and records a clean stop.
  void close(std::function<void(Result<>)> done);

  // The log. An entry at or below the last one's index overwrites the suffix from there.
  void append(Entry entry);
  // True while the disk lags or is full. A leader should propose nothing, and a follower may take no entries.
  bool congested() const;
  // The checkpoint is not keeping up, so only heartbeats and revocations should be logged for now.
  bool crowded() const;
  // It has as many changed pages as it should keep, and a checkpoint is writing some of them.
  bool memory_is_full() const;
  const MemoryLimits& memory_limits() const;
  bool log_is_growing() const;
  // Grows while checkpoints get anywhere.
  std::uint64_t checkpoint_pieces() const;

  // A small record of the Consensus's own, of up to 4,000 bytes. It is empty in a new store, and if damaged.
  View hard_state() const;
  // It reaches the disk before any entry that is appended later, with --memory too.
  void save_hard_state(Bytes state, Step saved);

  // The state machine. Entries are applied in order, once they are committed and appended, durable or not.
  // If may_apply() is false for the next one, wait for on_durable() or on_checkpoint().
  bool may_apply(Index index) const;
  void apply(const Entry& entry);
  Position applied() const;
  Position checkpointed() const;
  StateMachine& machine();
  const StateMachine& machine() const;
  // Call it after reading the machine's words. It bounds the cache, and turns damage into a fault.
  void tidy();
  // As in Disk, but the second call waits on a worker.
  bool reads_may_wait() const;
  void read_ahead(std::vector<std::uint64_t> pages, Step done);

  // Why nothing can be logged for now, which is that the disk is full.
  std::optional<Error> lack_of_space() const;
  // For pages that are not stored yet.
  Room room();
  // How many of those the entries need that a leader has yet to apply. The file's other stripes hear of it.
  void promise_pages(std::uint64_t pages);
  bool short_of_space() { return room().pages < Room::kFew; }
  // Until such a checkpoint ends, room() counts the pages that it has written twice.
  bool checkpoint_is_going_on() const;
  void hurry_checkpoint();
  // Whether another stripe is being served from its file.
  bool shares_its_disk() const;
  DiskUse disk_use() const;
  // Then it stores nothing more, a truncation included, until there is room or it is wiped.
  bool checkpoint_lacks_space() const;
  // It gives nothing if the disk fails.
  void measure(std::function<void(std::optional<Size>)> done);

 private:
  friend class StoreMaintenance;
  class Parts;

  std::unique_ptr<Parts> parts_;
  StripeView view_{*this};
};

}  // namespace fablock::detail::server
