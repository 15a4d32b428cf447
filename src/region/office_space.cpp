#include "region/office_space.hpp"

#include <bit>

#include "fabric/access.hpp"
#include "region/checked_word.hpp"

namespace fablock::detail {
namespace {

constexpr unsigned kRingAt = 32, kOfficesAt = 37, kAnnexesAt = 40, kValueBits = 43;
constexpr std::uint64_t kKnown = std::uint64_t{1} << kValueBits;

std::uint64_t packed(const OfficeSpace& space) {
  return space.start / Layout::kPageBytes |
         static_cast<std::uint64_t>(std::countr_zero(space.ring_bytes)) << kRingAt |
         static_cast<std::uint64_t>(std::countr_zero(space.offices)) << kOfficesAt |
         std::uint64_t{space.annex_scale} << kAnnexesAt;
}

OfficeSpace unpacked(std::uint64_t value) {
  return {.start = (value & low_bits(kRingAt)) * Layout::kPageBytes,
          .ring_bytes = 1U << (value >> kRingAt & low_bits(kOfficesAt - kRingAt)),
          .offices = 1U << (value >> kOfficesAt & low_bits(kAnnexesAt - kOfficesAt)),
          .annex_scale = static_cast<std::uint32_t>(value >> kAnnexesAt & low_bits(kValueBits - kAnnexesAt))};
}

CheckedWord copy_in(const Layout& layout, std::uint32_t stripe, std::size_t word) {
  return {office_space_line(layout, stripe), word, kValueBits, layout.salt()};
}

}  // namespace

Line encode_office_space(const Layout& layout, std::uint32_t stripe, const OfficeSpace& space) {
  Line line;
  for (std::size_t word = 0; word < line.size(); ++word)
    copy_in(layout, stripe, word).put(line, packed(space));
  return line;
}

OfficeSpace decode_office_space(const Layout& layout, std::uint32_t stripe, const Line& line) {
  std::vector<std::uint64_t> seen;
  for (std::size_t word = 0; word < line.size(); ++word) {
    const std::optional<std::uint64_t> value = copy_in(layout, stripe, word).get(line);
    if (!value) continue;
    if (std::ranges::count(seen, *value) != 0) return unpacked(*value);
    seen.push_back(*value);
  }
  fail(Errc::corrupt, "the line that says where the offices of stripe ", stripe,
       " are is damaged, at address ", office_space_line(layout, stripe));
}

OfficeSpace read_office_space(Fabric& fabric, const Layout& layout, std::uint32_t stripe) {
  const Address address = office_space_line(layout, stripe);
  const Line line = read_line(fabric, address);
  fabric.secure(address);
  return decode_office_space(layout, stripe, line);
}

void OfficeSpaces::request(Fabric& fabric, std::uint32_t stripe) {
  if (known_.at(stripe) == 0) request_line(fabric, office_space_line(layout_, stripe));
}

void OfficeSpaces::load(Fabric& fabric, std::uint32_t stripe) {
  if (known_.at(stripe) != 0) return;
  const Line line = load_line(fabric, office_space_line(layout_, stripe));
  if (const auto space = attempt([&] { return decode_office_space(layout_, stripe, line); }))
    known_[stripe] = packed(*space) | kKnown;
}

OfficeSpace OfficeSpaces::on(Fabric& fabric, std::uint32_t stripe) {
  std::atomic<std::uint64_t>& known = known_.at(stripe);
  if (known.load(std::memory_order_relaxed) == 0)
    known.store(packed(read_office_space(fabric, layout_, stripe)) | kKnown, std::memory_order_relaxed);
  return unpacked(known.load(std::memory_order_relaxed));
}

}  // namespace fablock::detail
