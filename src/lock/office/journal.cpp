#include "lock/office/journal.hpp"

#include "fabric/batch_stream.hpp"
#include "lock/office/term.hpp"
#include "platform/hash.hpp"

namespace fablock::detail {
namespace {

struct JournalHeader {
  std::uint64_t checksum;  // Of all that follows it, and the address.
  std::uint32_t tails;
  std::uint32_t seals;
};

struct StoredTail {
  RecordUpdate update;

  static void fields(auto& self, auto&& field) {
    field(self.update.index, 24);
    field(self.update.tail, Cargo::kValueBits);
    field(self.update.epoch, kEpochBits);
    field(self.update.dirty, 1);
  }
};

constexpr std::size_t kTailBytes = 16;
constexpr std::size_t kUsualBytes = 16 << 10;  // Few journals are longer.
static_assert(sizeof(JournalSeal) == 32);

std::uint64_t checksum_of(const OfficeMap& map, std::span<const std::byte> journal) {
  return hash(journal.subspan(sizeof JournalHeader::checksum), map.salt() + map.journal());
}

// Batches that are each awaited, within the thread's deadline.
class Steps {
 public:
  explicit Steps(Term& term)
      : batch(term.pool().spec(), term.map().stripe()),
        fabric_(term.fabric()),
        stream_(open_stream(fabric_, batch.stripe())) {}

  void carry_out() {
    if (stream_->post(batch).wait({.deadline = fabric_.deadline()}) != WaitEnd::done)
      fail(Errc::timeout, "the office of stripe ", batch.stripe(), " was not recovered in time");
  }
  // Gives so much of the journal, and all the cursors.
  std::array<std::span<const std::byte>, 2> read(const OfficeMap& map, std::size_t size) {
    batch.clear();
    const ReadSlot journal = batch.read(map.journal(), size);
    const ReadSlot cursors = batch.read(map.cursor(0), map.seats() * SenderCursor::kBytes);
    carry_out();
    return {batch.result(journal), batch.result(cursors)};
  }

  AccessBatch batch;

 private:
  Fabric& fabric_;
  const std::shared_ptr<BatchStream> stream_;
};

void redo_cursors(Steps& steps, const OfficeMap& map, const PassJournal& journal,
                  std::span<const std::byte> stored) {
  std::vector<std::pair<Seat, SenderCursor>> behind;
  journal.for_each_cursor([&](Seat sender, const SenderCursor& cursor) {
    const auto found = decode_cursor(map, sender, stored.subspan(sender * SenderCursor::kBytes));
    if (!found || !found->has_passed(cursor.life, cursor.next - 1)) behind.emplace_back(sender, cursor);
  });
  steps.batch.clear();
  for (const auto& [sender, cursor] : behind) write_cursor(steps.batch, map, sender, cursor);
  if (!behind.empty()) steps.carry_out();
}

}  // namespace

std::size_t PassJournal::bytes_for(std::size_t tails, std::size_t seals) {
  return sizeof(JournalHeader) + tails * kTailBytes + seals * sizeof(JournalSeal);
}

std::size_t PassJournal::claimed_bytes(std::span<const std::byte> start) {
  const auto header = load_plain<JournalHeader>(start);
  return bytes_for(header.tails, header.seals);
}

std::optional<PassJournal> PassJournal::decode(const OfficeMap& map, std::span<const std::byte> bytes) {
  if (bytes.size() < sizeof(JournalHeader) || bytes.size() < claimed_bytes(bytes)) return std::nullopt;
  const auto header = load_plain<JournalHeader>(bytes);
  if (header.checksum != checksum_of(map, bytes.first(claimed_bytes(bytes)))) return std::nullopt;
  PassJournal journal;
  for (bytes = bytes.subspan(sizeof header); journal.tails.size() < header.tails;
       bytes = bytes.subspan(kTailBytes)) {
    journal.tails.push_back(load_packed<StoredTail, kTailBytes>(bytes).update);
    if (!map.has_column(journal.tails.back().index)) return std::nullopt;
  }
  for (; journal.seals.size() < header.seals; bytes = bytes.subspan(sizeof(JournalSeal))) {
    if (journal.seals.emplace_back(load_plain<JournalSeal>(bytes)).sender >= map.seats()) return std::nullopt;
  }
  return journal;
}

void PassJournal::write(AccessBatch& batch, const OfficeMap& map) const {
  const std::span<std::byte> whole =
      write_padded(batch, map, map.journal(), bytes_for(tails.size(), seals.size()));
  JournalHeader header{0, static_cast<std::uint32_t>(tails.size()), static_cast<std::uint32_t>(seals.size())};
  std::memcpy(whole.data(), &header, sizeof header);
  std::byte* next = whole.data() + sizeof header;
  for (const RecordUpdate& tail : tails)
    store_packed<kTailBytes>(StoredTail{tail}, std::exchange(next, next + kTailBytes));
  std::ranges::copy(std::as_bytes(std::span(seals)), next);
  header.checksum = checksum_of(map, whole);
  std::memcpy(whole.data(), &header, sizeof header);
}

void PassJournal::write_seals(AccessBatch& batch, const OfficeMap& map) const {
  for (const auto& [sender, seal] : seals) write_seal(batch, map, sender, seal);
}

void post_new_journal(Fabric& fabric, const OfficeMap& map) {
  post_word(fabric, map.journal(), checksum_of(map, plain_bytes(JournalHeader{})));
}

void redo(Term& term) {
  const OfficeMap& map = term.map();
  Steps steps(term);
  const std::size_t guess =
      term.pool().costs().network ? std::min<std::size_t>(map.journal_bytes(), kUsualBytes) : kLineBytes;
  auto stored = steps.read(map, guess);
  const std::size_t claimed = PassJournal::claimed_bytes(stored[0]);
  if (claimed > guess && claimed <= map.journal_bytes()) stored = steps.read(map, claimed);
  const auto [bytes, cursors] = stored;
  const auto journal = PassJournal::decode(map, bytes);
  if (journal && journal->seals.empty()) return;
  term.platform().mark(journal ? "journal.redone" : "journal.torn", map.shard());
  if (journal) {
    redo_cursors(steps, map, *journal, cursors);       // [redo-cursors]
    redo_records(term.fabric(), map, journal->tails);  // [redo-tails]
  }
  steps.batch.clear();
  if (journal) journal->write_seals(steps.batch, map);  // [redo-seals]
  steps.batch.fence();                                  // [redo-fence]
  PassJournal().write(steps.batch, map);                // [redo-empties]
  steps.carry_out();
}

}  // namespace fablock::detail
