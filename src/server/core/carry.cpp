#include "server/core/carry.hpp"

#include "platform/hash.hpp"

namespace fablock::detail::server {
namespace {

// A block has its carry's note, and then these, each with its lines. Zeros end them.
struct PartHead {
  std::uint64_t number : 56;
  std::uint64_t level : 8;
  LineSet lines;
};

constexpr std::size_t kLeastPartBytes = sizeof(PartHead) + kLineBytes;
// The log's writes wait while a hole is being made.
constexpr std::uint64_t kLargestHoleBytes = 1 << 20;

// The lowest so many.
LineSet first_of(LineSet lines, std::size_t count) {
  LineSet rest = lines;
  for (; count > 0 && rest != 0; --count) rest &= rest - 1;
  return lines ^ rest;
}

void for_each_part(View block, auto&& visit) {
  word::Reader reader(block.first(kBlockContentBytes).subspan(sizeof(CarryNote)));
  while (reader.rest().size() >= kLeastPartBytes) {
    const auto head = reader.take<PartHead>();
    if (head.lines == 0) return;
    visit(head, reader.take_bytes(std::popcount(head.lines) * kLineBytes));
  }
}

bool fits_the_tree(View block, CarryOf kind, const Area& area) {
  bool fits = true;
  const Result<> parsed = attempt([&] {
    for_each_part(block, [&](const PartHead& head, View) {
      fits = fits && (head.level == 0) == (kind == CarryOf::pages) && head.level <= area.depth() &&
             head.number <= (area.pages() - 1) >> head.level * kFanOutBits;
    });
  });
  return parsed && fits;
}

// Empty unless the block is whole.
std::optional<CarryNote> read_block(Disk& disk, const Area& area, std::uint64_t at, Bytes& block) {
  if (!attempt([&] { disk.read(at, block); }) || !unseal(block, area.seed() + at)) return std::nullopt;
  return word::Reader(block).take<CarryNote>();
}

}  // namespace

Carry::Carry(CarryOf kind, Disk& disk, const Area& area, const CarryNote& note) : kind_(kind) {
  const std::uint64_t begin = area.carry(kind, note.place).begin;
  Bytes block(kBlockBytes);
  for (std::uint64_t at = begin; at < begin + note.blocks * kBlockBytes; at += kBlockBytes) {
    const bool belongs = read_block(disk, area, at, block) == note;  // rule: a carry's name
    if (belongs && fits_the_tree(block, kind, area)) {
      word::put_bytes(blocks_, block);
    } else {
      damaged_ = true;
    }
  }
}

CarryNote Carry::find(CarryOf kind, Disk& disk, const Area& area) {
  CarryNote best;
  Bytes block(kBlockBytes);
  for (const unsigned place : {0U, 1U}) {
    const std::optional<CarryNote> note = read_block(disk, area, area.carry(kind, place).begin, block);
    if (note && (best.blocks == 0 || !Carry(kind, disk, area, *note).damaged())) best = *note;
  }
  return best;
}

void Carry::free_others(CarryOf kind, Disk& disk, const Area& area, const CarryNote& note) {
  for (const unsigned place : {0U, 1U}) {
    auto [at, end] = area.carry(kind, place);
    if (place == note.place) at += note.blocks * kBlockBytes;
    for (; (at = disk.next_data(at)) < end; at += kLargestHoleBytes)
      disk.discard(at, std::min(kLargestHoleBytes, end - at));
  }
}

std::size_t Carry::bytes_for(LineSet lines) { return sizeof(PartHead) + std::popcount(lines) * kLineBytes; }

// Each block may end with a gap, and begin with a second head for the same page.
std::size_t Carry::room_in(std::size_t blocks) {
  return blocks * (kBlockContentBytes - sizeof(CarryNote) - kLeastPartBytes - sizeof(PartHead));
}

void Carry::fill(std::span<PageChanges::Item* const> items) {
  std::size_t bytes = 0;
  for (const PageChanges::Item* item : items) bytes += item->carried ? bytes_for(item->arrears.lines) : 0;
  blocks_.reserve((bytes / room_in(1) + 1) * kBlockBytes);
  std::for_each(items.rbegin(), items.rend(), [this](const PageChanges::Item* item) {
    if (item->carried) add(*item);
  });
}

void Carry::add(const PageChanges::Item& item) {
  const View page = std::as_bytes(std::span(*item.page));
  for (LineSet left = item.arrears.lines; left != 0;) {
    if (const std::size_t used = blocks_.size() % kBlockBytes;
        used == 0 || used + kLeastPartBytes > kBlockContentBytes) {
      word::extend(blocks_, (kBlockBytes - used) % kBlockBytes + sizeof(CarryNote));
    }
    const std::size_t room = kBlockContentBytes - blocks_.size() % kBlockBytes - sizeof(PartHead);
    const LineSet part = first_of(left, room / kLineBytes);
    word::put(blocks_, PartHead{item.number, item.level, part});
    for_each_line(part, [&](std::size_t at) { word::put_bytes(blocks_, page.subspan(at, kLineBytes)); });
    left ^= part;
  }
}

CarryNote Carry::seal_for(const Area& area, unsigned place) {
  if (blocks_.empty()) return {};
  const auto count = static_cast<std::uint32_t>((blocks_.size() + kBlockBytes - 1) / kBlockBytes);
  blocks_.resize(count * kBlockBytes);
  const CarryNote note{hash(View(blocks_), area.seed()), count, place};
  for (std::size_t at = 0; at < blocks_.size(); at += kBlockBytes) {
    std::memcpy(&blocks_[at], &note, sizeof note);
    seal(std::span(blocks_).subspan(at, kBlockBytes), area.seed() + area.carry(kind_, place).begin + at);
  }
  return note;
}

void Carry::put_into(Pages& pages) const {
  for (std::size_t at = 0; at < blocks_.size(); at += kBlockBytes) {
    for_each_part(View(blocks_).subspan(at), [&](const PartHead& head, View bytes) {
      pages.put_lines(head.level, head.number, head.lines, bytes);
    });
  }
}

}  // namespace fablock::detail::server
