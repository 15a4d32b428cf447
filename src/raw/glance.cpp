#include "raw/glance.hpp"

#include "fabric/access.hpp"
#include "lock/dead_holder.hpp"
#include "lock/signs.hpp"
#include "raw/plain.hpp"

namespace fablock::detail {
namespace {

Copy copy_of(Address address, Line& line) { return {address, std::as_writable_bytes(std::span(line))}; }

Address record_line(const Ring& ring) { return ring.layout.domain(ring.entry.index).record(); }

std::vector<Copy> copies_of(const Ring& ring, std::span<const Read> reads, std::uint64_t in_use) {
  std::vector<Copy> copies;
  copies.reserve(reads.size());
  for (const Read& read : reads) {
    const std::span into = part_before(in_use, read);
    if (!into.empty()) copies.push_back({ring.entry.extent.address + read.offset, into});
  }
  return copies;
}

// The caller looks again if the domain has only grown.
void require_current(const Ring& ring) {
  if (!ring.exists()) fail(Errc::deleted, "domain '", ring.entry.name, "' was deleted");
}

// 0 unless an earlier owner left the redo that is in force. Only a hold that was cut short leaves one.
Epoch epoch_of_inherited_redo(const Ring& ring, const Record& record) {
  const bool cut_short = record.dirty || (record.cargo.value & Cargo::kCutShort) != 0;
  if (!cut_short || phase_of(record.cargo) != Phase::redo) return 0;
  const std::optional<Redo> redo = standing_redo(ring);
  if (!redo) require_current(ring);
  return redo && redo->epoch < record.epoch ? redo->epoch : 0;
}

void lay_over(const Read& read, const Write& write) {
  const std::uint64_t from = std::max(read.offset, write.offset);
  const std::uint64_t to = std::min(read.offset + read.into.size(), write.offset + write.bytes.size());
  if (from < to)
    std::ranges::copy(write.bytes.subspan(from - write.offset, to - from), &read.into[from - read.offset]);
}

}  // namespace

bool Glance::read(const Ring& ring, const Costs& costs, std::span<const Read> reads, Deaths deaths) {
  const Result<> inside = attempt([&] {
    for (const Read& read : reads) require_inside(ring.entry, read.offset, read.into.size());
  });
  if (!inside && !begun_) require_current(ring);
  inside.value();
  if (!(begun_ ? read_more(ring, reads) : read_first(ring, costs, reads, deaths))) return false;
  begun_ = true;
  complete(reads);
  return true;
}

bool Glance::read_first(const Ring& ring, const Costs& costs, std::span<const Read> reads, Deaths deaths) {
  *this = {};  // A look that found the domain grown may have left what it had learnt.
  const Address second_line = delivery_line(ring.layout, ring.entry.index);
  if (!costs.network) {
    line_ = read_line(ring.fabric, record_line(ring));
    return admit_record(ring, deaths) && admit_domain(ring, read_line(ring.fabric, second_line)) &&
           read_more(ring, reads);
  }
  // Whatever lies in the blank part is fetched too, since it is too early to know where that starts.
  Line deliveries, door{}, last;
  const Copy first = copy_of(record_line(ring), line_), again = copy_of(record_line(ring), last);
  const std::array between{copy_of(second_line, deliveries),
                           copy_of(ring.layout.domain(ring.entry.index).door(), door)};
  const std::vector<Copy> bytes = copies_of(ring, reads, ring.entry.extent.size);
  ring.fabric.read_in_order(std::array<Copies, 4>{
      {{&first, 1}, {between.data(), deaths.may_be_unswept ? 2U : 1U}, bytes, {&again, 1}}});
  if (last != line_ || !admit_record(ring, deaths, door) || !admit_domain(ring, deliveries)) return false;
  if (abandoned_) return read_more(ring, reads);  // Those bytes may be from before the revocation.
  return phase_of(record_.cargo) == Phase::none || read_more(ring, {});
}

bool Glance::read_more(const Ring& ring, std::span<const Read> reads) {
  Line last;
  const Copy record = copy_of(record_line(ring), last);
  const std::vector<Copy> bytes = copies_of(ring, reads, in_use_);
  ring.fabric.read_in_order(std::array<Copies, 2>{{bytes, {&record, 1}}});
  return last == line_ && (inherited_from_ == 0 || is_still_inherited(ring));
}

bool Glance::admit_record(const Ring& ring, Deaths deaths, const Line& door) {
  Cell cell(record_line(ring), ring.layout.salt());
  const auto bits = cell.look_at(line_);
  if (!bits) return false;
  record_ = unpack<Record>(*bits);
  const bool busy = record_.owned && (phase_of(record_.cargo) != Phase::none ||
                                      record_.cargo.stamp == ring.entry.growing_stamp());
  if (cell.torn()) return !busy;
  const bool idle = !record_.owned && !record_.favours() && Sign(door[0]) == Sign::open_door(record_);
  const bool asks = ring.pool != nullptr && (busy || (deaths.may_be_unswept && !idle));
  abandoned_ = record_.holder_epoch() == deaths.known ||
               (asks && holder_is_dead(ring.fabric, *ring.pool, ring.layout, ring.entry.index, record_));
  if (abandoned_ || !busy) return true;
  inherited_from_ = epoch_of_inherited_redo(ring, record_);
  return inherited_from_ != 0;
}

// The heir may have deleted the domain, or made transactions whose records look the same.
bool Glance::is_still_inherited(const Ring& ring) const {
  const std::optional<Redo> redo = standing_redo(ring);
  return redo && redo->epoch == inherited_from_;
}

// What it learns counts only if the record still stands afterwards.
bool Glance::admit_domain(const Ring& ring, const Line& deliveries) {
  const Cargo& cargo = record_.cargo;
  // Whoever deletes or moves a domain is a writer, and so leaves one of these signs.
  const bool familiar = cargo.stamp == ring.entry.stamp() && phase_of(cargo) == Phase::none &&
                        has_fingerprint(ring.layout, ring.entry, deliveries);
  if (!familiar) require_current(ring);
  if (!ring.entry.owns(cargo))
    fail(Errc::corrupt, "the record of domain '", ring.entry.name, "' belongs to another domain");
  if (tail_of(cargo) != ring.entry.origin) throw no_peek_at_rows(ring.entry);
  in_use_ = decode_blank_start(ring.layout, ring.entry, deliveries).value_or(ring.entry.extent.size);
  if (phase_of(cargo) != Phase::redo) return true;

  std::optional<Redo> redo = standing_redo(ring);
  if (!redo) return false;
  if (is_committed(ring, *redo)) redo_ = *std::move(redo);
  return true;
}

void Glance::complete(std::span<const Read> reads) const {
  for (const Read& read : reads) {
    std::ranges::fill(read.into.subspan(part_before(in_use_, read).size()), std::byte{0});
    for (const Write& write : redo_.writes) lay_over(read, write);
  }
}

}  // namespace fablock::detail
