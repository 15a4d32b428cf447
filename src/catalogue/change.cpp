#include "catalogue/change.hpp"

#include <algorithm>

#include "platform/hash.hpp"

namespace fablock::detail {

void Change::prefetch(std::span<const Address> addresses) {
  // A back end may keep only so many lines that have been requested and not yet loaded.
  constexpr std::size_t kLinesPerBatch = 16'384;
  std::vector<Address> missing;
  std::ranges::copy_if(addresses, std::back_inserter(missing),
                       [&](Address address) { return !stored_.contains(address); });
  std::ranges::sort(missing);
  missing.erase(std::unique(missing.begin(), missing.end()), missing.end());
  for (std::span<const Address> rest = missing; !rest.empty();) {
    const auto batch = rest.first(std::min(rest.size(), kLinesPerBatch));
    for (const Address address : batch) request_line(fabric_, address);
    fabric_.fence();
    for (const Address address : batch) stored_[address] = load_line(fabric_, address);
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
  if (const auto edited = edited_.find(address); edited != edited_.end()) return edited->second;
  return stored_line(address);
}

const Line& Change::stored_line(Address address) {
  if (!stored_.contains(address)) prefetch({&address, 1});
  return stored_.at(address);
}

Line& Change::edit_line(Address address) { return edited_.try_emplace(address, line(address)).first->second; }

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

void Change::post(Address address) { post_ahead(address, edited_.extract(address).mapped()); }

void Change::post_ahead(Address address, const Line& line) {
  const auto stored = stored_.find(address);
  if (stored != stored_.end() && stored->second == line) return;
  fabric_.catch_up(address);
  post_line(fabric_, address, line);
  stored_[address] = line;
}

void Change::write() {
  while (!edited_.empty()) post(edited_.begin()->first);
  fabric_.fence();
}

}  // namespace fablock::detail
