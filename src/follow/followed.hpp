// One column or dataset of a follower.
#pragma once

#include "column/unlocked.hpp"
#include "fablock/follow.hpp"
#include "follow/dataset_news.hpp"
#include "platform/prefetch.hpp"

namespace fablock::detail {

struct ReaderOf : DatasetReader {
  explicit ReaderOf(std::shared_ptr<DatasetSource> source) : DatasetReader(std::move(source)) {}
};

// What all of a follower's domains are read through.
struct Onlooker {
  Onlooker(Platform& platform, std::shared_ptr<Pool> its_pool);

  // Those names' entries, in a few round trips however many there are.
  std::vector<std::optional<DomainEntry>> find_all(std::span<const std::string_view> names) const;
  // Calls `job` with each number below `count`. Over a network the calls share their round trips. They keep
  // the thread's deadline, and the first error is thrown.
  void for_each(std::size_t count, const std::function<void(std::size_t)>& job) const;
  // Calls `see(number, line)` with a fresh read of `address_of(number)` for each number below `count`.
  void read_lines(std::size_t count, const std::function<Address(std::size_t)>& address_of,
                  const std::function<void(std::size_t, const Line&)>& see) const;

  Platform& platform;
  const std::shared_ptr<Pool> pool;
  const std::shared_ptr<Fabric> fabric;
  const Layout layout;
  const bool over_network;
};

class Followed : public std::enable_shared_from_this<Followed> {
 public:
  // What its record was last judged to need.
  enum class Standing : std::uint8_t {
    settled,      // All that it tells of has been given.
    unread,       // It has to be read again.
    behind,       // The frames up to `fetch_to` are all its news.
    torn,         // Those have been given, but a write of it has not finished.
    in_a_phase,   // Those have been given, but its owner may have had another column commit one more.
    unconfirmed,  // The catalogue must say whether the entry still holds.
    doubted,      // The same, and it takes more than one line to tell.
    slow,         // Only an ordinary read can tell.
  };

  // It reads a dataset's schema.
  Followed(const Onlooker& onlooker, const DomainEntry& entry, std::uint64_t from);

  // As the last ordinary read found it.
  const DomainEntry& entry() const { return entry_; }
  // A busy follower comes back to a domain long after the processor's cache has lost it. Asking for many
  // ahead of their use lets those misses overlap.
  void prefetch() const { detail::prefetch(*this); }
  Ring ring() const { return {*onlooker_.fabric, onlooker_.layout, entry(), onlooker_.pool.get()}; }
  // Where its unread frames start. In a dataset that is known only after an ordinary read.
  std::optional<Position> position() const { return dataset_ ? dataset_->position_of(next) : next; }
  // Whether the frames from there up to that record's tail are its next rows, if the entry still holds.
  bool has_plain_frames(const Record& record) const;
  // Whether that record has only a tail. If not, its owner is at work, and those frames may not be all.
  static bool is_bare(const Record& record) { return record.cargo.value == tail_of(record.cargo); }
  // Whether a growth or a deletion may lie between that record and the last look at the catalogue.
  bool needs_the_catalogue(const Record& record) const;

  // The entry holds for `record`, so its frames may be fetched.
  void note_confirmed() {
    fetch_to = told_to = tail_of(record.cargo);
    standing = Standing::behind;
  }

  // How many bytes of frames are known to be there, and how many are known or said to be.
  std::uint64_t committed_bytes() const { return bytes_up_to(fetch_to); }
  std::uint64_t wanted_bytes() const;
  // What a dataset's frames need beside them. It must be read after them.
  ReadSlot add_companion(AccessBatch& batch) const;
  // Gives the rows among bytes that were read from position(), after a record that shows `fetch_to`.
  void take_frames(Bytes frames, Bytes companion, std::vector<Update>& news);

  // As the public calls read, in several round trips. It fails only if that may be tried again.
  std::optional<Update> read_slowly(std::size_t max_bytes, Time deadline);
  // If so, read_slowly() may give what it read before `last_line`.
  bool has_news_in_hand() const { return in_hand_ != nullptr; }
  // Only this moves the cursor, and only once the update is in `news`. An error that leaves the cursor where
  // it is ends the following.
  void give(Update&& update, std::vector<Update>& news);
  // Only for a dataset.
  RowNumber first_row_kept(Time deadline) const;
  // The tail in `last_line`, or kMaxPosition if that cannot be read.
  Position recorded_tail();

  std::uint64_t next;
  Cell cell;
  Line last_line{};       // Of the record.
  Record record;          // What that was last judged to say.
  bool is_whole = false;  // No write of it was under way.
  Time changed_at{};
  Standing standing = Standing::unread;
  std::optional<Epoch> found_at;  // The entry was still true after a record of this epoch.
  Position fetch_to = 0;          // Frames up to here are committed, and lie where the entry says.
  Position told_to = 0;           // Where the news says that they end. It is only a guess.
  std::uint64_t frame_bytes = 0;  // Of the last frame that a fetch cut short.

  // What the news has said since its record was read.
  enum class Told : std::uint8_t { nothing, growth, change };
  Told told = Told::nothing;
  bool is_open = false;                        // It is in its stripe's list of those that need work.
  std::uint64_t fetched_in = 0, given_in = 0;  // The last looks that did so.
  Time read_slowly_at{};
  std::uint8_t probes_owed = 0;
  bool shares_rows = false;  // Its head line has said that another column may decide one of its rows.
  bool ended = false;        // It has been removed, or has failed.

 private:
  std::uint64_t bytes_up_to(Position end) const;
  std::optional<Update> read_news(std::optional<std::uint64_t> from, std::size_t max_bytes,
                                  Time deadline) const;
  // Gives where the rows go on, which is at `least` or later.
  std::uint64_t read_ahead(std::uint64_t least, std::size_t max_bytes, Time deadline);
  std::uint64_t where_to_go_on(Time deadline) const;

  const Onlooker& onlooker_;
  DomainEntry entry_;  // A copy, so that a look touches only this object.
  const std::shared_ptr<SeatlessDomain> domain_;
  std::unique_ptr<DatasetNews> dataset_;
  std::size_t bytes_of_a_frame_ = kLineBytes;  // The mean of the last fetch.
  bool was_overtaken_ = false;                 // The last update was an error.
  std::unique_ptr<Update> in_hand_;            // It comes after the error that tells where it starts.
};

}  // namespace fablock::detail
