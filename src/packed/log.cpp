#include "packed/log.hpp"

#include "column/gaps.hpp"
#include "column/scan.hpp"

namespace fablock::detail {
namespace {

constexpr RowCount kManifestMark = 0xFFFF;
constexpr RowCount kPatchMark = 0xFFFE;
constexpr std::size_t kUsualFrameBytes = 96;

using ValueSize = std::uint32_t;

void add_to(std::vector<std::byte>& frame, Bytes bytes) {
  frame.insert(frame.end(), bytes.begin(), bytes.end());
}

// Only a bug could put a malformed frame behind a checksum, but it must not make a reader overrun.
Bytes take(Bytes& rest, std::size_t size) {
  if (size > rest.size()) fail(Errc::corrupt, "a frame of a dataset's log is malformed");
  return std::exchange(rest, rest.subspan(size)).first(size);
}

template <class T>
T take(Bytes& rest) {
  return load_as<T>(take(rest, sizeof(T)).data());
}

Bytes take_value(Bytes& rest, const Type& type) {
  if (type.width != 0) return take(rest, type.width);
  return take(rest, type.kind == Type::boolean ? 1 : take<ValueSize>(rest));
}

void unpack_row(const Shape& shape, Bytes& rest, std::span<Array* const> into) {
  const Bytes nulls = take(rest, bytes_for_bits(shape.original()));
  for (std::size_t column = 0; column < shape.original(); ++column) {
    std::optional<Bytes> value;
    if (!bit_at(nulls.data(), column)) value = take_value(rest, shape.types[column]);
    if (into[column] != nullptr) into[column]->add(value);
  }
}

// It comes before an added column's values, which are left out if they are all null.
struct AddedPart {
  std::uint32_t id;
  ValueSize bytes;
};

// Empty if the frame has no values for that column.
std::optional<Bytes> take_added(Bytes& rest, std::uint32_t id) {
  if (Bytes ahead = rest; ahead.empty() || take<AddedPart>(ahead).id != id) return {};
  return take(rest, take<AddedPart>(rest).bytes);
}

ArrayView take_column(Bytes& rest, const Type& type, RowCount rows) {
  ArrayView view;
  if (take<RowCount>(rest) != 0) view.validity = take(rest, bytes_for_bits(rows)).data();
  if (type.varies()) view.offsets = take(rest, (rows + 1) * sizeof(Array::Offset)).data();
  view.values = take(rest, type.varies() ? view.start(rows) : view.bytes(type, 0, rows)).data();
  return view;
}

}  // namespace

RowWriter::RowWriter(const Shape& shape) : shape_(shape) {
  frame_.reserve(kUsualFrameBytes);
  add_to(frame_, bytes_of(RowCount{1}));
  frame_.resize(sizeof(RowCount) + bytes_for_bits(shape.original()));
}

void RowWriter::add(std::optional<Bytes> value) {
  if (column_ >= shape_.original()) {
    if (value)
      add_to(frame_,
             bytes_of(AddedPart{shape_.id_of_first(column_ + 1), static_cast<ValueSize>(value->size())}));
    add_to(frame_, value.value_or(Bytes()));
  } else if (value) {
    if (shape_.types[column_].varies()) add_to(frame_, bytes_of(static_cast<ValueSize>(value->size())));
    add_to(frame_, *value);
  } else {
    frame_[sizeof(RowCount) + column_ / 8] |= std::byte{1} << column_ % 8;
  }
  ++column_;
}

std::vector<std::byte> encode_rows(const Shape& shape, std::span<const Array> columns) {
  if (columns.front().rows == 1) {
    RowWriter writer(shape);
    for (const Array& column : columns) writer.add(column.view().at(*column.type, 0));
    return std::move(writer).finish();
  }
  std::vector<std::byte> frame;
  frame.reserve(lines_for(columns) * kLineBytes);
  add_to(frame, bytes_of(static_cast<RowCount>(columns.front().rows)));
  for (std::size_t count = 0; const Array& column : columns) {
    if (++count > shape.original()) {
      if (column.nulls == column.rows) continue;
      const auto bytes =
          sizeof(RowCount) + column.validity.size() + column.offsets.size() + column.values.size();
      add_to(frame, bytes_of(AddedPart{shape.id_of_first(count), static_cast<ValueSize>(bytes)}));
    }
    add_to(frame, bytes_of(static_cast<RowCount>(column.nulls)));
    for (const Buffer* part : {&column.validity, &column.offsets, &column.values})
      add_to(frame, part->bytes());
  }
  return frame;
}

std::vector<std::size_t> unpack_frame(const Shape& shape, Bytes frame, std::span<Array* const> into) {
  const auto rows = take<RowCount>(frame);
  if (rows == 1) unpack_row(shape, frame, into);
  for (std::size_t column = 0; rows != 1 && column < shape.original(); ++column) {
    const ArrayView view = take_column(frame, shape.types[column], rows);
    if (into[column] != nullptr) into[column]->add(view, 0, rows);
  }
  std::vector<std::size_t> added;
  for (std::size_t column = shape.original(); column < shape.size(); ++column) {
    std::optional<Bytes> part = take_added(frame, shape.id_of_first(column + 1));
    if (part) added.push_back(column);
    if (column >= into.size() || into[column] == nullptr) continue;
    if (rows == 1) {
      into[column]->add(part);
    } else if (part) {
      into[column]->add(take_column(*part, shape.types[column], rows), 0, rows);
    } else {
      into[column]->add_nulls(rows);
    }
  }
  return added;
}

std::vector<std::byte> encode_manifest(const Manifest& manifest) {
  std::vector<std::byte> frame(sizeof kManifestMark + sizeof manifest);
  std::memcpy(frame.data(), &kManifestMark, sizeof kManifestMark);
  std::memcpy(&frame[sizeof kManifestMark], &manifest, sizeof manifest);
  return frame;
}

bool is_manifest(Bytes frame) { return take<RowCount>(frame) == kManifestMark; }

std::vector<std::byte> encode_patch(std::uint64_t lines, RowNumber next_row) {
  std::vector<std::byte> frame(lines * kLineBytes - kHeaderBytes - kTrailerBytes);
  std::memcpy(frame.data(), &kPatchMark, sizeof kPatchMark);
  std::memcpy(&frame[sizeof kPatchMark], &next_row, sizeof next_row);
  return frame;
}

RowNumber lowest_row_at(const DomainEntry& entry, Position at) {
  return may_have_gaps(entry.origin, at) ? at / kGapGrid * kGapGrid : 0;
}

void Log::note(const DomainEntry& entry, std::size_t index) {
  Bytes rest = frames[index];
  const auto count = take<RowCount>(rest);
  if (count == kManifestMark) {
    manifest = take<Manifest>(rest);
    manifest_at = frames.rows[index].position;
    end = manifest.next_row;
    has_packed_rows |= !loose.empty();
    loose.clear();
  } else if (count == kPatchMark) {
    end = std::max(end, take<RowNumber>(rest));
  } else if (count != 0) {
    const RowNumber first = std::max(end, lowest_row_at(entry, frames.rows[index].position));
    end = loose.emplace_back(LooseFrame{first, count, index}).end_row();
  }
}

std::size_t Log::run_from(const Shape& shape, std::size_t first) const {
  const auto belongs = [&](std::size_t next) {
    return loose[next].first_row == loose[next - 1].end_row() &&
           (loose[next].end_row() - loose[first].first_row) * shape.least_row_bytes <= kMostRunBytes;
  };
  std::size_t last = first;
  while (last + 1 < loose.size() && belongs(last + 1)) ++last;
  return last + 1 - first;
}

void Log::unpack(const Shape& shape, std::size_t first, std::size_t count,
                 std::span<Array* const> into) const {
  for (const LooseFrame& frame : std::span(loose).subspan(first, count))
    unpack_frame(shape, frames[frame.index], into);
}

FrameVisitor Log::stamp_visitor() {
  return [this](Position at, const FrameHeader&, const FrameBody& body) {
    stamps.note(at, body.stamp);
    if (body.stamp.offset != 0) every_stamp.push_back({body.stamp, at});
  };
}

LastStamps Log::stamps_within(const Bounds& positions) const {
  LastStamps within;
  auto stamp = std::ranges::lower_bound(every_stamp, positions.head, {}, &LastStamps::Placed::at);
  for (; stamp != every_stamp.end() && stamp->at < positions.tail; ++stamp) within.note(stamp->at, *stamp);
  return within;
}

Position Log::position_of_loose(std::size_t index) const {
  return index < loose.size() ? frames.rows[loose[index].index].position : kNoLimit;
}

Log read_log(const Ring& log, const Bounds& bounds, const LogCursor& known) {
  const bool goes_on = known.manifest_at && known.next >= bounds.head && known.next <= bounds.tail;
  Log read{goes_on ? known : LogCursor{.next = bounds.head}};
  const FrameVisitor note_stamps = known.manifest_at ? nullptr : read.stamp_visitor();
  for (read.frames.next = read.next; read.frames.next < bounds.tail;)
    add_rows(read.frames, read_owned(log, bounds, {.from = read.frames.next}, note_stamps));
  read.loose.reserve(read.frames.rows.size());
  for (std::size_t index = 0; index < read.frames.rows.size(); ++index) read.note(log.entry, index);
  if (!read.manifest_at) fail(Errc::corrupt, "the dataset '", log.entry.name, "' has lost its manifest");
  read.next = bounds.tail;
  read.end = std::max(read.end, lowest_row_at(log.entry, bounds.tail));
  return read;
}

}  // namespace fablock::detail
