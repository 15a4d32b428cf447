#include "column/sent.hpp"

#include <bit>

#include "catalogue/lines.hpp"

namespace fablock::detail {
namespace {

// It takes the place of an offer's name, which is odd. The parcel's life and number take the epoch's, and its
// checksum lies above the generation and the position.
struct AboveIndex {
  static constexpr std::uint8_t kMark = 2;

  std::uint8_t mark = kMark;
  SentRun sent;

  static void fields(auto& self, auto&& field) {
    field(self.mark, 2);
    field(self.sent.shard, 4);
    field(self.sent.sender, kSeatBits);
    field(self.sent.run, 14);
    field(self.sent.lines_before, std::bit_width(SentRun::kManyLines));
  }
};

constexpr unsigned kLowChecksumBits = 64 - kGenerationBits;

}  // namespace

Token token_of_sent(Token column, const SentRun& sent) {
  AboveIndex above{.sent = sent};
  above.sent.lines_before = std::min(sent.lines_before, SentRun::kManyLines);
  const std::uint64_t checksum = sent.parcel.checksum;
  column.domain |= pack(above).front() << kIndexBits;
  column.generation |= checksum << kGenerationBits;
  column.epoch = std::uint64_t{sent.parcel.life} << 32 | sent.parcel.number;
  column.position |= checksum >> kLowChecksumBits << kPositionBits;
  return column;
}

std::optional<SentRun> sent_in(const Token& token) {
  auto [mark, sent] = unpack<AboveIndex>({token.domain >> kIndexBits});
  if (mark != AboveIndex::kMark) return std::nullopt;
  const std::uint64_t checksum =
      token.generation >> kGenerationBits | token.position >> kPositionBits << kLowChecksumBits;
  sent.parcel = {static_cast<Life>(token.epoch >> 32), static_cast<ParcelNumber>(token.epoch),
                 static_cast<std::uint32_t>(checksum)};
  return sent;
}

}  // namespace fablock::detail
