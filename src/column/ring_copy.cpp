#include "column/ring_copy.hpp"

#include "region/cell.hpp"

namespace fablock::detail {
namespace {

AddressRange line_at(Address address) { return {address, address + kLineBytes}; }

}  // namespace

RingCopy::RingCopy(const Ring& ring, std::optional<AddressRange> steady,
                   std::span<const AddressRange> contents)
    : ring_(ring) {
  const Address record = ring.layout.domain(ring.entry.index).record();
  std::vector ends{line_at(head_line(ring.layout, ring.entry.index)),
                   line_at(delivery_line(ring.layout, ring.entry.index))};
  std::vector between{line_at(record)};
  if (steady) {
    ends.push_back(*steady);
    between.push_back(line_at(steady->begin));
  }
  std::array steps{blank_pieces(ends), blank_pieces(between), blank_pieces(ends), blank_pieces(contents)};
  const std::array copies{copies_into(steps[0]), copies_into(steps[1]), copies_into(steps[2]),
                          copies_into(steps[3])};
  ring.fabric.read_in_order(std::vector<Copies>(copies.begin(), copies.end()));
  const bool stood_still = steps[0] == steps[2];
  for (std::vector<Piece>& step : steps) std::ranges::move(step, std::back_inserter(pieces_));

  // Only one look: a second at the same copy would take a read that met two writes for damage.
  of_one_moment_ = stood_still && Cell(record, ring.layout.salt()).try_load(*this).has_value();
}

RingCopy RingCopy::of_log(const Ring& log, std::optional<AddressRange> steady) {
  const AddressRange all{log.entry.extent.address, log.entry.extent.address + log.entry.ring_bytes()};
  return RingCopy(log, steady, {&all, 1});
}

std::vector<RingCopy::Piece> RingCopy::blank_pieces(std::span<const AddressRange> ranges) {
  std::vector<Piece> pieces;
  for (const auto& [begin, end] : ranges) pieces.push_back({begin, std::vector<std::byte>(end - begin)});
  return pieces;
}

std::vector<Copy> RingCopy::copies_into(std::vector<Piece>& pieces) {
  std::vector<Copy> copies;
  copies.reserve(pieces.size());
  for (Piece& piece : pieces) copies.push_back({piece.address, piece.bytes});
  return copies;
}

const std::byte* RingCopy::find(Address address, std::size_t size) const {
  for (const Piece& piece : pieces_) {
    if (piece.address <= address && address + size <= piece.address + piece.bytes.size())
      return piece.bytes.data() + (address - piece.address);
  }
  return nullptr;
}

void RingCopy::load(Address address, std::span<std::byte> into) {
  if (const std::byte* copy = find(address, into.size()))
    return void(std::copy_n(copy, into.size(), into.begin()));
  read_afresh_ = true;
  ring_.fabric.load(address, into);
}

void RingCopy::invalidate(Address address, std::size_t size) {
  if (find(address, size) == nullptr) ring_.fabric.invalidate(address, size);
}

}  // namespace fablock::detail
