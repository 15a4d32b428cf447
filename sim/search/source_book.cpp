#include "sim/search/source_book.hpp"

#include <fmt/format.h>

namespace fablock::sim {
namespace {

std::uint64_t offset_among(const std::vector<SourceInfo>& sources, const std::string& name) {
  const auto found = std::ranges::find(sources, name, &SourceInfo::name);
  return found == sources.end() ? 0 : found->offset;
}

}  // namespace

std::uint64_t SourceBook::History::known_before(Tick tick) const {
  const auto later = known.lower_bound(tick);
  return later == known.begin() ? 0 : std::prev(later)->second;
}

void SourceBook::fail(const Key& key, const std::string& what) {
  checker_.fail(fmt::format("the source {} of {}: {}", key.second, key.first, what));
}

SourceBook::Key SourceBook::present_key(const std::string& domain, std::uint64_t number) {
  return {domain, fmt::format("{}/{}", number, retirements_[{domain, number}])};
}

SourceBook::Key SourceBook::begin_opening(const std::string& domain, std::uint64_t number,
                                          const Process& process) {
  Key key = present_key(domain, number);
  sources_[key].openers.push_back(&process);
  return key;
}

void SourceBook::end_opening(const Key& key, const Process& process) {
  std::vector<const Process*>& openers = sources_[key].openers;
  openers.erase(std::ranges::find(openers, &process));
  sources_[key].openers_left.push_back(now());
}

std::optional<SourceBook::Key> SourceBook::retire(const std::string& domain, std::uint64_t number) {
  const Key key = present_key(domain, number);
  if (std::ranges::any_of(sources_[key].openers, &Process::alive)) return std::nullopt;
  sources_[key].retired = true;
  ++retirements_[{domain, number}];
  return key;
}

void SourceBook::called(const Key& key, Tick opened, std::uint64_t offset, Locate locate) {
  sources_[key].calls.push_back({opened, now(), offset, std::move(locate)});
}

void SourceBook::confirmed(const Key& key, std::uint64_t offset) {
  const Tick tick = now();
  if (offset > sources_[key].known_before(tick)) sources_[key].known[tick] = offset;
}

void SourceBook::told(const Key& key, Tick began, std::uint64_t offset) {
  const std::uint64_t known = sources_[key].known_before(began);
  if (offset < known && !sources_[key].retired)
    fail(key, fmt::format("it has gone back from {} to {}", known, offset));
  confirmed(key, offset);
}

void SourceBook::opened(const Key& key, Tick began, std::uint64_t offset) {
  told(key, began, offset);
  sources_[key].openings[began] = offset;
}

void SourceBook::listed(const std::string& domain, Tick began, const std::vector<SourceInfo>& sources) {
  for (const auto& [name, offset] : sources) {
    if (sources_.at({domain, name}).removed < began) fail({domain, name}, "it is listed after its removal");
  }
  for (const auto& [key, history] : sources_) {
    if (key.first == domain) told(key, began, offset_among(sources, key.second));
  }
}

void SourceBook::removed(const Key& key) { sources_[key].removed = now(); }

void SourceBook::closed(const Key& key, Tick began) {
  const History& history = sources_.at(key);
  const auto since = history.openers_left.end() - std::ranges::lower_bound(history.openers_left, began);
  if (since == 1 && history.openers.empty() && !history.retired) fail(key, "it was closed for no cause");
}

void SourceBook::backed_up(const std::string& domain, const std::vector<SourceInfo>& sources,
                           std::uint64_t end) {
  for (auto& [key, history] : sources_) {
    if (key.first == domain && !history.retired)
      history.backups.emplace(end, offset_among(sources, key.second));
  }
}

void SourceBook::audit() {
  for (const auto& [key, history] : sources_) audit(key, history);
}

void SourceBook::audit(const Key& key, const History& history) {
  std::map<std::uint64_t, const Call*> landed;
  for (const Call& call : history.calls) {
    if (const std::optional<std::uint64_t> place = call.locate()) landed[*place] = &call;
  }
  std::uint64_t last = 0;
  for (const auto& [place, call] : landed) {
    if (call->offset != ++last)
      return fail(key, fmt::format("offset {} has landed after {}", call->offset, last - 1));
    if (call->made > history.removed) fail(key, fmt::format("offset {} has landed after its removal", last));
    for (auto later = history.openings.lower_bound(call->opened); later != history.openings.end(); ++later) {
      if (later->second < last)
        return fail(key, fmt::format("offset {} has landed from an opening that was shut out", last));
    }
  }
  if (history.known_before(now()) > last)
    fail(key, fmt::format("somebody was told of an offset past {}", last));
  for (const auto& [end, offset] : history.backups) {
    if (std::cmp_not_equal(offset, std::distance(landed.begin(), landed.lower_bound(end))))
      fail(key, fmt::format("a backup's offset, {}, is not that of its rows", offset));
  }
}

}  // namespace fablock::sim
