#include "catalogue/extent_allocator.hpp"

#include <algorithm>
#include <set>

#include "catalogue/lines.hpp"
#include "catalogue/offer_space.hpp"
#include "catalogue/offices.hpp"
#include "catalogue/spare_extent.hpp"
#include "platform/fail.hpp"

namespace fablock::detail {
namespace {

std::size_t class_of(std::uint64_t pages) { return std::bit_width(pages) - 1; }

std::uint64_t pages_of_domains(std::span<const DomainEntry> extents) {
  std::uint64_t pages = 0;
  for (const DomainEntry& entry : extents)
    pages += entry.index <= kMaxDomains ? pages_for(entry.extent.size) : 0;
  return pages;
}

}  // namespace

std::vector<Address> ExtentAllocator::lines() const {
  std::vector<Address> lines{indices_line(), line_of(kOrigin)};
  const std::size_t largest = class_of(pages_for(layout_.data(stripe_).size));
  for (std::size_t first = 0; first <= largest; first += kClassesPerLine) lines.push_back(class_line(first));
  return lines;
}

std::vector<Address> ExtentAllocator::lines_of_gaps() {
  std::vector<Address> lines{line_of(kOffices)};
  for (std::size_t size_class = 0; size_class <= class_of(pages_for(layout_.data(stripe_).size));
       ++size_class) {
    if (const Node node = first_in_class(size_class)) lines.push_back(line_of(node));
  }
  return lines;
}

std::uint64_t ExtentAllocator::pages_taken(Change& change) {
  std::uint64_t pages = 0;
  for (std::uint32_t stripe = 0; stripe < change.layout().geometry().stripes; ++stripe)
    pages += change.get<Indices>(change.layout().ledger(stripe)).pages;
  return pages;
}

void ExtentAllocator::count_pages(std::uint64_t added, std::uint64_t removed) {
  if (layout_.for_servers())
    change_.edit<Indices>(indices_line(), [&](Indices& indices) { indices.pages += added - removed; });
}

Address ExtentAllocator::class_line(std::size_t size_class) const {
  return indices_line() + (2 + size_class / kClassesPerLine) * kLineBytes;
}

Address ExtentAllocator::line_of(Node node) const {
  if (node == kSpare) return kSpareLine + kLineBytes;
  if (node == kOffers) return offers_line(layout_, stripe_) + kLineBytes;
  if (node == kOffices) return office_space_line(layout_, stripe_) + kLineBytes;
  return node == kOrigin ? indices_line() + kLineBytes : neighbours_line(layout_, node);
}

void ExtentAllocator::set(Node node, Node Links::*field, Node value) {
  if (node != 0) change_.edit<Links>(line_of(node), [&](Links& links) { links.*field = value; });
}

// The offices never leave, so nothing follows their link back. It lies in the stripe itself, and most
// creations would have to write it.
void ExtentAllocator::set_before(Node node, Node before) {
  if (node != kOffices) set(node, &Links::before, before);
}

ExtentAllocator::Node ExtentAllocator::first_in_class(std::size_t size_class) {
  return change_.get<ClassLine>(class_line(size_class))[size_class % kClassesPerLine];
}

void ExtentAllocator::set_first_in_class(std::size_t size_class, Node node) {
  change_.edit<ClassLine>(class_line(size_class),
                          [&](ClassLine& line) { line[size_class % kClassesPerLine] = node; });
}

// Stripe 0 starts one round later, since index 0 is the catalogue's.
DomainIndex ExtentAllocator::nth_index(std::uint64_t number) const {
  return (number + (stripe_ == 0 ? 1 : 0)) * layout_.geometry().stripes + stripe_;
}

std::pair<ExtentAllocator::Node, ExtentAllocator::Node> ExtentAllocator::find_free() {
  Node free = change_.get<Indices>(indices_line()).first_free;
  Node before = 0;
  while (std::ranges::count(avoided_, free) != 0) before = std::exchange(free, links(free).next_free);
  return {free, before};
}

DomainIndex ExtentAllocator::next_index() {
  const Node free = find_free().first;
  const Node index = free != 0 ? free : nth_index(change_.get<Indices>(indices_line()).used);
  return index <= layout_.geometry().domains ? index : 0;
}

DomainIndex ExtentAllocator::take_index() {
  const DomainIndex index = next_index();
  const auto [free, before] = find_free();
  if (free == 0) {
    change_.edit<Indices>(indices_line(), [](Indices& indices) { ++indices.used; });
  } else if (before == 0) {
    change_.edit<Indices>(indices_line(),
                          [&](Indices& indices) { indices.first_free = links(index).next_free; });
  } else {
    set(before, &Links::next_free, links(index).next_free);
  }
  return index;
}

void ExtentAllocator::resize_gap(Node node, std::uint64_t pages) {
  const Links old = links(node);
  set(node, &Links::gap_pages, pages);
  if (std::bit_width(old.gap_pages) == std::bit_width(pages)) return;
  if (old.gap_pages != 0) {
    if (old.previous_in_class == 0) set_first_in_class(class_of(old.gap_pages), old.next_in_class);
    set(old.previous_in_class, &Links::next_in_class, old.next_in_class);
    set(old.next_in_class, &Links::previous_in_class, old.previous_in_class);
  }
  if (pages != 0) {
    const Node first = first_in_class(class_of(pages));
    set(first, &Links::previous_in_class, node);
    set(node, &Links::previous_in_class, 0);
    set(node, &Links::next_in_class, first);
    set_first_in_class(class_of(pages), node);
  }
}

ExtentAllocator::Node ExtentAllocator::find_gap(std::uint64_t pages) {
  const std::uint64_t most = pages_for(layout_.data(stripe_).size);
  if (pages > most) return 0;

  // A gap of the same class may be too small. Search those only when no larger class has one.
  Node alike = first_in_class(class_of(pages));
  if (alike != 0 && links(alike).gap_pages >= pages) return alike;
  for (std::size_t larger = class_of(pages) + 1; larger <= class_of(most); ++larger) {
    if (const Node node = first_in_class(larger)) return node;
  }
  while (alike != 0 && links(alike).gap_pages < pages) alike = links(alike).next_in_class;
  return alike;
}

Address ExtentAllocator::take(Node host, std::uint64_t pages) {
  const Address address = links(host).gap_address;
  insert(take_index(), host, address, pages);
  return address;
}

std::uint64_t ExtentAllocator::gap_pages(Node node) { return links(node).gap_pages; }

Address ExtentAllocator::place_offers(Node host, std::uint64_t pages) {
  const std::uint64_t skipped = host == kOrigin ? 0 : gap_pages(host) - pages;
  const Address address = links(host).gap_address + skipped * Layout::kPageBytes;
  insert(kOffers, host, address, pages);
  return address;
}

void ExtentAllocator::insert(Node node, Node host, Address address, std::uint64_t pages) {
  const Links old = links(host);
  const std::uint64_t skipped = (address - old.gap_address) / Layout::kPageBytes;
  resize_gap(host, skipped);
  if (node < kOrigin) count_pages(pages, 0);
  change_.put(line_of(node),
              Links{.before = host, .after = old.after, .gap_address = address + pages * Layout::kPageBytes});
  set(host, &Links::after, node);
  set_before(old.after, node);
  resize_gap(node, old.gap_pages - skipped - pages);
}

std::optional<Address> ExtentAllocator::enlarge(const DomainEntry& entry, std::uint64_t pages,
                                                bool may_stay) {
  const Links own = links(entry.index);
  const bool stays = may_stay && has_room_after(entry, pages);
  const Node host = stays ? entry.index : find_gap(pages);
  if (host == 0) return {};
  const Address address = stays ? entry.extent.address : links(host).gap_address;
  remove(entry);
  insert(entry.index, host == entry.index ? own.before : host, address, pages);
  return address;
}

bool ExtentAllocator::has_room_after(const DomainEntry& entry, std::uint64_t pages) {
  return pages <= pages_for(entry.extent.size) + gap_pages(entry.index);
}

std::optional<Address> ExtentAllocator::take_spare(std::uint64_t pages) {
  const Node host = find_gap(pages);
  if (host == 0) return {};
  const Address address = links(host).gap_address;
  insert(kSpare, host, address, pages);
  return address;
}

void ExtentAllocator::free_spare(const Extent& spare) {
  remove({.name = {}, .index = kSpare, .extent = spare});
}

// Either may lie just before the other.
void ExtentAllocator::trade_for_spare(const DomainEntry& entry, const Extent& spare) {
  const Node before_spare = links(kSpare).before;
  free_spare(spare);
  const Node before_old = links(entry.index).before;
  remove(entry);
  insert(kSpare, before_old, entry.extent.address, pages_for(entry.extent.size));
  insert(entry.index, before_spare == entry.index ? kSpare : before_spare, spare.address,
         pages_for(spare.size));
}

void ExtentAllocator::remove(const DomainEntry& entry) {
  const Links old = links(entry.index);
  require(old.before != 0, "has no place for a domain's extent");
  resize_gap(entry.index, 0);
  if (entry.index < kOrigin) count_pages(0, pages_for(entry.extent.size));
  set(old.before, &Links::after, old.after);
  set_before(old.after, old.before);
  resize_gap(old.before, links(old.before).gap_pages + pages_for(entry.extent.size) + old.gap_pages);
}

void ExtentAllocator::give_back(const DomainEntry& entry) {
  remove(entry);
  change_.edit<Indices>(indices_line(), [&](Indices& indices) {
    change_.put(line_of(entry.index), Links{.next_free = std::exchange(indices.first_free, entry.index)});
  });
}

void ExtentAllocator::require(bool holds, std::string_view otherwise) const {
  if (!holds) fail(Errc::corrupt, "the catalogue's list of free space for stripe ", stripe_, " ", otherwise);
}

// Everything that takes space in the stripe, by address.
std::vector<DomainEntry> ExtentAllocator::in_order(std::span<const DomainEntry> domains) const {
  std::vector<DomainEntry> extents{
      {.name = {}, .index = kOrigin, .extent = {layout_.data(stripe_).address, 0}}};
  if (const Extent offers = reserved_on(change_.fabric(), layout_, stripe_); offers.size != 0)
    extents.push_back({.name = "(offers)", .index = kOffers, .extent = offers});
  if (const Extent offices = office_extent(change_.fabric(), layout_, stripe_); offices.size != 0)
    extents.push_back({.name = "(offices)", .index = kOffices, .extent = offices});
  if (const auto spare = spare_of(change_);
      spare && spare->extent.address / layout_.stripe_bytes() == stripe_)
    extents.push_back({.name = "(spare)", .index = kSpare, .extent = spare->extent});
  std::ranges::copy_if(domains, std::back_inserter(extents),
                       [&](const DomainEntry& entry) { return layout_.stripe_of(entry.index) == stripe_; });
  std::stable_sort(extents.begin(), extents.end(), [](const auto& one, const auto& other) {
    return one.extent.address < other.extent.address;
  });
  return extents;
}

void ExtentAllocator::rebuild(std::span<const DomainEntry> domains, DomainIndex highest) {
  for (std::size_t first = 0; first < kClasses; first += kClassesPerLine)
    change_.put(class_line(first), ClassLine{});
  const std::vector<DomainEntry> extents = in_order(domains);
  const Address end = layout_.data(stripe_).address + layout_.data(stripe_).size;
  std::set<Node> taken;
  for (std::size_t rank = 0; rank < extents.size(); ++rank) {
    const DomainEntry& entry = extents[rank];
    const bool last = rank + 1 == extents.size();
    const Address gap = entry.extent.address + pages_for(entry.extent.size) * Layout::kPageBytes;
    const Address next = last ? end : extents[rank + 1].extent.address;
    require(gap <= next, text("gives the pages of '", entry.name, "' to another domain too"));
    change_.put(line_of(entry.index), Links{.before = rank == 0 ? 0 : extents[rank - 1].index,
                                            .after = last ? 0 : extents[rank + 1].index,
                                            .gap_address = gap});
    resize_gap(entry.index, (next - gap) / Layout::kPageBytes);
    taken.insert(entry.index);
  }

  Indices indices{.pages = layout_.for_servers() ? pages_of_domains(extents) : 0};
  while (nth_index(indices.used) <= highest) ++indices.used;
  for (std::uint64_t number = indices.used; number-- > 0;) {
    const DomainIndex index = nth_index(number);
    if (!taken.contains(index))
      change_.put(line_of(index), Links{.next_free = std::exchange(indices.first_free, index)});
  }
  change_.put(indices_line(), indices);
}

void ExtentAllocator::audit(std::span<const DomainEntry> domains) {
  const std::vector<DomainEntry> extents = in_order(domains);
  change_.prefetch(lines());

  std::set<Node> gaps;
  Address at = layout_.data(stripe_).address;
  for (std::size_t rank = 0; rank < extents.size(); ++rank) {
    const DomainEntry& entry = extents[rank];
    const Links own = links(entry.index);
    require(entry.extent.address == at, text("has lost or shared the pages before '", entry.name, "'"));
    at += pages_for(entry.extent.size) * Layout::kPageBytes;
    require(own.gap_address == at &&
                (entry.index == kOffices || own.before == (rank == 0 ? 0 : extents[rank - 1].index)) &&
                own.after == (rank + 1 == extents.size() ? 0 : extents[rank + 1].index),
            "has its extents out of order");
    at += own.gap_pages * Layout::kPageBytes;
    if (own.gap_pages != 0) gaps.insert(entry.index);
  }
  require(at == layout_.data(stripe_).address + layout_.data(stripe_).size, "does not cover the stripe");

  for (std::size_t size_class = 0; size_class < kClasses; ++size_class) {
    for (Node node = first_in_class(size_class); node != 0; node = links(node).next_in_class) {
      require(gaps.erase(node) == 1 && class_of(links(node).gap_pages) == size_class, "lists a false gap");
    }
  }
  require(gaps.empty(), "has lost a gap");

  const auto indices = change_.get<Indices>(indices_line());
  std::uint64_t known =
      std::ranges::count_if(extents, [](const DomainEntry& entry) { return entry.index < kOrigin; });
  for (Node node = indices.first_free; node != 0 && known <= indices.used; node = links(node).next_free)
    ++known;
  require(known == indices.used, "has lost or shared an index");
  require(!layout_.for_servers() || indices.pages == pages_of_domains(extents), "has miscounted its pages");
}

}  // namespace fablock::detail
