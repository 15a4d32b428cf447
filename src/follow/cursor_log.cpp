#include "follow/cursor_log.hpp"

#include "column/scan.hpp"
#include "platform/varint.hpp"

namespace fablock::detail {
namespace {

// Each row starts with one of these.
constexpr std::uint64_t kFull = 0x0C'0A5E'F011, kMoves = 0x0C'0A5E'D1FF;
constexpr std::size_t kMostNameBytes = 255;

template <class Put>
std::vector<std::byte> encode(Put&& put) {
  VarintCounter counter;
  put(counter);
  std::vector<std::byte> row(counter.size);
  VarintWriter writer{row.data()};
  put(writer);
  return row;
}

std::vector<StoredCursor> decode_cursors(VarintReader& in) {
  std::vector<StoredCursor> cursors;
  while (in.sound && !in.rest.empty()) {
    StoredCursor& cursor = cursors.emplace_back();
    cursor.name.resize(std::min<std::uint64_t>(in.take(), kMostNameBytes));
    in.take_bytes(std::as_writable_bytes(std::span(cursor.name)));
    cursor.is_followed = in.take() != 0;
    cursor.next = in.take();
  }
  return cursors;
}

}  // namespace

std::vector<std::byte> encode_full_row(std::uint64_t opening, std::span<const StoredCursor> cursors) {
  return encode([&](auto& out) {
    out.put(kFull);
    out.put(opening);
    for (const StoredCursor& cursor : cursors) {
      out.put(cursor.name.size());
      out.put_bytes(std::as_bytes(std::span(cursor.name)));
      out.put(cursor.is_followed ? 1 : 0);
      out.put(cursor.next);
    }
  });
}

std::vector<std::byte> encode_moves(std::span<const CursorMove> moves) {
  return encode([&](auto& out) {
    out.put(kMoves);
    for (const auto& [slot, to] : moves) {
      out.put(slot);
      out.put(to);
    }
  });
}

void CursorLog::apply(Bytes row, Position at, Position end) {
  if (at < next) return;
  VarintReader in{row};
  const auto require = [&](bool is_sound) {
    if (!is_sound) fail(Errc::corrupt, "the row at ", at, " of '", domain, "' is not a consumer's");
  };
  const std::uint64_t kind = in.take();
  require(kind == kFull || kind == kMoves);
  if (kind == kFull) {
    const std::uint64_t its_opening = in.take();
    std::vector<StoredCursor> all = decode_cursors(in);
    require(in.sound && its_opening != 0);
    opening = its_opening;
    cursors = std::move(all);
    full_at = at;
    full_bytes = Column::footprint(row.size());
    bytes_of_moves = 0;
  } else {
    while (opening != 0 && !in.rest.empty()) {
      const CursorMove move{in.take(), in.take()};
      require(in.sound && move.slot < cursors.size());
      cursors[move.slot].next = move.next;
    }
    bytes_of_moves += Column::footprint(row.size());
  }
  next = end;
}

void CursorLog::read_up_to(Position end, const std::function<Rows(const Range&)>& read) {
  while (next < end) {
    const Rows rows = read({.from = next, .to = end});
    for (std::size_t i = 0; i < rows.rows.size(); ++i)
      apply(rows[i], rows.rows[i].position, rows.rows[i].position + 1);
    next = rows.rows.empty() ? end : rows.next;
  }
  if (opening == 0 && bytes_of_moves != 0) {
    fail(Errc::corrupt, "the first rows of '", domain,
         "' have been dropped, and its cursors with them: remove it to start anew");
  }
}

CursorLog read_cursor_log(const Ring& ring) {
  for (;;) {
    const Bounds bounds = column_bounds(ring);
    CursorLog log{ring.entry.name, bounds.head};
    const Result<> done = attempt([&] { log.read_up_to(bounds.tail, std::bind_front(read_column, ring)); });
    if (!done.is(Errc::truncated)) return done.value(), log;
  }
}

}  // namespace fablock::detail
