#include "catalogue/change.hpp"

#include <algorithm>

#include "catalogue/gathering_fabric.hpp"
#include "platform/hash.hpp"

namespace fablock::detail {

void Change::request(std::span<const Address> addresses) {
  for (const Address address : addresses) {
    KnownLine& known = lines_->at[address];
    if (!known.stored && !std::exchange(known.requested, true)) request_line(fabric_, address);
  }
  fabric_.fence();
}

void Change::prefetch(std::span<const Address> addresses) {
  // A back end may keep only so many lines that have been requested and not yet loaded.
  constexpr std::size_t kLinesPerBatch = 16'384;
  std::vector<Address> missing;
  std::ranges::copy_if(addresses, std::back_inserter(missing),
                       [&](Address address) { return !lines_->at[address].stored; });
  std::ranges::sort(missing);
  missing.erase(std::unique(missing.begin(), missing.end()), missing.end());
  for (std::span<const Address> rest = missing; !rest.empty();) {
    const auto batch = rest.first(std::min(rest.size(), kLinesPerBatch));
    request(batch);
    for (const Address address : batch) lines_->at[address].stored = load_line(fabric_, address);
    rest = rest.subspan(batch.size());
  }
}

void Change::prefetch_entries(DomainIndex highest) {
  std::vector<Address> lines;
  for (Address line = layout_.entry(1); line < layout_.entry(highest + 1); line += kLineBytes)
    lines.push_back(line);
  prefetch(lines);
}

const Line& Change::line(Address address) {
  const KnownLine& known = lines_->at[address];
  if (known.edited) return *known.edited;
  return known.stored ? *known.stored : stored_line(address);
}

const Line& Change::stored_line(Address address) {
  const KnownLine& known = lines_->at[address];
  if (!known.stored) prefetch({&address, 1});
  return known.stored.value();
}

Change::KnownLine& Change::begin_edit(Address address) {
  KnownLine& known = lines_->at[address];
  if (!known.edited) edited_.push_back(address);
  return known;
}

Line& Change::edit_line(Address address) {
  if (std::optional<Line>& edited = lines_->at[address].edited) return *edited;
  const Line& stored = stored_line(address);
  return begin_edit(address).edited.emplace(stored);
}

Line Change::seal(Address address, const Words& words) const {
  Line line;
  std::ranges::copy(words, line.begin());
  line.back() = hash(std::span(words), layout_.salt() ^ address);
  return line;
}

Change::Words Change::unseal(Address address) {
  const Line& sealed = line(address);
  Words words;
  std::copy_n(sealed.begin(), words.size(), words.begin());
  if (sealed != seal(address, words)) fail_damaged_line(address);
  return words;
}

bool Change::edits_other_stripes() const {
  return std::ranges::any_of(edited_, [&](Address address) { return address >= layout_.stripe_bytes(); });
}

void Change::write_to_other_stripes() {
  for (const Address address : edited_) {
    if (address >= layout_.stripe_bytes() && lines_->at[address].edited) post(address);
  }
  fabric_.fence();
  fabric_.catch_up(kRootLine);
}

void Change::post(Address address, Fabric& through) {
  post_ahead(address, std::exchange(lines_->at[address].edited, {}).value(), through);
}

void Change::post_ahead(Address address, const Line& line, Fabric& through) {
  std::optional<Line>& stored = lines_->at[address].stored;
  if (stored == line) return;
  fabric_.catch_up(address);
  post_line(through, address, line);
  stored = line;
}

void Change::write() {
  GatheringFabric writes(fabric_);
  std::ranges::sort(edited_);
  for (const Address address : edited_) {
    if (lines_->at[address].edited) post(address, writes);
  }
  edited_.clear();
  writes.fence();
}

}  // namespace fablock::detail
