// How a journal is stored. Its dense form takes about five bytes for a column. Its wide form takes sixteen,
// and is written unless the dense one is shorter. So a pass that fits in the wide form always fits.
#include "lock/office/journal.hpp"

#include "fabric/access.hpp"
#include "platform/hash.hpp"
#include "platform/varint.hpp"

namespace fablock::detail {
namespace {

struct JournalHeader {
  std::uint64_t checksum;  // Of all that follows it, and the address.
  std::uint32_t size;      // The wide form counts its tails, and the dense form the bytes after the header.
  std::uint32_t seals : 31;
  std::uint32_t dense : 1;
};

struct WideTail {
  static constexpr std::size_t kBytes = 16;

  RecordUpdate update;

  static void fields(auto& self, auto&& field) {
    field(self.update.index, 24);
    field(self.update.tail, Cargo::kValueBits);
    field(self.update.epoch, kEpochBits);
    field(self.update.dirty, 1);
  }
};

static_assert(sizeof(JournalSeal) == 32);
// The dense form copies what follows a seal's life and number.
constexpr std::size_t kCopiedSealAt = offsetof(ParcelId, checksum);

std::uint64_t checksum_of(const OfficeMap& map, std::span<const std::byte> journal) {
  return hash(journal.subspan(sizeof JournalHeader::checksum), map.salt() + map.journal());
}

void put_wide(const PassJournal& journal, std::byte* next) {
  for (const RecordUpdate& tail : journal.tails)
    store_packed<WideTail::kBytes>(WideTail{tail}, std::exchange(next, next + WideTail::kBytes));
  std::ranges::copy(std::as_bytes(std::span(journal.seals)), next);
}

PassJournal take_wide(const JournalHeader& header, std::span<const std::byte> bytes) {
  PassJournal journal;
  for (; journal.tails.size() < header.size; bytes = bytes.subspan(WideTail::kBytes))
    journal.tails.push_back(load_packed<WideTail, WideTail::kBytes>(bytes).update);
  for (; journal.seals.size() < header.seals; bytes = bytes.subspan(sizeof(JournalSeal)))
    journal.seals.push_back(load_plain<JournalSeal>(bytes));
  return journal;
}

// A column that is clean, and has the epoch of the one before it, needs only its place and its tail.
void put_dense(const PassJournal& journal, const OfficeMap& map, auto& out) {
  for (const auto& [sender, seal] : journal.seals) {
    out.put(sender);
    out.put(seal.parcel.life);
    out.put(seal.parcel.number);
    out.put_bytes(plain_bytes(seal).subspan(kCopiedSealAt));
  }
  const std::uint32_t stripes = map.layout().geometry().stripes;
  Epoch epoch = 0;
  for (const RecordUpdate& update : journal.tails) {
    const std::uint64_t more = folded_difference(epoch, update.epoch) << 1 | (update.dirty ? 1 : 0);
    out.put(std::uint64_t{update.index / stripes} << 1 | (more != 0 ? 1 : 0));
    if (more != 0) out.put(more);
    out.put(update.tail);
    epoch = update.epoch;
  }
}

std::optional<PassJournal> take_dense(const JournalHeader& header, const OfficeMap& map, VarintReader in) {
  PassJournal journal;
  while (in.sound && journal.seals.size() < header.seals) {
    auto& [sender, seal] = journal.seals.emplace_back();
    sender = in.take();
    seal.parcel.life = static_cast<Life>(in.take());
    seal.parcel.number = static_cast<ParcelNumber>(in.take());
    in.take_bytes(std::as_writable_bytes(std::span(&seal, 1)).subspan(kCopiedSealAt));
  }
  const std::uint32_t stripes = map.layout().geometry().stripes;
  for (Epoch epoch = 0; in.sound && !in.rest.empty();) {
    const std::uint64_t place = in.take(), more = (place & 1) != 0 ? in.take() : 0;
    epoch = with_folded_difference(epoch, more >> 1);
    journal.tails.push_back(
        {static_cast<DomainIndex>((place >> 1) * stripes + map.stripe()), in.take(), epoch, (more & 1) != 0});
  }
  return in.sound ? std::optional(std::move(journal)) : std::nullopt;
}

bool belongs_to(const OfficeMap& map, const PassJournal& journal) {
  return std::ranges::all_of(journal.tails, [&](const auto& tail) { return map.has_column(tail.index); }) &&
         std::ranges::all_of(journal.seals, [&](const auto& seal) { return seal.sender < map.seats(); });
}

}  // namespace

std::size_t PassJournal::bytes_for(std::size_t tails, std::size_t seals) {
  return sizeof(JournalHeader) + tails * WideTail::kBytes + seals * sizeof(JournalSeal);
}

std::size_t PassJournal::claimed_bytes(std::span<const std::byte> start) {
  const auto header = load_plain<JournalHeader>(start);
  return header.dense != 0 ? sizeof header + header.size : bytes_for(header.size, header.seals);
}

std::optional<PassJournal> PassJournal::decode(const OfficeMap& map, std::span<const std::byte> bytes) {
  if (bytes.size() < sizeof(JournalHeader) || bytes.size() < claimed_bytes(bytes)) return std::nullopt;
  const auto header = load_plain<JournalHeader>(bytes);
  bytes = bytes.first(claimed_bytes(bytes));
  if (header.checksum != checksum_of(map, bytes)) return std::nullopt;
  bytes = bytes.subspan(sizeof header);
  auto journal = header.dense != 0 ? take_dense(header, map, {bytes}) : take_wide(header, bytes);
  if (journal && !belongs_to(map, *journal)) journal.reset();
  return journal;
}

void PassJournal::write(AccessBatch& batch, const OfficeMap& map) const {
  VarintCounter dense;
  put_dense(*this, map, dense);
  const std::size_t wide = bytes_for(tails.size(), seals.size());
  const bool is_dense = sizeof(JournalHeader) + dense.size < wide;
  JournalHeader header{0, static_cast<std::uint32_t>(is_dense ? dense.size : tails.size()),
                       static_cast<std::uint32_t>(seals.size()), is_dense};
  const std::span<std::byte> whole =
      write_padded(batch, map, map.journal(), claimed_bytes(plain_bytes(header)));
  std::memcpy(whole.data(), &header, sizeof header);
  VarintWriter out{whole.data() + sizeof header};
  is_dense ? put_dense(*this, map, out) : put_wide(*this, out.next);
  header.checksum = checksum_of(map, whole);
  std::memcpy(whole.data(), &header, sizeof header);
}

void post_new_journal(Fabric& fabric, const OfficeMap& map) {
  post_word(fabric, map.journal(), checksum_of(map, plain_bytes(JournalHeader{})));
}

}  // namespace fablock::detail
