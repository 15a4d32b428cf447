// Learns from one read of a stripe's news which of its domains may have changed. See region/news.hpp.
#pragma once

#include <bitset>

#include "lock/office/change_list.hpp"

namespace fablock::detail {

// What has changed since the last look.
struct StripeNews {
  std::vector<NewFrames> growths;
  std::bitset<NewsLines::kChimes> chimes;
  bool anything = false;  // The list could not be followed, so any domain may have changed.
  bool is_all = false;    // If not, the next look has more that had happened by this one.
};

// Not thread-safe.
class NewsReader {
 public:
  NewsReader(const Layout& layout, const Costs& costs, std::uint32_t stripe)
      : layout_(layout), costs_(costs), stripe_(stripe) {}

  // The list is passed over wherever it would cost more than a look at so many records.
  void add_reads(AccessBatch& batch, std::size_t records);
  // In place of that, for a relaxed batch, whose answer may be old. Only after a first look.
  void add_glance(AccessBatch& batch);
  // Once that batch is done. The result lasts until the next call.
  const StripeNews& take(AccessBatch& batch, Time now);

  // When the stripe last had any, and how fast its list has lately grown, whoever follows those columns.
  Time last_news_at() const { return last_news_at_; }
  double bytes_in_a_second() const { return bytes_in_a_second_; }

 private:
  void follow_list(std::span<const std::byte> entries, std::uint64_t end);
  void note_pace(std::uint64_t bytes, Time now);

  const Layout& layout_;
  const Costs costs_;
  const std::uint32_t stripe_;

  bool has_looked_ = false;
  NewsLines::Words words_{};
  std::optional<ChangeList> list_;  // Empty if the stripe has no office.
  std::uint64_t next_ = 0;          // In the list.
  std::uint64_t most_bytes_ = 0, expected_bytes_ = 0;
  ReadSlot words_read_, entries_read_, space_read_;
  StripeNews news_;

  Time last_news_at_ = kNever, counted_from_{};
  std::uint64_t counted_bytes_ = 0;
  double bytes_in_a_second_ = 0;
};

}  // namespace fablock::detail
