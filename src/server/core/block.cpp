#include "server/core/block.hpp"

#include "platform/hash.hpp"

namespace fablock::detail::server {
namespace {

constexpr std::size_t kParityAt = kBlockBytes - kLineBytes;

Line line_at(View block, std::size_t offset) {
  Line line;
  std::memcpy(line.data(), &block[offset], kLineBytes);
  return line;
}

void toggle(Line& line, const Line& bits) {
  for (std::size_t word = 0; word < line.size(); ++word) line[word] ^= bits[word];
}

void toggle(std::span<std::byte> block, std::size_t offset, const Line& bits) {
  Line line = line_at(block, offset);
  toggle(line, bits);
  std::memcpy(&block[offset], line.data(), kLineBytes);
}

// Zero for a block as it was sealed, and otherwise the bits that have changed, if they share a line.
Line syndrome(View block) {
  Line sum{};
  for (std::size_t offset = 0; offset < kBlockBytes; offset += kLineBytes)
    toggle(sum, line_at(block, offset));
  return sum;
}

bool is_whole(View block, std::uint64_t seed) {
  return word::Reader(block.subspan(kBlockContentBytes)).take<std::uint64_t>() ==
         hash(block.first(kBlockContentBytes), seed);
}

}  // namespace

void seal(std::span<std::byte> block, std::uint64_t seed) {
  const std::uint64_t sum = hash(block.first(kBlockContentBytes), seed);
  std::memcpy(&block[kBlockContentBytes], &sum, sizeof sum);
  toggle(block, kParityAt, syndrome(block));
}

bool unseal(std::span<std::byte> block, std::uint64_t seed) {
  if (is_whole(block, seed)) return true;
  const Line changed = syndrome(block);
  for (std::size_t offset = 0; changed != Line{} && offset < kParityAt; offset += kLineBytes) {
    toggle(block, offset, changed);
    if (is_whole(block, seed)) return true;
    toggle(block, offset, changed);
  }
  return false;
}

bool is_zero(View bytes) {
  return bytes.empty() ||
         (bytes[0] == std::byte{0} && std::memcmp(bytes.data(), bytes.data() + 1, bytes.size() - 1) == 0);
}

std::optional<Bytes> TwinRecord::load() {
  std::optional<Bytes> newest;
  Bytes block(kBlockBytes);
  for (const unsigned copy : {0U, 1U}) {
    if (!attempt([&] { disk_.read(offset_of(copy), block); }) || !unseal(block, seed_ + offset_of(copy)))
      continue;
    word::Reader reader(block);
    const auto revision = reader.take<std::uint64_t>();
    if (revision <= revision_) continue;
    const View content = reader.take_bytes(reader.take<std::uint64_t>());
    newest.emplace(content.begin(), content.end());
    revision_ = revision;
    sound_copy_ = copy;
  }
  return newest;
}

void TwinRecord::save(View content) {
  if (content.size() > kMaxContentBytes) fail(Errc::invalid_argument, "a record is too long for its block");
  Bytes block = word::message(++revision_, std::uint64_t{content.size()});
  word::put_bytes(block, content);
  block.resize(kBlockBytes);
  for (const unsigned copy : {sound_copy_ ^ 1, sound_copy_}) {
    seal(block, seed_ + offset_of(copy));
    disk_.write_through(offset_of(copy), block);
    sound_copy_ = copy;
  }
}

}  // namespace fablock::detail::server
