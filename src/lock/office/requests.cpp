#include "lock/office/requests.hpp"

#include "region/checked_word.hpp"

namespace fablock::detail {
namespace {

constexpr unsigned kIndexBits = 21, kNonceBits = 19;

CheckedWord request_word(const OfficeMap& map, Seat asker, std::size_t word) {
  return {map.requests(asker), word, kIndexBits + kNonceBits, map.salt()};
}

}  // namespace

void RequestWriter::add(AccessBatch& batch, const OfficeMap& map, Seat asker, DomainIndex index,
                        std::uint64_t nonce) {
  std::size_t word = std::ranges::find(columns_, index) - columns_.begin();
  if (word == columns_.size()) word = next_++ % columns_.size();
  columns_[word] = index;
  request_word(map, asker, word).put(line_, nonce << kIndexBits | index);
  const Line ring{nonce};
  batch.write_volatile(map.requests(asker), std::as_bytes(std::span(line_)));
  batch.fence();
  batch.write_volatile(map.request_bell(), std::as_bytes(std::span(ring)));
}

void RequestReader::add_poll(AccessBatch& batch, std::uint32_t open_seats) {
  bell_read_ = batch.read_volatile(map_.request_bell(), sizeof(bell_));
  if (!rung_) return;
  batch.fence();
  lines_read_ = batch.read_volatile(map_.requests(0), std::min(open_seats, map_.seats()) * kLineBytes);
}

std::vector<DomainIndex> RequestReader::see_poll(AccessBatch& batch) {
  const std::uint64_t before = bell_;
  std::memcpy(&bell_, batch.result(bell_read_).data(), sizeof(bell_));
  if (!std::exchange(rung_, bell_ != before)) return {};
  const bool first = lines_.empty();
  lines_.resize(lines_read_.size / kLineBytes);
  std::vector<DomainIndex> asked;
  for (Seat asker = 0; asker < lines_.size(); ++asker) {
    const Line line = line_of(batch, lines_read_, asker);
    const Line old = std::exchange(lines_[asker], line);
    for (std::size_t word = 0; word < line.size() && !first; ++word) {
      if (line[word] == old[word]) continue;
      if (const auto value = request_word(map_, asker, word).get(line))
        asked.push_back(static_cast<DomainIndex>(*value & low_bits(kIndexBits)));
    }
  }
  return asked;
}

}  // namespace fablock::detail
