// One column or dataset of a follower.
#pragma once

#include "column/unlocked.hpp"
#include "fablock/follow.hpp"

namespace fablock::detail {

// What all of a follower's domains are read through.
struct Onlooker {
  Onlooker(Platform& platform, std::shared_ptr<Pool> its_pool);

  // Those names' entries, in a few round trips however many there are.
  std::vector<std::optional<DomainEntry>> find_all(std::span<const std::string_view> names) const;

  Platform& platform;
  const std::shared_ptr<Pool> pool;
  const std::shared_ptr<Fabric> fabric;
  const Layout layout;
  const bool over_network;
};

class Followed {
 public:
  enum class Fetched : std::uint8_t { not_yet, rows, nothing };

  // It reads a dataset's schema.
  Followed(const Onlooker& onlooker, const DomainEntry& entry, std::uint64_t from);

  const DomainEntry& entry() const { return *domain_->entry(); }
  // Whether the frames from `next` up to that record's tail are all its news, if the entry still holds.
  bool has_plain_news(const Record& record) const;
  // Whether a growth or a deletion may lie between that record and the last look at the catalogue.
  bool needs_the_catalogue(const Record& record) const;
  // As the public calls read, in several round trips. It fails only if that may be tried again.
  std::optional<Update> read_slowly(std::size_t max_bytes, Time deadline);
  // If so, read_slowly() may give what it read before `last_line`.
  bool has_news_in_hand() const { return in_hand_.has_value(); }
  // Only this moves the cursor, and only once the update is in `news`. An error that leaves the cursor where
  // it is ends the following.
  void give(Update update, std::vector<Update>& news);
  // The tail in `last_line`, or kMaxPosition if that cannot be read.
  Position recorded_tail();

  std::uint64_t next;
  Cell cell;
  Line last_line{};  // Of the record.
  Time changed_at{};
  bool settled = false;                // All that `last_line` tells of has been given.
  std::optional<Epoch> found_at;       // The entry was still true after a record of this epoch.
  Position fetch_to = 0;               // Frames up to here are committed, and lie where the entry says.
  Fetched fetched = Fetched::not_yet;  // Since its record was last judged.
  Time read_slowly_at{};
  bool shares_rows = false;  // Its head line has said that another column may decide one of its rows.
  bool ended = false;        // It has been removed, or has failed.

 private:
  std::optional<Update> read_news(std::optional<std::uint64_t> from, std::size_t max_bytes,
                                  Time deadline) const;
  // Gives where the rows go on, which is at `least` or later.
  std::uint64_t read_ahead(std::uint64_t least, std::size_t max_bytes, Time deadline);
  std::uint64_t where_to_go_on(Time deadline) const;

  const std::shared_ptr<SeatlessDomain> domain_;
  std::shared_ptr<DatasetSource> dataset_;
  bool was_overtaken_ = false;     // The last update was an error.
  std::optional<Update> in_hand_;  // It comes after the error that tells where it starts.
};

}  // namespace fablock::detail
