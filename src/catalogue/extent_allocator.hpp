// One stripe's free indices and free pages. Taking or giving back either touches a handful of lines.
//
// Extents form a list in order of address, and each knows the gap that follows it, so that a deletion merges
// gaps at once. Extents with a gap are also in one list for each power of two, so that a creation finds one.
#pragma once

#include "catalogue/change.hpp"

namespace fablock::detail {

inline std::uint64_t pages_for(std::uint64_t bytes) {
  return bytes / Layout::kPageBytes + (bytes % Layout::kPageBytes != 0 ? 1 : 0);
}

class ExtentAllocator {
 public:
  // An extent's place in the lists: a domain's index, kOrigin, kOffers, kOffices, kSpare, or 0 for none.
  using Node = std::uint64_t;
  static constexpr Node kOffers = kMaxDomains + 2;
  static constexpr Node kOffices = kMaxDomains + 3;
  static constexpr Node kSpare = kMaxDomains + 4;

  // It leaves the `avoided` indices free.
  ExtentAllocator(Change& change, std::uint32_t stripe, std::span<const DomainIndex> avoided = {})
      : change_(change), layout_(change.layout()), stripe_(stripe), avoided_(avoided) {}

  // The lines that taking an index and pages always reads.
  std::vector<Address> lines() const;
  // Those that it usually reads next. One of them lies in the stripe itself.
  std::vector<Address> lines_of_gaps();
  // Whether a deleted domain has left an index.
  bool has_freed_index() { return change_.get<Indices>(indices_line()).first_free != 0; }
  // What the domains of all stripes take, in a region for servers. It reads only stripe 0.
  static std::uint64_t pages_taken(Change& change);
  // The index that take() would use. 0 if the stripe has none left.
  DomainIndex next_index();
  // The extent whose gap has room. 0 if none has.
  Node find_gap(std::uint64_t pages);
  // Gives next_index() the start of that gap, and returns its address.
  Address take(Node host, std::uint64_t pages);
  // The same for kOffers. They take the end of a gap that follows a domain, which can then still grow.
  Address place_offers(Node host, std::uint64_t pages);
  std::uint64_t gap_pages(Node node);
  // What place_offers() has left of their gap.
  std::uint64_t pages_beside_offers() {
    return std::max(gap_pages(kOffers), gap_pages(links(kOffers).before));
  }
  void give_back(const DomainEntry& entry);
  // Gives the domain that many pages in place of its own, and returns their address. They start where its own
  // do, if they may and can, and otherwise overlap none of them. Empty if there is no room.
  std::optional<Address> enlarge(const DomainEntry& entry, std::uint64_t pages, bool may_stay);
  // Whether its own extent can get that long.
  bool has_room_after(const DomainEntry& entry, std::uint64_t pages);

  // See spare_extent.hpp. The first gives its address, unless there is no room.
  std::optional<Address> take_spare(std::uint64_t pages);
  void free_spare(const Extent& spare);
  // The domain gets those pages, and its own become the spare extent.
  void trade_for_spare(const DomainEntry& entry, const Extent& spare);

  // Makes the lists anew, whatever they held. No index above `highest` has had a domain.
  void rebuild(std::span<const DomainEntry> domains, DomainIndex highest);
  // Fails with Errc::corrupt unless the lists and these domains account for every index and page.
  void audit(std::span<const DomainEntry> domains);

 private:
  static constexpr Node kOrigin = kMaxDomains + 1;  // An empty extent at the start of the stripe's data.
  static constexpr std::size_t kClassesPerLine = 7;
  static constexpr std::size_t kClasses = (Layout::kLedgerLines - 2) * kClassesPerLine;
  using ClassLine = std::array<Node, kClassesPerLine>;

  struct Indices {
    std::uint64_t used = 0;  // How many of the stripe's indices have ever had a domain.
    Node first_free = 0;
    std::uint64_t pages = 0;  // Of all the stripe's domains. Only a region for servers counts them.
    std::array<std::uint64_t, 4> unused{};
  };

  struct Links {
    Node before = 0;
    Node after = 0;
    Address gap_address = 0;
    std::uint64_t gap_pages = 0;
    Node previous_in_class = 0;
    Node next_in_class = 0;
    Node next_free = 0;  // Only while the index has no domain.
  };

  Address indices_line() const { return layout_.ledger(stripe_); }
  Address class_line(std::size_t size_class) const;
  Address line_of(Node node) const;
  Links links(Node node) { return change_.get<Links>(line_of(node)); }
  void set(Node node, Node Links::*field, Node value);
  void set_before(Node node, Node before);
  Node first_in_class(std::size_t size_class);
  void set_first_in_class(std::size_t size_class, Node node);

  DomainIndex nth_index(std::uint64_t number) const;
  // The first free index that is not avoided, or 0, and the one before it in the list.
  std::pair<Node, Node> find_free();
  DomainIndex take_index();
  std::vector<DomainEntry> in_order(std::span<const DomainEntry> domains) const;
  void insert(Node node, Node host, Address address, std::uint64_t pages);
  void remove(const DomainEntry& entry);
  void count_pages(std::uint64_t added, std::uint64_t removed);
  void resize_gap(Node node, std::uint64_t pages);
  void require(bool holds, std::string_view otherwise) const;

  Change& change_;
  const Layout& layout_;
  std::uint32_t stripe_;
  std::span<const DomainIndex> avoided_;
};

}  // namespace fablock::detail
