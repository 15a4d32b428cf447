// Verifies the catalogue without its lock.
#include <algorithm>

#include "catalogue/chain.hpp"
#include "catalogue/clock_floor.hpp"
#include "catalogue/extent_allocator.hpp"
#include "catalogue/offer_space.hpp"
#include "catalogue/offices.hpp"
#include "catalogue/spare_extent.hpp"
#include "region/quotas.hpp"

namespace fablock::detail {
namespace {

using Faults = std::vector<std::string>;

template <class Body>
void note_damage(Faults& faults, Body&& body) {
  const Result<> result = attempt(body);
  if (result.is(Errc::corrupt)) return faults.push_back(result.error().what());
  result.value();
}

// These are whole at every moment, even during a change.
void check_words(Change& view, DomainIndex highest, Faults& faults) {
  const Layout& layout = view.layout();
  std::vector<Address> buckets;
  for (std::size_t line = 0; line < layout.bucket_lines(); ++line) buckets.push_back(layout.bucket(line));
  view.prefetch(buckets);
  view.prefetch_entries(highest);
  for (Bucket bucket = 0; bucket < bucket_count(layout); ++bucket)
    note_damage(faults, [&] { decode_first(layout, bucket, view.line(bucket_line(layout, bucket))); });
  for (DomainIndex index = 1; index <= highest; ++index) {
    const Line& line = view.line(state_line(layout, index));
    note_damage(faults, [&] { decode_state(layout, index, line), decode_link(layout, index, line); });
  }
  note_damage(faults, [&] { spare_of(view); });
  note_damage(faults, [&] { check_clock_floor(view.fabric(), layout); });
  note_damage(faults, [&] { default_domain_bytes(view.fabric(), layout); });
  for (std::uint32_t stripe = 0; stripe < layout.geometry().stripes; ++stripe) {
    const Address quotas = quotas_line(layout, stripe);
    if (layout.for_servers() && decode_quotas(layout, stripe, view.line(quotas)).damaged)
      note_damage(faults, [&] { fail_damaged_line(quotas); });
    note_damage(faults, [&] { reserved_on(view.fabric(), layout, stripe); });
    note_damage(faults, [&] {
      const Line& line = view.line(office_space_line(layout, stripe));
      if (line != encode_office_space(layout, stripe, decode_office_space(layout, stripe, line)))
        fail_damaged_line(office_space_line(layout, stripe));
    });
  }
}

// These agree with each other only between changes.
void check_structure(Change& view, std::span<const DomainEntry> domains, Stripes unsettled, Faults& faults) {
  for (const DomainEntry& entry : domains) {
    note_damage(faults, [&] {
      const std::optional<DomainEntry> found = Chain(view, entry.name).find();
      if (!found || found->index != entry.index)
        fail(Errc::corrupt, "the domain '", entry.name, "' cannot be found by its name");
    });
  }
  for (std::uint32_t stripe = 0; stripe < view.layout().geometry().stripes; ++stripe) {
    if ((unsettled & only_stripe(stripe)) != 0) continue;  // Its free lists will be built again.
    note_damage(faults, [&] { ExtentAllocator(view, stripe).audit(domains); });
  }
}

}  // namespace

// What a crash left unfinished is no fault, since the next change starts by building it again.
std::vector<std::string> check_catalogue(Fabric& fabric, const Layout& layout) {
  Faults faults;
  std::optional<Root> before;
  note_damage(faults, [&] { before = read_root(fabric, layout); });
  note_damage(faults, [&] {
    const std::vector<DomainEntry> domains = list_domains(fabric, layout, &faults);
    Change view(fabric, layout);
    check_words(view, highest_index(fabric, layout), faults);
    if (!faults.empty() || before->changing()) return;
    Faults structural;
    check_structure(view, domains, before->unsettled.stripes, structural);
    if (read_root(fabric, layout).version == before->version) faults = std::move(structural);
  });
  std::ranges::sort(faults);
  faults.erase(std::unique(faults.begin(), faults.end()), faults.end());
  return faults;
}

}  // namespace fablock::detail
