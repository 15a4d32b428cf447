#include "restore/restored_column.hpp"

#include "column/cuts.hpp"
#include "column/gaps.hpp"
#include "column/promise.hpp"
#include "column/redo.hpp"
#include "column/scan.hpp"
#include "lock/protocol.hpp"
#include "restore/bounds.hpp"
#include "restore/dataset.hpp"
#include "restore/mend.hpp"

namespace fablock::detail {
namespace {

constexpr std::size_t kBytesPerRead = 1 << 18;

template <class Decode>
auto decode_if_intact(const Ring& ring, const Line& line, Decode decode) {
  const auto found = attempt([&] { return decode(ring.layout, ring.entry, line); });
  return found ? std::make_optional(*found) : std::nullopt;
}

template <class Decode>
auto decode_one_bit_off(const Ring& ring, const Line& stored, Decode decode) {
  return decode_mended(stored, [&](const Line& line) { return decode_if_intact(ring, line, decode); });
}

std::string rows_text(std::size_t count) { return text(count, count == 1 ? " row" : " rows"); }

}  // namespace

Floors RestoredColumn::highest() const {
  const Position highest = std::max(bounds().tail, entry().dataset ? end_of_rows(ring_, bounds()) : 0);
  return {domain_.record ? domain_.record->epoch : 0, highest};
}

void RestoredColumn::salvage() {
  const Line first = read_line(ring_.fabric, head_line(ring_.layout, entry().index));
  const Line second = read_line(ring_.fabric, delivery_line(ring_.layout, entry().index));
  if (!domain_.record || !entry().owns(domain_.record->cargo)) {
    if (!decode_one_bit_off(ring_, first, decode_head_line) &&
        !decode_if_intact(ring_, second, decode_deliveries))
      return start_empty();
    domain_.record.reset();
  }
  salvage_deliveries(second);
  salvage_bounds(first);
}

void RestoredColumn::start_empty() {
  losses.emplace_back("its stripe is older than it, or its lines are past mending, so it starts empty");
  cargo_ = {entry().origin, entry().stamp()};
  line_ = {.head = entry().origin};
  // Behind a record that cannot be read may lie this domain's own bytes, so those stay in sight.
  if (domain_.record) blank_start_ = 0;
}

void RestoredColumn::salvage_deliveries(const Line& line) {
  const std::optional<Deliveries> intact = decode_if_intact(ring_, line, decode_deliveries);
  deliveries_ = intact.value_or(Deliveries{});
  deliveries_lost_ = !intact;
  if (const auto start = decode_one_bit_off(ring_, line, decode_blank_start)) {
    blank_start_ = *start;
  } else {
    losses.emplace_back(
        "its count of unwritten bytes was damaged, so plain data that nobody wrote may not be zeros");
  }
}

void RestoredColumn::salvage_bounds(const Line& line) {
  const std::optional<HeadLine> mended = decode_one_bit_off(ring_, line, decode_head_line);
  const std::optional<HeadLine> intact = decode_if_intact(ring_, line, decode_head_line);
  line_ = intact.value_or(HeadLine{.horizon = low_bits(kEpochBits)});
  // A position has a short check, so garbage is often one bit from passing. It is seldom in range too.
  std::optional<Position> head = mended ? mended->head : decode_if_intact(ring_, line, decode_head);
  if (!intact && head > (domain_.record ? tail_of(domain_.record->cargo) : 0)) head.reset();
  if (!domain_.has_origin && head)
    domain_.entry.origin =
        find_origin(ring_, {*head, domain_.record ? tail_of(domain_.record->cargo) : kMaxPosition});
  const Position lowest = std::max({entry().origin, deliveries_.head, head.value_or(0)});

  cargo_ = domain_.record ? domain_.record->cargo : Cargo{find_tail(ring_, lowest), entry().stamp()};
  cargo_.stamp = entry().stamp();
  if (!domain_.record) {
    losses.push_back(text("its record was damaged, so it now ends after its last intact row, at position ",
                          cargo_.value,
                          "; that row may never have been confirmed, and damaged ones after it are lost"));
  }
  // A head that is newer than the record has dropped all that the record knows.
  if (tail_of(cargo_) < lowest) cargo_.value = lowest;
  line_.head = head ? lowest : find_head(ring_, lowest, tail_of(cargo_));
  if (!head)
    losses.push_back(
        text("its head was damaged, so it now starts at its first intact row, at position ", line_.head));
  // A head that is older than the record may have been lapped.
  if (lines_used(ring_, bounds()) > ring_.capacity()) line_.head = find_head(ring_, lowest, tail_of(cargo_));
}

void RestoredColumn::post_record(Epoch epoch) const {
  default_protocol().post_new_domain(ring_.fabric, ring_.layout, entry().index,
                                     {.epoch = epoch, .dirty = true, .cargo = cargo_});
}

void RestoredColumn::post_lines(Epoch epoch) const {
  Line line{};
  put_deliveries(ring_.layout, entry(), deliveries_, line);
  put_blank_start(ring_.layout, entry(), blank_start_, line);
  post_line(ring_.fabric, delivery_line(ring_.layout, entry().index), line);
  post_line(ring_.fabric, head_line(ring_.layout, entry().index),
            encode_head_line(ring_.layout, entry(), line_));
  post_record(epoch);
}

// Gives the head that it asks for, or 0. No record leaves Phase::redo until every domain is past this.
Position RestoredColumn::replay_redo() {
  const Result<Position> head = attempt([&]() -> Position {
    const std::optional<Redo> redo = phase_of(cargo_) == Phase::redo ? standing_redo(ring_) : std::nullopt;
    if (!redo) return 0;
    const bool committed = is_committed(ring_, *redo);
    if (!committed && deliveries_lost_) fail(Errc::corrupt, "its line of deliveries was damaged");
    if (!committed) return 0;
    post_writes(ring_.fabric, entry().extent, redo->writes);
    return redo->bounds.head;
  });
  if (!head.is(Errc::corrupt)) return *head;
  losses.push_back(
      text("a transaction that a crash cut short may be left half done, since ", head.error().what()));
  return 0;
}

void RestoredColumn::settle_tail() {
  const Position redone_head = replay_redo();
  const Position recorded = tail_of(cargo_);
  const Result<Position> committed = attempt([&] { return committed_tail(ring_, recorded); });
  const Position tail = committed.is(Errc::corrupt) ? recorded : *committed;
  // The decider is about to forget its promise, and this restore may be cut short.
  if (tail != recorded) deliver_tail(ring_, tail);
  cargo_.value = tail;
  line_.head = std::min(std::max(ring_.read_head(), redone_head), tail);
}

void RestoredColumn::scan(SplitRows& split) {
  const bool first = !std::exchange(scanned_, true);
  if (!first &&
      std::ranges::none_of(partners_, [&](DomainIndex index) { return split.lost_rows_last_round(index); }))
    return;
  const auto visit = [&](Position at, const FrameHeader& header, const FrameBody& body) {
    if (!body.link) return;
    partners_.insert(header.partner);
    if (!body.withdrawn() && !split.is_gone(header.partner, *body.link)) return;
    split.add_gone(entry().index, at + frame_lines(header.size));
    if (!body.withdrawn()) split_[at] = {header, {body.contents.begin(), body.contents.end()}};
  };
  std::vector<Bounds> damaged;
  for (Position from = bounds().head; from < bounds().tail;) {
    const Rows rows =
        read_owned(ring_, bounds(), {.from = from, .max_bytes = kBytesPerRead, .skip_damage = true}, visit);
    damaged.insert(damaged.end(), rows.skipped.begin(), rows.skipped.end());
    from = rows.next;
  }
  if (!first) return;
  if (!damaged.empty() && !entry().dataset) {
    losses.push_back(text("it has damaged rows between positions ", damaged.front().head, " and ",
                          damaged.back().tail, "; `fablock cat --skip-damaged` reads the rest"));
  }
  note_rows_past_tail();
}

// They may be a crashed writer's, or confirmed rows whose record was lost. Nothing tells which.
void RestoredColumn::note_rows_past_tail() {
  const std::uint64_t free = ring_.capacity() - std::min(lines_used(ring_, bounds()), ring_.capacity());
  for (Position at = bounds().tail; at < bounds().tail + free;) {
    const auto header = read_header(ring_, at);
    if (!header || header->promises || at + frame_lines(header->size) > bounds().tail + free) break;
    std::vector<std::byte> frame(frame_lines(header->size) * kLineBytes);
    ring_.read(at, frame);
    const auto body = decode_body(ring_, at, frame);
    if (!body) break;
    past_tail_.push_back({entry().name, at, header->epoch, {body->contents.begin(), body->contents.end()}});
    at += frame_lines(header->size);
  }
  if (!past_tail_.empty())
    losses.push_back(
        text("took out ", rows_text(past_tail_.size()), " that its record does not show as committed"));
}

std::vector<TakenRow> RestoredColumn::taken() const {
  std::vector<TakenRow> rows;
  for (const auto& [at, frame] : split_)
    rows.push_back({entry().name, at, frame.header.epoch, frame.contents});
  rows.insert(rows.end(), past_tail_.begin(), past_tail_.end());
  return rows;
}

void RestoredColumn::take_out_rows(Pool& pool, Epoch epoch) {
  // The log of cuts knows nothing of withdrawn rows.
  line_.horizon = split_.empty() ? std::min(line_.horizon, epoch) : epoch;
  ring_.write_head_line(line_);
  for (const auto& [at, frame] : split_)
    ring_.publish(at, store_frame(ring_, at, frame.header, frame.contents, 0));
  if (!split_.empty())
    losses.push_back(
        text("took out ", rows_text(split_.size()), " that other columns have lost their part of"));
  if (bounds().tail == entry().origin || ring_.capacity() == 0) return;
  const std::uint64_t used = std::min(lines_used(ring_, bounds()), ring_.capacity());
  ring_.erase_before(pool, bounds().head + ring_.capacity(), ring_.capacity() - used);
}

void RestoredColumn::lift(const Floors& floors) {
  const Position tail = bounds().tail;
  if (tail == entry().origin) {
    // The origin goes first. If the restore stops there, the next one finds a domain with no rows, as it
    // should.
    const Address address = state_line(ring_.layout, entry().index);
    Line line = read_line(ring_.fabric, address);
    line_.head = cargo_.value = domain_.entry.origin = floors.position;
    put_origin(ring_.layout, entry(), line);
    write_line(ring_.fabric, address, line);
  } else {
    cargo_.value = same_place_from(ring_, tail, floors.position);
    // A head cannot be found again from across a gap, so the other line keeps a copy.
    deliveries_ = {.tail = tail, .head = line_.head};
    post_lines(floors.epoch);
  }
  line_.erasing = false;
  log_cut(ring_, line_, {floors.epoch, tail});
  post_record(floors.epoch);
}

void RestoredColumn::mend_if_dataset(Pool& pool, Epoch epoch) {
  const Position tail = bounds().tail;
  if (!entry().dataset || tail == entry().origin || !mend_dataset(pool, ring_, bounds(), losses)) return;
  cargo_.value = tail + kManifestLines;
  post_record(epoch);
  ring_.fabric.fence();
  // The log of cuts knows nothing of the appends that were taken out.
  ring_.write_head_line(line_ = {.head = tail, .erasing = true, .horizon = epoch});
}

}  // namespace fablock::detail
