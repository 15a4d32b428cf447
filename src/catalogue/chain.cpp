#include "catalogue/chain.hpp"

#include <algorithm>

namespace fablock::detail {

Chain::Chain(Change& change, std::string_view name, DomainIndex floor)
    : change_(change), layout_(change.layout()), name_(name), bucket_(bucket_of(layout_, name)) {
  DomainIndex index = decode_first(layout_, bucket_, change.line(bucket_line(layout_, bucket_)));
  while (index != 0) {
    members_.push_back(index);
    if (index <= floor) break;
    const Link link = decode_link(layout_, index, change.line(state_line(layout_, index)));
    if (link.bucket != bucket_)
      fail(Errc::corrupt, "the catalogue's chain for '", name, "' runs into another");
    index = link.next;
  }
}

void Chain::prefetch(Change& change, std::span<const std::string_view> names) {
  const Layout& layout = change.layout();
  std::vector<Address> lines;
  lines.reserve(names.size());
  for (const std::string_view name : names) lines.push_back(bucket_line(layout, bucket_of(layout, name)));
  change.prefetch(lines);

  std::vector<DomainIndex> reached;
  // Damage only ends the prefetching of its chain. It is reported when the chain is used.
  const auto follow = [&](auto&& decode) {
    if (const Result<DomainIndex> index = attempt(decode); index && *index != 0) reached.push_back(*index);
  };
  for (std::size_t i = 0; i < names.size(); ++i)
    follow([&] { return decode_first(layout, bucket_of(layout, names[i]), change.line(lines[i])); });
  while (!reached.empty()) {
    lines.clear();
    for (const DomainIndex index : reached)
      lines.insert(lines.end(), {state_line(layout, index), name_line(layout, index)});
    change.prefetch(lines);
    for (const DomainIndex index : std::exchange(reached, {}))
      follow([&] { return decode_link(layout, index, change.line(state_line(layout, index))).next; });
  }
}

std::optional<DomainEntry> Chain::find() const {
  for (const DomainIndex index : members_) {
    auto entry = decode_entry(layout_, index, change_.line(state_line(layout_, index)),
                              change_.line(name_line(layout_, index)));
    if (entry && entry->name == name_) return entry;
  }
  return {};
}

Link Chain::link_for(DomainIndex index) const {
  const auto next = std::ranges::upper_bound(members_, index, std::greater());
  return {bucket_, next == members_.end() ? 0 : *next};
}

void Chain::insert(DomainIndex index) {
  put_link(layout_, index, link_for(index), change_.edit_line(state_line(layout_, index)));
  lead_to(index, index);
  members_.insert(std::ranges::lower_bound(members_, index, std::greater()), index);
}

void Chain::remove(DomainIndex index) {
  if (std::erase(members_, index) == 0)
    fail(Errc::corrupt, "'", name_, "' is missing from its chain in the catalogue");
  lead_to(index, link_for(index).next);
}

void Chain::lead_to(DomainIndex place, DomainIndex target) {
  const auto after = std::ranges::lower_bound(members_, place, std::greater());
  if (after == members_.begin())
    return put_first(layout_, bucket_, target, change_.edit_line(bucket_line(layout_, bucket_)));
  const DomainIndex before = *std::prev(after);
  put_link(layout_, before, {bucket_, target}, change_.edit_line(state_line(layout_, before)));
}

}  // namespace fablock::detail
