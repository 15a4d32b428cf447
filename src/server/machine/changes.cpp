// What tools and other machines ask of a machine, and what it sees to by itself.
#include "fabric/file/boot_stamp.hpp"
#include "server/io/stripe_file.hpp"
#include "server/machine/machine.hpp"

namespace fablock::detail::server::machine {
namespace {

using namespace std::chrono_literals;
using mirror::Mirror;
using mirror::Standing;
using Measure = RemoteMachine::Measure;

constexpr Duration kBetweenLooks = 100ms;
constexpr Duration kTimeToStart = 1s;
// A core that takes longer is listed as it last was.
constexpr Duration kWaitForCores = 500ms;

}  // namespace

Addresses Machine::hint_for(std::uint32_t stripe) {
  const Lock lock(mutex_);
  return roster_.atlas.addresses(stripe);
}

Bytes Machine::answer(Call call, word::Reader request) {
  switch (call) {
    case Call::list:
      return list(static_cast<Measure>(request.take<std::uint8_t>() != 0)).answer();
    case Call::start: {
      const Holding holding = Holding::take(request);
      start(holding, take_three(request));
      return {};
    }
    case Call::promote: {
      const auto [stripe] = request.take_last<std::uint32_t>();
      const Lock change = begin_change(stripe);
      const std::shared_ptr<HeldMirror> held = find(stripe);
      if (!held) fail(Errc::refused, "it holds no listener of stripe ", stripe);
      held->post(&Mirror::promote).wait();
      return {};
    }
    case Call::drop: {
      const auto [stripe, heir] = request.take_last<std::uint32_t, mirror::Start>();
      const Lock change = begin_change(stripe);
      drop(stripe, heir);
      return {};
    }
    case Call::prefer:
      std::apply(std::bind_front(&Machine::prefer, this), request.take_last<std::uint32_t, Number>());
      return {};
    case Call::forget: {
      const std::string machine = request.take_text();
      word::split_address(machine);
      change_roster([&](Roster& roster) { return roster.atlas.set_member(machine, false); });
      save_roster();
      return {};
    }
    case Call::tell: {
      const Atlas told = Atlas::take(request);
      change_roster([&](Roster&) { return hear(told); });
      save_roster();
      Bytes own;
      const Lock lock(mutex_);
      roster_.atlas.put(own);
      return own;
    }
  }
  word::Reader::malformed("there is no such call");
}

Listing Machine::list(Measure measure) {
  Listing listing{address_, label_, stamped_table_id(file_), FileDisk(file_).free_bytes(), {}, {}};
  std::vector<std::future<void>> looks;
  Lock lock(mutex_);
  for (const auto& [stripe, held] : running_) looks.push_back(held->look(measure));
  lock.unlock();
  const Time until = std::chrono::steady_clock::now() + kWaitForCores;
  for (const std::future<void>& look : looks) look.wait_until(until);
  lock.lock();
  for (const auto& [stripe, held] : running_) {
    look_at(stripe, *held);
    listing.mirrors.emplace_back(held->latest()).holding = roster_.held.at(stripe).holding;
  }
  listing.atlas = roster_.atlas;
  return listing;
}

Machine::Lock Machine::begin_change(std::uint32_t stripe) {
  if (stripe >= label_.spec.stripes) fail(Errc::refused, "the region has no stripe ", stripe);
  Lock change(changing_[stripe]);
  if (is_ending_) fail(Errc::unavailable, "it is stopping");
  return change;
}

std::shared_ptr<HeldMirror> Machine::find(std::uint32_t stripe) {
  const Lock lock(mutex_);
  const auto found = running_.find(stripe);
  return found == running_.end() ? nullptr : found->second;
}

void Machine::change_roster(const std::function<bool(Roster&)>& change) {
  const Lock lock(mutex_);
  if (change(roster_)) ++edition_;
}

void Machine::save_roster() {
  const Lock saving(saving_);
  Lock lock(mutex_);
  if (place_.stripe || saved_edition_ == edition_) return;
  Roster copy = roster_;
  for (const auto& [stripe, held] : running_) {
    if (held->is_replaced() && copy.left[stripe]) copy.held.erase(stripe);
  }
  const std::uint64_t edition = edition_;
  lock.unlock();
  FileDisk disk(file_);
  copy.save(disk, label_);
  saved_edition_ = edition;
  lock.lock();
  roster_.saves = copy.saves;
}

void Machine::start(Holding holding, Addresses addresses) {
  const std::uint32_t stripe = holding.stripe;
  const Lock change = begin_change(stripe);
  if (const Lock lock(mutex_); running_.contains(stripe)) {
    const Number held = roster_.held.at(stripe).holding.mirror;
    if (held != holding.mirror)
      fail(Errc::refused, "it holds mirror ", held, " of stripe ", stripe, " already");
    return;
  }
  if (place_.stripe) fail(Errc::refused, "it was started with --stripe, and takes no other");
  addresses[holding.mirror] = address_;
  word::parse_url(word::url_of({{addresses.begin(), addresses.end()}}));
  holding.listens = true;
  erase(stripe);
  change_roster([&](Roster& roster) {
    roster.held[stripe] = {holding, addresses};
    roster.left[stripe] = true;
    roster.atlas.set_member(address_, true);
    return true;
  });
  const Result<> started = attempt([&] {
    save_roster();
    run({holding, addresses});
  });
  if (!started) change_roster([&](Roster& roster) { return roster.held.erase(stripe) != 0; });
  started.value();
}

void Machine::drop(std::uint32_t stripe, const mirror::Start& heir) {
  if (std::shared_ptr<HeldMirror> held = find(stripe)) {
    bool gave_way = false;
    held->post([&](Mirror& mirror) { gave_way = mirror.give_way(heir); }).wait();
    if (!gave_way) fail(Errc::refused, "its mirror of stripe ", stripe, " is still in use");
    change_roster([&](Roster& roster) {
      running_.erase(stripe);
      roster.held.erase(stripe);
      roster.left[stripe] = roster.unerased[stripe] = true;
      // It stays in the cluster, though this may have been its last mirror.
      if (!place_.stripe) roster.atlas.comings_and_goings.try_emplace(address_, 1);
      return true;
    });
    std::ignore = held->server().stop();  // Its data is of no more use.
    held.reset();
    if (options_.times) options_.times->of(stripe).slowness = 0;
    options_.report(text("stripe ", stripe, " has left this machine"));
  }
  save_roster();
  // With no roster, only its data stops the mirror from coming back.
  if (Lock lock(mutex_); !roster_.unerased[stripe] || place_.stripe) return;
  erase(stripe);
  save_roster();
}

void Machine::erase(std::uint32_t stripe) {
  StripeFile(options_.region, stripe, /*moved=*/false, options_.log_bytes).erase([this] {
    if (is_ending_) fail(Errc::unavailable, "it is stopping");
  });
  change_roster(
      [&](Roster& roster) { return roster.unerased[stripe] && (roster.unerased.reset(stripe), true); });
}

void Machine::prefer(std::uint32_t stripe, Number leader) {
  const Lock change = begin_change(stripe);
  if (leader > mirror::kNobody) fail(Errc::refused, "a stripe has no mirror ", leader);
  const std::shared_ptr<HeldMirror> held = find(stripe);
  if (!held) fail(Errc::refused, "it holds no mirror of stripe ", stripe);
  change_roster([&](Roster& roster) {
    return std::exchange(roster.held.at(stripe).holding.preferred, leader) != leader;
  });
  held->post([leader](Mirror& mirror) { mirror.prefer(leader); }).wait();
  save_roster();
}

// Takes in what a mirror last said of its stripe. The caller holds the mutex.
void Machine::look_at(std::uint32_t stripe, HeldMirror& held) {
  const mirror::Status status = held.latest().status;
  const Standing standing = status.numbers.report.standing;
  // It goes on saying why it has stopped, but the file's other stripes will start again without it.
  if (held.is_replaced() && label_.spec.stripes > 1 && !roster_.unerased[stripe]) {
    roster_.left[stripe] = roster_.unerased[stripe] = true;
    ++edition_;
  }
  if (standing == Standing::starting || standing == Standing::stopped || standing == Standing::listening)
    return;
  bool changed = roster_.atlas.merge(status);
  Assignment& own = roster_.held.at(stripe);
  Whereabouts& known = roster_.atlas.stripes[stripe][own.holding.mirror];
  if (own.holding.listens && held.is_placed() && known.address == own.address()) {
    own.holding.listens = false;
    known.placed = changed = true;
  }
  if (changed && roster_.atlas.has_grown()) ++edition_;
}

// It works apart from the watcher, since to erase a stripe takes long.
void Machine::tidy_up() {
  for (std::uint32_t stripe = 0; stripe < label_.spec.stripes; ++stripe) {
    const Lock change(changing_[stripe], std::try_to_lock);
    Lock lock(mutex_);
    const std::optional<mirror::Start> heir = heir_of(stripe);
    lock.unlock();
    if (change && heir && !is_ending_) std::ignore = attempt([&] { drop(stripe, *heir); });
  }
}

// Empty unless the stripe has left, and something of it is still here. The caller holds the mutex.
std::optional<mirror::Start> Machine::heir_of(std::uint32_t stripe) const {
  if (!running_.contains(stripe))
    return roster_.unerased[stripe] && !place_.stripe && roster_.atlas.has_grown()
               ? std::optional(mirror::Start{})
               : std::nullopt;
  const Assignment& own = roster_.held.at(stripe);
  const Whereabouts& known = roster_.atlas.stripes[stripe][own.holding.mirror];
  if (own.holding.listens || !known.placed || known.address == own.address()) return std::nullopt;
  // No hint stops a mirror that takes part, or one whose history may be another than the hint's.
  const mirror::Report report = running_.at(stripe)->latest().status.numbers.report;
  const bool shares_history = report.remains.index == 0 || mirror::era_of(report.term) == known.era;
  if (!running_.at(stripe)->is_replaced() && (report.standing != Standing::starting || !shares_history))
    return std::nullopt;
  return mirror::Start{.moves = known.moves, .place = place_of(known.address)};
}

// Has each mirror call the others where they have been placed. The caller holds the mutex.
void Machine::pass_on_addresses(std::uint32_t stripe, HeldMirror& held) {
  Assignment& own = roster_.held.at(stripe);
  for (const Number other : mirror::others(own.holding.mirror)) {
    const Whereabouts& known = roster_.atlas.stripes[stripe][other];
    if (!known.placed || std::exchange(own.addresses[other], known.address) == known.address) continue;
    held.post([other, known](Mirror& mirror) {
      if (mirror.status().numbers.report.starts[other].moves <= known.moves)
        mirror.readdress(other, known.address);
    });
  }
}

// True if that is news which must be kept and passed on. The caller holds the mutex.
bool Machine::hear(const Atlas& atlas) { return roster_.atlas.merge(atlas) && roster_.atlas.has_grown(); }

// A machine that was drained while it was down has heard of nothing, and nobody calls it any more. The caller
// holds the mutex.
bool Machine::seems_left_behind() const {
  const auto is_cut_out = [](const auto& it) {
    return it.second->is_replaced() ||
           it.second->latest().status.numbers.report.standing == Standing::starting;
  };
  return !place_.stripe && std::ranges::all_of(running_, is_cut_out);
}

// It stays off the list however often it starts, so that a restart cannot undo a drain. The caller holds the
// mutex.
bool Machine::is_drained() const {
  return running_.empty() && roster_.atlas.comings_and_goings.contains(address_) &&
         !std::ranges::binary_search(roster_.atlas.machines(), address_);
}

void Machine::keep_watch() {
  bool was_drained = false;
  Courier courier(process_->secret(), label_.id);
  std::future<void> tidying;
  const Time asks_from = std::chrono::steady_clock::now() + kTimeToStart;
  for (Lock lock(mutex_); !is_ending_;
       ending_.wait_for(lock, kBetweenLooks, [this] { return is_ending_.load(); })) {
    try {
      bool is_untidy = false;
      for (std::uint32_t stripe = 0; stripe < label_.spec.stripes; ++stripe)
        is_untidy |= heir_of(stripe).has_value();
      for (const auto& [stripe, held] : running_) {
        look_at(stripe, *held);
        pass_on_addresses(stripe, *held);
        held->look(Measure::no);
      }
      if (is_untidy && (!tidying.valid() || tidying.wait_for(0s) == std::future_status::ready))
        tidying = std::async(std::launch::async, [this] { tidy_up(); });
      if (!std::exchange(was_drained, is_drained()) && was_drained) {
        options_.report(
            text("this machine has been drained, and is no longer part of the cluster. To add it again, stop "
                 "it, remove ",
                 options_.region, ", and start it with --join"));
      }
      const bool asks = std::chrono::steady_clock::now() > asks_from && seems_left_behind();
      if (roster_.atlas.has_grown() || asks) {
        for (const Atlas& brought : courier.go_round(roster_.atlas, edition_, address_))
          edition_ += hear(brought) ? 1 : 0;
      }
    } catch (const std::exception&) {  // The process is short of threads or of memory, so it tries again.
    }
    lock.unlock();
    std::ignore = attempt([this] { save_roster(); });
    lock.lock();
  }
}

}  // namespace fablock::detail::server::machine
