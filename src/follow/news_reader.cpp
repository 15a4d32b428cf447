#include "follow/news_reader.hpp"

namespace fablock::detail {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kLeastBytesOfEntries = 256;
// A record's word takes about this much on the link, with its request.
constexpr std::uint64_t kBytesForARecord = 16;
constexpr Duration kPaceCountedOver = 100ms;
// No steward writes so much between two looks, so the list's end has jumped.
constexpr std::uint64_t kBytesOfAJump = 1 << 24;

}  // namespace

void NewsReader::add_reads(AccessBatch& batch, std::size_t records) {
  const std::uint64_t worth = std::max(records * kBytesForARecord, kLeastBytesOfEntries);
  most_bytes_ = list_ ? std::min<std::uint64_t>(worth, list_->bytes()) : 0;
  const std::uint64_t guess = std::max(expected_bytes_ * 3 / 2, kLeastBytesOfEntries);
  if (!has_looked_) space_read_ = batch.read(office_space_line(layout_, stripe_), kLineBytes);
  words_read_ = batch.read(NewsLines(layout_, stripe_).end_of_list(), sizeof words_);
  batch.fence();
  const bool reads_entries = list_ && expected_bytes_ <= most_bytes_;
  entries_read_ = reads_entries ? list_->add_read(batch, next_, std::min(guess, most_bytes_)) : ReadSlot{};
}

void NewsReader::add_glance(AccessBatch& batch) {
  words_read_ = batch.read_relaxed(NewsLines(layout_, stripe_).end_of_list(), sizeof words_);
  entries_read_ = {};
}

const StripeNews& NewsReader::take(AccessBatch& batch, Time now) {
  const auto before = std::exchange(words_, load_plain<NewsLines::Words>(batch.result(words_read_)));
  const std::uint64_t end = ChangeList::position_in(words_[0]);
  if (words_ != before || !has_looked_) last_news_at_ = now;
  news_.growths.clear();
  news_.is_all = true;
  if (!std::exchange(has_looked_, true)) {
    const auto space =
        attempt([&] { return decode_office_space(layout_, stripe_, line_of(batch, space_read_)); });
    if (space && *space) list_.emplace(OfficeMap(layout_, *space, costs_));
    news_.anything = true;
    news_.chimes.reset();
    next_ = end;
    return news_;
  }
  for (std::size_t chime = 0; chime < NewsLines::kChimes; ++chime)
    news_.chimes[chime] = words_[1 + chime] != before[1 + chime];
  follow_list(batch.result(entries_read_), end);
  note_pace(end - ChangeList::position_in(before[0]), now);
  return news_;
}

void NewsReader::follow_list(std::span<const std::byte> entries, std::uint64_t end) {
  news_.anything = end - next_ > most_bytes_;
  while (!news_.anything && next_ != end) {
    const std::size_t size = ChangeList::claimed_bytes(entries);
    if (size <= end - next_ && size > entries.size()) break;
    news_.anything = size > end - next_ || !list_->decode(next_, entries.first(size), news_.growths);
    if (news_.anything) break;
    entries = entries.subspan(size);
    next_ += size;
  }
  if (news_.anything) next_ = end;
  news_.is_all = next_ == end;
}

// One pass more or less falls between two looks, so the guess follows the larger amounts.
void NewsReader::note_pace(std::uint64_t bytes, Time now) {
  if (bytes >= kBytesOfAJump) return;
  const std::uint64_t unread = ChangeList::position_in(words_[0]) - next_;
  expected_bytes_ = std::max((expected_bytes_ * 3 + bytes) / 4, unread);
  counted_bytes_ += bytes;
  if (now < counted_from_ + kPaceCountedOver) return;
  const std::chrono::duration<double> length = now - std::exchange(counted_from_, now);
  bytes_in_a_second_ = static_cast<double>(std::exchange(counted_bytes_, 0)) / length.count();
}

}  // namespace fablock::detail
