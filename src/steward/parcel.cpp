#include "steward/parcel.hpp"

#include "lock/office/journal.hpp"
#include "platform/hash.hpp"
#include "steward/verdict.hpp"

namespace fablock::detail {
namespace {

// No pass cuts a parcel, so this bounds for how long one sender can keep the others waiting.
constexpr std::uint32_t kMostParcelBytes = 128 << 10;
// Even so large a call keeps its column's other rows waiting for less time than a loan of the column would.
constexpr std::uint32_t kMostLoneParcelBytes = 1 << 20;
// A busy sender dirties every page of its verdicts, which a server must then write out.
constexpr std::uint32_t kMostVerdicts = 16'384;

struct StoredHead {
  RingHead head;
  std::uint32_t check = 0;

  static constexpr unsigned kCheckBits = 24;

  static void fields(auto& self, auto&& field) {
    field(self.head.life, 32);
    field(self.head.begin, 32);
    field(self.head.end, 32);
    field(self.head.resends, 8);
    field(self.check, kCheckBits);
  }
};

std::uint32_t check_of(const RingHead& head, const OfficeMap& map, Seat sender) {
  const Bits bits = pack(StoredHead{head});
  return hash(std::span(bits).first<2>(), map.salt() + sender) & low_bits(StoredHead::kCheckBits);
}

bool are_whole_rows(PackedRows rows) {
  while (rows.size() >= sizeof(RowSize)) {
    const std::size_t size = sizeof(RowSize) + load_plain<RowSize>(rows);
    if (size > rows.size()) return false;
    rows = rows.subspan(size);
  }
  return rows.empty();
}

bool are_whole_runs(std::span<const std::byte> rest, std::uint32_t runs) {
  for (; runs > 0 && rest.size() >= RunHeader::kLeastBytes; --runs) {
    const RunHeader run = RunHeader::load(rest);
    if (run.stored_bytes() > rest.size()) return false;
    rest = rest.subspan(run.stored_bytes());
    if (run.bytes > rest.size() || (run.unknown == 0 && !are_whole_rows(rest.first(run.bytes)))) return false;
    rest = rest.subspan(run.bytes);
  }
  return runs == 0 && rest.empty();
}

}  // namespace

ParcelLimits::ParcelLimits(const OfficeMap& map)
    : parcel_bytes(std::min(map.ring_bytes(), kMostParcelBytes)),
      run_bytes(std::min(parcel_bytes - sizeof(ParcelCover) - RunHeader::kMostBytes,
                         kLargestRow + sizeof(RowSize))),
      lone_parcel_bytes(std::clamp(map.ring_bytes() / 2, parcel_bytes, kMostLoneParcelBytes)),
      verdicts(std::min<std::uint32_t>(map.verdict_bytes() / RunVerdict::kBytes, kMostVerdicts)) {
  const std::size_t fixed = PassJournal::bytes_for(0, 1);
  runs =
      std::min<std::size_t>((map.journal_bytes() - fixed) / (PassJournal::bytes_for(1, 1) - fixed), verdicts);
}

// Half of the names are left for the runs to count on into.
RunNames::RunNames(const ParcelId& parcel)
    : first_(1 + (hash(plain_bytes(parcel)) & low_bits(kOfferNameBits - 2))) {}

std::uint64_t parcel_checksum(const OfficeMap& map, Seat sender, std::span<const std::byte> parcel) {
  return hash(parcel.subspan(sizeof ParcelCover::checksum), map.salt() + map.ring(sender));
}

std::optional<SoundParcel> SoundParcel::check(const OfficeMap& map, const ParcelLimits& limits, Seat sender,
                                              std::span<const std::byte> bytes) {
  if (bytes.size() < sizeof(ParcelCover)) return std::nullopt;
  const auto cover = load_plain<ParcelCover>(bytes);
  if (cover.bytes < sizeof cover ||
      cover.bytes > std::min<std::size_t>(bytes.size(), limits.lone_parcel_bytes))
    return std::nullopt;
  bytes = bytes.first(cover.bytes);
  if (cover.checksum != parcel_checksum(map, sender, bytes)) return std::nullopt;
  const std::size_t verdicts_at = cover.first_verdict * RunVerdict::kBytes;
  if (cover.runs == 0 || cover.runs > limits.runs || cover.first_verdict >= limits.verdicts ||
      map.padded(verdicts_at) != verdicts_at || !are_whole_runs(bytes.subspan(sizeof cover), cover.runs))
    return std::nullopt;
  return SoundParcel(bytes);
}

void RingHead::store(const OfficeMap& map, Seat sender, std::span<std::byte> into) const {
  std::ranges::fill(into, std::byte{0});
  store_packed<kBytes>(StoredHead{*this, check_of(*this, map, sender)}, into.data());
}

std::optional<RingHead> RingHead::decode(const OfficeMap& map, Seat sender,
                                         std::span<const std::byte> bytes) {
  const auto [head, check] = load_packed<StoredHead, kBytes>(bytes);
  if (head.life == 0 || check != check_of(head, map, sender) || head.end - head.begin > map.ring_bytes())
    return std::nullopt;
  return head;
}

}  // namespace fablock::detail
