#include "packed/added_columns.hpp"

#include "packed/array.hpp"
#include "platform/hash.hpp"

namespace fablock::detail {
namespace {

// The name and the type follow, padded to a word.
struct EntryHeader {
  std::uint32_t checksum;
  std::uint16_t name_bytes, type_bytes;

  std::size_t bytes() const { return sizeof *this + (name_bytes + type_bytes + 7U) / 8 * 8; }
};

std::uint32_t checksum_of(Bytes entry, std::uint64_t seed) {
  return static_cast<std::uint32_t>(hash(entry.subspan(sizeof(EntryHeader::checksum)), seed)) | 1;
}

// Empty unless an intact one starts there.
Bytes entry_at(Bytes copy, std::size_t at, std::uint64_t seed) {
  if (at == copy.size()) return {};
  const auto header = load_as<EntryHeader>(&copy[at]);
  if (header.bytes() > copy.size() - at) return {};
  const Bytes entry = copy.subspan(at, header.bytes());
  return checksum_of(entry, seed + at) == header.checksum ? entry : Bytes();
}

}  // namespace

std::vector<std::byte> AddedColumns::encode(const Shape& shape) const {
  std::vector<std::byte> copy;
  for (const Field& field : std::span(shape.schema).subspan(shape.original())) {
    EntryHeader header{0, static_cast<std::uint16_t>(field.name.size()),
                       static_cast<std::uint16_t>(field.type.size())};
    const std::size_t at = copy.size();
    copy.resize(at + header.bytes());
    const std::span entry = std::span(copy).subspan(at);
    const std::string words = field.name + field.type;
    std::ranges::copy(std::as_bytes(std::span(words)),
                      std::ranges::copy(bytes_of(header), entry.begin()).out);
    header.checksum = checksum_of(entry, seed_ + at);
    std::ranges::copy(bytes_of(header), entry.begin());
  }
  return copy;
}

std::vector<std::byte> AddedColumns::read_copy(std::size_t copy, std::size_t size) const {
  std::vector<std::byte> bytes(size);
  if (size == 0) return bytes;
  const Address address = place_.address + copy * place_.size / 2;
  log_.fabric.invalidate(address, size);
  log_.fabric.fence();
  log_.fabric.load(address, bytes);
  return bytes;
}

Schema AddedColumns::read() const {
  const std::array copies{read_copy(0, place_.size / 2), read_copy(1, place_.size / 2)};
  Schema fields;
  for (std::size_t at = 0;;) {
    Bytes entry = entry_at(copies[0], at, seed_);
    if (entry.empty()) entry = entry_at(copies[1], at, seed_);
    if (entry.empty()) return fields;
    const auto header = load_as<EntryHeader>(entry.data());
    const auto* const name = reinterpret_cast<const char*>(entry.data() + sizeof header);
    fields.push_back({{name, header.name_bytes}, {name + header.name_bytes, header.type_bytes}, true});
    at += entry.size();
  }
}

// The earlier entries' words stay as they are, so a write that is cut short spoils none. It writes every
// page, since a full disk may refuse to read one that nobody has written.
void AddedColumns::write(const Shape& shape) const {
  std::vector<std::byte> copy = encode(shape);
  if (copy.size() > place_.size / 2) {
    fail(Errc::pool_full, "the dataset '", log_.entry.name, "' has ", place_.size / 2,
         " bytes for the names and types of added columns, and they would need ", copy.size());
  }
  copy.resize(place_.size / 2);
  for (std::size_t at = 0; at < place_.size; at += kLineBytes)
    post_line(log_.fabric, place_.address + at, load_as<Line>(&copy[at % copy.size()]));
  log_.fabric.fence();
}

bool AddedColumns::has_both_copies(const Shape& shape) const {
  const std::vector<std::byte> copy = encode(shape);
  return read_copy(0, copy.size()) == copy && read_copy(1, copy.size()) == copy;
}

}  // namespace fablock::detail
