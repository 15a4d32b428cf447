#include "packed/store.hpp"

#include "packed/added_columns.hpp"
#include "packed/array.hpp"
#include "platform/hash.hpp"
#include "region/checked_word.hpp"

namespace fablock::detail {
namespace {

constexpr std::array kHeadFields{&Heads::first_row, &Heads::first_block, &Heads::erased, &Heads::written};
// The tag is in both of these, and the higher counts. They are plain zeros until a column is added.
constexpr std::array kTagWords{kHeadFields.size(), kHeadFields.size() + 1};
constexpr std::size_t kClearedWord = kTagWords.back() + 1;

// Each copy of the schema starts with this. Then come each column's name, type and '0' or '1', ended by
// zeros.
struct SchemaHeader {
  std::uint64_t checksum;
  std::uint32_t size;
  std::uint32_t from_origin;
};

Address heads_line(const DomainEntry& entry) { return entry.extent.address + entry.ring_bytes(); }

std::uint64_t seed_of(const Ring& log) {
  return log.layout.salt() ^ (log.entry.generation * kMaxDomains * 2 + log.entry.index);
}

// The word does not depend on its address, which changes when the dataset grows.
CheckedWord head_word(const Ring& log, std::size_t word) { return {0, word, kPositionBits, seed_of(log)}; }

std::optional<std::uint64_t> shape_tag_in(const Ring& log, const Line& heads) {
  std::optional<std::uint64_t> tag;
  for (const std::size_t word : kTagWords)
    tag = std::max(tag, heads[word] == 0 ? 0 : head_word(log, word).get(heads));
  return tag;
}

std::uint64_t schema_checksum(const Ring& log, Bytes copy) {
  return hash(copy.subspan(sizeof(SchemaHeader::checksum)), seed_of(log));
}

// The copies' lines take turns, so that either can be found without the other.
std::vector<std::byte> read_copy(const Ring& log, std::size_t copy, std::uint64_t lines) {
  const Address first = heads_line(log.entry) + (1 + copy) * kLineBytes;
  log.fabric.invalidate(first, (2 * lines - 1) * kLineBytes);
  log.fabric.fence();
  std::vector<std::byte> bytes(lines * kLineBytes);
  for (std::uint64_t line = 0; line < lines; ++line)
    log.fabric.load(first + 2 * line * kLineBytes, std::span(bytes).subspan(line * kLineBytes, kLineBytes));
  return bytes;
}

Schema decode_schema(Bytes copy) {
  std::string_view rest(reinterpret_cast<const char*>(copy.data()), copy.size());
  rest.remove_prefix(sizeof(SchemaHeader));
  const auto take = [&] {
    std::string word(rest.substr(0, rest.find('\0')));
    rest.remove_prefix(std::min(word.size() + 1, rest.size()));
    return word;
  };
  Schema schema;
  while (rest.find_first_not_of('\0') != std::string_view::npos)
    schema.push_back({take(), take(), take() == "1"});
  return schema;
}

std::shared_ptr<const StoredShape> read_original(const Ring& log) {
  constexpr std::uint64_t kMostBytes = 1 << 20;
  const std::uint64_t room =
      std::min(kMostBytes, (log.entry.extent.size - log.entry.ring_bytes() - kLineBytes) / 2);
  for (const std::size_t copy : {0, 1}) {
    const auto header = load_as<SchemaHeader>(read_copy(log, copy, 1).data());
    if (header.size < kLineBytes || header.size > room) continue;
    const std::vector<std::byte> bytes = read_copy(log, copy, header.size / kLineBytes);
    if (schema_checksum(log, bytes) == header.checksum)
      return std::make_shared<StoredShape>(Shape(decode_schema(bytes)), header.from_origin != 0);
  }
  fail(Errc::corrupt, "the schema of the dataset '", log.entry.name, "' is damaged");
}

}  // namespace

void request_heads(const Ring& log) { request_line(log.fabric, heads_line(log.entry)); }

Heads load_heads(const Ring& log) { return decode_heads(log, load_line(log.fabric, heads_line(log.entry))); }

Heads decode_heads(const Ring& log, const Line& line) {
  const std::optional<std::uint64_t> tag = shape_tag_in(log, line);
  Heads heads{.shape_tag = tag.value_or(0), .cleared = head_word(log, kClearedWord).get(line).value_or(0)};
  for (std::size_t word = 0; word < kHeadFields.size(); ++word) {
    const auto value = head_word(log, word).get(line);
    if (!value || !tag) fail(Errc::corrupt, "the heads of the dataset '", log.entry.name, "' are damaged");
    heads.*kHeadFields[word] = *value;
  }
  return heads;
}

std::optional<std::uint64_t> load_shape_tag(const Ring& log) {
  return shape_tag_in(log, load_line(log.fabric, heads_line(log.entry)));
}

StoredShape::StoredShape(Shape shape, bool from_origin)
    : shape(std::move(shape)), from_origin(from_origin), encoded(sizeof(SchemaHeader)) {
  for (const Field& field : std::span(this->shape.schema).first(this->shape.original())) {
    for (const std::string& word : {field.name, field.type, std::string(field.nullable ? "1" : "0")}) {
      const Bytes bytes = std::as_bytes(std::span(word.c_str(), word.size() + 1));
      encoded.insert(encoded.end(), bytes.begin(), bytes.end());
    }
  }
  encoded.resize((encoded.size() + kLineBytes - 1) / kLineBytes * kLineBytes);
  const SchemaHeader header{0, static_cast<std::uint32_t>(encoded.size()), from_origin ? 1U : 0U};
  std::memcpy(encoded.data(), &header, sizeof header);
}

std::shared_ptr<const StoredShape> StoredShape::read(const Ring& log) {
  request_heads(log);
  std::shared_ptr<const StoredShape> original = read_original(log);
  const std::optional<std::uint64_t> tag = load_shape_tag(log);
  if (!tag) return salvage(log);
  if (*tag == 0) return original;
  log.fabric.secure(heads_line(log.entry));
  Schema added = AddedColumns(log, seed_of(log)).read();
  added.resize(std::min(added.size(), *tag >> 32));
  std::shared_ptr<const StoredShape> whole = original->with(added);
  if (whole->tag() != *tag)
    fail(Errc::corrupt, "the added columns of the dataset '", log.entry.name, "' are damaged");
  return whole;
}

std::shared_ptr<const StoredShape> StoredShape::salvage(const Ring& log) {
  return read_original(log)->with(uses_annex(log) ? AddedColumns(log, seed_of(log)).read() : Schema());
}

std::shared_ptr<const StoredShape> StoredShape::with(std::span<const Field> added) const {
  Schema fields = shape.schema;
  fields.insert(fields.end(), added.begin(), added.end());
  return std::make_shared<StoredShape>(Shape(std::move(fields), shape.added_ids.size() + added.size()),
                                       from_origin);
}

void StoredShape::require_room(std::string_view name, std::uint64_t bytes) const {
  const std::uint64_t least = std::max(kMinDatasetBytes, 4 * lines() * kLineBytes);
  if (bytes < least)
    fail(Errc::invalid_argument, "the dataset '", name, "' needs at least ", least, " bytes, not ", bytes);
}

Store::Store(const Ring& log, const StoredShape& stored)
    : log(log),
      shape(stored.shape),
      stored_(stored),
      base_(heads_line(log.entry) + stored.lines() * kLineBytes) {
  const Extent& extent = log.entry.extent;
  stored.require_room(name(), extent.size);
  bytes_ = (extent.address + extent.size - base_) / kLineBytes * kLineBytes;
}

std::uint64_t Store::seed() const { return seed_of(log); }

Heads Store::read_heads() const {
  request_heads(log);
  log.fabric.fence();
  const Heads heads = load_heads(log);
  log.fabric.secure(heads_line(log.entry));
  return heads;
}

std::optional<RowNumber> Store::read_first_row_if_intact() const {
  return head_word(log, 0).get(read_line(log.fabric, heads_line(log.entry)));
}

void Store::write_heads(const Heads& heads) const {
  Line line{};
  for (std::size_t word = 0; word < kHeadFields.size(); ++word)
    head_word(log, word).put(line, heads.*kHeadFields[word]);
  if (const std::uint64_t tag = std::max(heads.shape_tag, stored_.tag()); tag != 0) {
    for (const std::size_t word : kTagWords) head_word(log, word).put(line, tag);
  }
  if (heads.cleared != 0) head_word(log, kClearedWord).put(line, heads.cleared);
  write_line(log.fabric, heads_line(log.entry), line);
}

void Store::write_shape() const {
  std::vector<std::byte> copy = stored_.encoded;
  const std::uint64_t checksum = schema_checksum(log, copy);
  std::memcpy(copy.data(), &checksum, sizeof checksum);
  for (std::size_t line = 0; line + 1 < stored_.lines(); ++line) {
    post_line(log.fabric, heads_line(log.entry) + (1 + line) * kLineBytes,
              load_as<Line>(&copy[line / 2 * kLineBytes]));
  }
  log.fabric.fence();
}

void Store::write_added_columns() const {
  if (stored_.tag() != 0) AddedColumns(log, seed()).write(shape);
}

bool Store::has_both_copies_of_shape() const {
  const std::uint64_t lines = stored_.encoded.size() / kLineBytes;
  return read_copy(log, 0, lines) == read_copy(log, 1, lines) &&
         (stored_.tag() == 0 || AddedColumns(log, seed()).has_both_copies(shape));
}

// Calls `visit(address, offset, size)` once, or twice if the range wraps.
template <class Visit>
void Store::for_each_piece(std::uint64_t place, std::size_t size, Visit&& visit) const {
  if (size == 0) return;
  if (size > bytes_) fail(Errc::corrupt, "the dataset '", name(), "' claims more rows than its extent holds");
  const std::size_t before_the_end = std::min(size, bytes_ - place % bytes_);
  visit(base_ + place % bytes_, 0, before_the_end);
  if (before_the_end < size) visit(base_, before_the_end, size - before_the_end);
}

void Store::request(std::uint64_t place, std::size_t size) const {
  for_each_piece(place, size, [&](Address address, std::size_t, std::size_t part) {
    log.fabric.invalidate(address, part);
  });
}

void Store::load(std::uint64_t place, std::span<std::byte> into) const {
  for_each_piece(place, into.size(), [&](Address address, std::size_t offset, std::size_t part) {
    log.fabric.load(address, into.subspan(offset, part));
  });
}

void Store::post(Position at, Bytes lines) const {
  for_each_piece(at * kLineBytes, lines.size(), [&](Address address, std::size_t offset, std::size_t part) {
    const Result<> stored = attempt([&] { log.fabric.store(address, lines.subspan(offset, part)); });
    // Even after a failure. Lines left in the cache could land later, on another owner's blocks.
    log.fabric.flush(address, part);
    if (!stored) log.fabric.fence();
    stored.value();
  });
}

std::vector<AddressRange> Store::ranges(Position from, Position to) const {
  std::vector<AddressRange> ranges;
  for_each_piece(from * kLineBytes, (to - from) * kLineBytes,
                 [&](Address address, std::size_t, std::size_t part) {
                   ranges.push_back({address, address + part});
                 });
  return ranges;
}

void Store::erase(Pool& pool, Position from, Position to) const {
  for (const AddressRange range : ranges(from, to)) log.erase(pool, range);
  log.fabric.fence();
}

}  // namespace fablock::detail
