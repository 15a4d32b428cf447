// A mirror's copy of the stripe: its store, the tail of its log, and whether they can be trusted.
#pragma once

#include "server/core/lineage.hpp"
#include "server/core/store.hpp"
#include "server/mirror/messages.hpp"
#include "server/mirror/tail.hpp"
#include "server/mirror/tuning.hpp"

namespace fablock::detail::server::mirror {

// Why a mirror's log may not be what it acknowledged, beyond what the store knows.
enum class LogStatus : std::uint64_t {
  none,
  spare,     // It gave the log up for a copy. The other two had all that it had ever helped to commit.
  founder,   // In format 2 only: it was a lone server, and no other mirror has a copy yet.
  salvaged,  // A restore has rewritten it, and no other mirror has agreed to that yet.
};

// What a mirror writes down beside its log.
struct HardState {
  std::array<char, 8> magic{'m', 'i', 'r', 'r', 'o', 'r', '\n', 1};
  Ballot ballot;
  Starts starts{};
  LogStatus log_status = LogStatus::none;
  // Format 2 ends here. founding.hpp and group_reports.hpp have the rules for these.
  std::uint32_t founded = 0;
  std::uint32_t lost = 0;  // Its disk has had a fault or gone back, and it has not been whole since.

  bool operator==(const HardState&) const = default;
};

class Replica : private Store::Listener {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;

    // More may be stored, or may be applied, or a step of a copy has finished.
    virtual void on_progress() = 0;
    virtual void on_fault(const Fault& fault) = 0;
  };

  enum class State : std::uint8_t {
    intact,
    faulty,  // It is kept until a copy begins, since a restore may have to make do with it.
    wiping,
    copying,
    settling,  // The copy is complete, and on its way to the disk. Entries wait in the tail.
  };

  Replica(EventLoop& loop, Disk& disk, const StoreOptions& options, Listener& listener);

  Store& store() { return store_; }
  const Store& store() const { return store_; }
  State state() const { return state_; }
  bool has_log() const { return state_ == State::intact || state_ == State::settling; }
  // With no log it is empty, at position zero.
  const Tail& tail() const { return tail_; }
  Position stored() const { return stored_; }
  Index applied() const { return state_ == State::intact ? store_.applied().index : tail_.base().index; }
  Position remains() const { return has_log() ? tail_.last() : remains_; }
  bool damaged() const { return store_.fault() && store_.fault()->kind == Fault::Kind::damaged; }
  const WriteId& last_write_at_start() const { return last_write_; }

  const HardState& saved() const { return saved_; }
  // Calls `then` once this state is on disk, which may be at once.
  void save(const HardState& state, Step then);

  // It replaces whatever was there or after it, which must not be applied.
  void append(Entry entry);
  // False if it can apply nothing now.
  bool apply_next(Index committed);
  // Drops the entries that all three have, and more if they weigh too much. False if it dropped none.
  bool trim(Index committed, Index shared, std::size_t limit_bytes);

  // Counts as empty from now on, but the file stays as it is until a copy begins.
  void disown();
  void wipe();
  void put(const CopyPart& part, View body);
  std::uint64_t copied_bytes() const { return copied_bytes_; }
  // Applies the entries of a copy that memory has room for. Unless it is full then, gives how many of the
  // copy's bytes the leader may count as taken.
  std::optional<std::uint64_t> take_in_copy();

  // These two are as of the last tick.
  void tick();
  bool short_of_space() const { return short_of_space_; }
  // Its disk has no room for what it must write before it can store more.
  bool stuck() const { return state_ != State::wiping && store_.checkpoint_lacks_space(); }
  // Counting takes a while, so it is done only twice a second, and only while somebody asks.
  std::optional<Size> size() {
    size_wanted_ = true;
    return size_;
  }
  // For how long an entry has waited, with none stored meanwhile.
  Ticks disk_wait() const { return disk_wait_; }

  bool about_to_store() const { return !pending_.empty() && disk_wait_ == 0; }

  // Reads a little more of the file, until it has read it all, so that damage is found while the others are
  // sound.
  void scrub(std::size_t bytes);
  void scrub_again() { scrubbed_ = scrubbed_.value_or(0); }

  // For a restore: goes on from what remains, above `index`.
  void salvage(Index index, std::function<void(const std::vector<std::string>&)> done);

 private:
  struct Pending {
    Position position;
    bool overwritten = false;
  };

  void on_durable(Position last) override;
  void on_checkpoint() override { listener_.on_progress(); }
  void on_fault() override;

  HardState read_hard_state() const;
  bool has_mirrored_write() const;
  void write(const Entry& entry);
  void drop_log(State state);
  void apply_copied_entry();
  void finish_copy(Position position);

  Store store_;
  Listener& listener_;
  State state_ = State::intact;
  Tail tail_;
  WriteId last_write_;
  Position stored_, remains_;
  std::deque<Pending> pending_;
  HardState saved_, saving_;
  std::vector<Step>* last_waiters_ = nullptr;  // Those of the newest save, while it is under way.
  std::vector<Entry> stranded_;                // What a faulty one had yet to apply.
  std::optional<std::uint64_t> scrubbed_ = 0;  // The next page.
  bool scrubbing_ = false;
  bool short_of_space_ = false;
  Ticks disk_wait_ = 0, ticks_ = 0;
  std::optional<Size> size_;
  bool size_wanted_ = false, measuring_ = false;
  std::deque<Entry> copied_entries_;  // Not yet applied.
  Bytes copied_state_;
  std::uint64_t copied_bytes_ = 0;
};

}  // namespace fablock::detail::server::mirror
