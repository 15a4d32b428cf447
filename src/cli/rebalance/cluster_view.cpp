#include "cli/rebalance/cluster_view.hpp"

namespace fablock::cli {

using mirror::kMirrors;
using mirror::Number;
using Measure = machine::RemoteMachine::Measure;

ClusterView::ClusterView(const std::string& url, detail::word::Secret secret) : secret_(std::move(secret)) {
  constexpr int kTries = 4;
  const auto answers = [](const auto& machine) { return static_cast<bool>(machine.second); };
  for (int tries = 1;; ++tries) {
    const Result<> asked = detail::attempt([&] { ask(url, Measure::yes); });
    const bool is_final = asked ? std::ranges::all_of(machines_, answers) : !asked.is(Errc::unavailable);
    if (!is_final && tries < kTries) continue;
    asked.value();
    break;
  }
}

// The URL's machines may be drained meanwhile, and then be switched off.
void ClusterView::refresh(Measure measure) {
  ask(detail::word::url_of({atlas().all_addresses().front()}), measure);
}

void ClusterView::ask(const std::string& url, Measure measure) {
  machine::Survey found = machine::survey(url, secret_, measure, given_up_);
  if (survey_.label.id != 0 && found.label.id != survey_.label.id)
    detail::fail(Errc::refused, "the servers at ", url, " have another region now");
  survey_ = std::move(found);
  machines_.clear();
  for (const auto& [address, listing] : survey_.machines) {
    if (listing) aliases_[address] = listing->address;
  }
  for (const auto& [address, listing] : survey_.machines) {
    if (listing || !machines_.contains(machine_at(address)))
      machines_.insert_or_assign(machine_at(address), listing);
  }
}

std::string ClusterView::machine_at(const std::string& address) const {
  const auto found = aliases_.find(address);
  return found != aliases_.end() ? found->second : address;
}

const machine::Listing* ClusterView::listing(const std::string& machine) const {
  const auto found = machines_.find(machine);
  return found != machines_.end() && found->second ? &*found->second : nullptr;
}

std::string ClusterView::machine_of(std::uint32_t stripe, Number number) const {
  return machine_at(atlas().stripes[stripe][number].address);
}

const ClusterView::Entry* ClusterView::find(std::uint32_t stripe, Number number) const {
  const machine::Listing* const its = listing(machine_of(stripe, number));
  const Entry* const entry = its != nullptr ? its->find(stripe) : nullptr;
  return entry != nullptr && entry->holding.mirror == number ? entry : nullptr;
}

bool ClusterView::is_whole(std::uint32_t stripe, Number number) const {
  const Entry* const entry = find(stripe, number);
  if (entry == nullptr || entry->status.numbers.whole == 0) return false;
  const mirror::Standing standing = entry->status.numbers.report.standing;
  return standing == mirror::Standing::follower || standing == mirror::Standing::leader;
}

Number ClusterView::leader(std::uint32_t stripe) const {
  Number leader = mirror::kNobody;
  detail::server::Term term = 0;
  for (Number number = 0; number < kMirrors; ++number) {
    const Entry* const entry = find(stripe, number);
    if (entry == nullptr || entry->status.numbers.serving == 0 || entry->status.numbers.report.term < term)
      continue;
    leader = number;
    term = entry->status.numbers.report.term;
  }
  return leader;
}

std::vector<ClusterView::Held> ClusterView::extras(std::uint32_t stripe) const {
  std::vector<Held> extras;
  for (const auto& [name, listing] : machines_) {
    const Entry* const entry = listing ? listing->find(stripe) : nullptr;
    if (entry != nullptr && machine_of(stripe, entry->holding.mirror) != name)
      extras.push_back({name, entry});
  }
  return extras;
}

mirror::Start ClusterView::start_of(std::uint32_t stripe, Number number) const {
  mirror::Start latest;
  for (Number witness = 0; witness < kMirrors; ++witness) {
    if (!is_whole(stripe, witness)) continue;
    const mirror::Start& known = find(stripe, witness)->status.numbers.report.starts[number];
    if (known.rank() > latest.rank()) latest = known;
  }
  return latest;
}

std::uint64_t ClusterView::most(std::uint32_t stripe, std::uint64_t Entry::*count) const {
  std::uint64_t most = 0;
  for (Number number = 0; number < kMirrors; ++number) {
    if (const Entry* const entry = find(stripe, number)) most = std::max(most, entry->*count);
  }
  return most;
}

std::string ClusterView::trouble(std::uint32_t stripe, Number number) const {
  const std::string machine = machine_of(stripe, number);
  const Entry* const entry = find(stripe, number);
  return detail::text("mirror ", number, " (", machine, ") ",
                      listing(machine) == nullptr ? "does not answer"
                      : entry == nullptr          ? "is missing there"
                                                  : "is not whole: " + entry->status.note);
}

}  // namespace fablock::cli
