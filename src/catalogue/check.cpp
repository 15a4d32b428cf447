// Verifies the catalogue without its lock.
#include <algorithm>
#include <iterator>

#include "catalogue/extent_allocator.hpp"
#include "catalogue/lines.hpp"
#include "catalogue/offer_space.hpp"
#include "platform/fail.hpp"

namespace fablock::detail {
namespace {

using Faults = std::vector<std::string>;

template <class Body>
void note_damage(Faults& faults, Body&& body) {
  const Result<> result = attempt(body);
  if (result.is(Errc::corrupt)) return faults.push_back(result.error().what());
  result.value();
}

void prefetch_chains(Change& view, std::span<const DomainEntry> domains) {
  std::vector<Address> lines;
  for (std::size_t line = 0; line < view.layout().bucket_lines(); ++line)
    lines.push_back(view.layout().bucket(line));
  for (const DomainEntry& entry : domains) lines.push_back(state_line(view.layout(), entry.index));
  view.prefetch(lines);
}

void check_buckets(Change& view, std::size_t line) {
  const Address address = view.layout().bucket(line);
  for (std::size_t word = 0; word < std::tuple_size_v<Line>; ++word) {
    decode_bucket(view.layout(), {address, word}, view.line(address));
  }
}

void check_chained(Change& view, const DomainEntry& entry) {
  const Layout& layout = view.layout();
  const BucketPlace place = bucket_of(layout, entry.name);
  DomainIndex index = decode_bucket(layout, place, view.line(place.line)).first;
  for (std::uint32_t steps = 0; index != entry.index; ++steps) {
    if (index == 0 || steps > layout.geometry().domains) {
      fail(Errc::corrupt, "the domain '", entry.name, "' cannot be found by its name");
    }
    index = decode_state(layout, index, view.line(state_line(layout, index))).next;
  }
}

Faults look_once(Fabric& fabric, const Layout& layout) {
  Faults faults;
  note_damage(faults, [&] {
    const std::vector<DomainEntry> domains = list_domains(fabric, layout, &faults);
    const bool all_listed = faults.empty();
    Change view(fabric, layout);
    // What a crash left unfinished is no fault. The next change finishes it.
    view.adopt_log();
    prefetch_chains(view, domains);
    note_damage(faults, [&] { view.get<Root>(kRootLine); });
    note_damage(faults, [&] { default_domain_bytes(fabric, layout); });
    for (std::size_t line = 0; line < layout.bucket_lines(); ++line) {
      note_damage(faults, [&] { check_buckets(view, line); });
    }
    for (const DomainEntry& entry : domains) note_damage(faults, [&] { check_chained(view, entry); });
    for (std::uint32_t stripe = 0; all_listed && stripe < layout.geometry().stripes; ++stripe) {
      note_damage(faults,
                  [&] { ExtentAllocator(view, stripe).audit(domains, reserved_on(fabric, layout, stripe)); });
    }
  });
  std::ranges::sort(faults);
  faults.erase(std::unique(faults.begin(), faults.end()), faults.end());
  return faults;
}

}  // namespace

// A change that runs meanwhile looks like a fault. A look counts only if the log, which every change starts
// by rewriting, stayed the same throughout, and if the next look agrees, in case the pivot landed during it.
std::vector<std::string> check_catalogue(Fabric& fabric, const Layout& layout) {
  const std::uint64_t log = read_word(fabric, kLogLine);
  const Faults first = look_once(fabric, layout);
  if (first.empty()) return {};
  Faults lasting;
  std::ranges::set_intersection(first, look_once(fabric, layout), std::back_inserter(lasting));
  if (read_word(fabric, kLogLine) == log) return lasting;
  // Damage to an entry does not depend on any other line, so it can be named even now.
  lasting.clear();
  note_damage(lasting, [&] { list_domains(fabric, layout, &lasting); });
  return lasting;
}

}  // namespace fablock::detail
