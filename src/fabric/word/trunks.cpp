#include "fabric/word/trunks.hpp"

#include "wire/url.hpp"

namespace fablock::detail::word {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLongestHandshake = 10s;
// The calls that somebody waits for go first, and a short command never makes the others.
constexpr Duration kFirstLook = 2s, kLongestBetweenLooks = 30s;

}  // namespace

Trunks::Trunks(Platform& platform, Network& network, const Secret& secret, Machines& machines,
               StartTask start_task, Duration patience)
    : platform_(platform),
      network_(network),
      secret_(secret),
      machines_(machines),
      start_task_(std::move(start_task)),
      patience_(patience),
      looker_woken_(platform) {}

// Each trunk's task may look at the others until it has stopped, and none changes the list.
Trunks::~Trunks() {
  stopping_ = true;
  looker_woken_.raise();
  looker_.reset();
  for (Entry& entry : entries_) entry.trunk->retire();
  for (Entry& entry : entries_) entry.trunk->stop();
}

Trunks::Entry* Trunks::preferred(const std::string& address, Time now) {
  Entry* newest = nullptr;
  for (Entry& entry : entries_) {
    if (entry.address != address || entry.trunk->has_ended()) continue;
    if (entry.trunk->answers(now, patience_)) return &entry;
    newest = &entry;
  }
  return newest;
}

// A search that has waited in vain for a handshake makes another choice, and then gets another trunk.
Trunks::Found Trunks::find(const std::string& address, std::size_t choice) {
  const Time now = platform_.now();
  const std::string first = machines_.first_address(address);
  Entry* found = preferred(first, now);
  if (found != nullptr && !found->trunk->answers(now, patience_)) {
    const auto shaking_hands = std::ranges::find_if(
        entries_, [&](const Entry& it) { return it.awaits_answer(first) && it.choice == choice; });
    found = shaking_hands == entries_.end() ? nullptr : &*shaking_hands;
  }
  return {*(found != nullptr ? *found : dial(first, choice)).trunk, first != address};
}

Duration Trunks::unanswered_for(const std::string& address, Time now) const {
  const std::string first = machines_.first_address(address);
  const auto found = std::ranges::find_if(entries_, [&](const Entry& it) { return it.awaits_answer(first); });
  return found == entries_.end() ? Duration{} : now - found->dialled;
}

Trunks::Entry& Trunks::dial(const std::string& address, std::size_t choice) {
  entries_.remove_if([](const Entry& it) { return it.trunk->is_spent(); });
  std::list<Entry> made(1);
  Entry& entry = made.front();
  entry.address = address;
  entry.choice = choice;
  entry.dialled = platform_.now();
  const auto connect = [this, &entry](Signal& ready) {
    return network_.connect(split_address(entry.address), entry.choice, ready);
  };
  entry.trunk.emplace(
      platform_, start_task_,
      Trunk::Setup{connect, secret_, kLongestHandshake, [this, &entry](Trunk&) { on_change(entry); }});
  entries_.splice(entries_.end(), made);
  return entry;
}

void Trunks::on_change(const Entry& entry) {
  if (entry.trunk->is_ready()) {
    machines_.note_ports(entry.address, entry.trunk->ports());
    return tidy();
  }
  if (entry.trunk->was_refused()) machines_.note_refusal(entry.address, platform_.now());
  machines_.forget(entry.address);
  look_soon();
}

void Trunks::tidy() {
  const Time now = platform_.now();
  for (Entry& entry : entries_) {
    if (entry.trunk->has_lanes() || entry.trunk->has_ended()) continue;
    const Entry* const better = preferred(machines_.first_address(entry.address), now);
    if (better != nullptr && better != &entry) entry.trunk->retire();
  }
}

void Trunks::keep_open(std::uint32_t stripe, std::vector<std::string> mirrors) {
  if (kept_[stripe] == mirrors) return;
  if (!looker_) looker_ = start_task_([this] { keep_looking(); });
  kept_[stripe] = std::move(mirrors);
  look_soon();
}

void Trunks::look_soon() {
  if (next_look_ != kNever) return;
  next_look_ = platform_.now() + with_jitter(platform_, kFirstLook);
  looker_woken_.raise();
}

void Trunks::keep_looking() {
  Backoff pauses(kFirstLook);
  std::size_t choice = 0;
  for (std::uint32_t ticket = looker_woken_.ticket(); !stopping_; ticket = looker_woken_.ticket()) {
    if (platform_.now() >= next_look_) {
      const bool was_missing = dial_those_missing(choice);
      next_look_ = was_missing ? platform_.now() + pauses.next(platform_, kLongestBetweenLooks) : kNever;
      choice = was_missing ? choice + 1 : 0;
      if (!was_missing) pauses.reset();
    }
    looker_woken_.wait(ticket, next_look_);
  }
}

bool Trunks::dial_those_missing(std::size_t choice) try {
  const Time now = platform_.now();
  bool was_missing = false;
  for (const auto& [stripe, mirrors] : kept_) {
    for (const std::string& address : mirrors) {
      const std::string first = machines_.first_address(address);
      const Entry* const found = preferred(first, now);
      was_missing |= found == nullptr || !found->trunk->is_ready();
      if (found == nullptr && machines_.takes_trunks(first, now)) dial(first, choice);
    }
  }
  return was_missing;
} catch (const std::exception&) {  // The process is short of descriptors or of memory.
  return true;
}

}  // namespace fablock::detail::word
