#include "server/machine/machine.hpp"

#include <random>

#include "platform/threads.hpp"
#include "server/io/stripe_file.hpp"
#include "server/machine/survey.hpp"

namespace fablock::detail::server::machine {
namespace {

using namespace std::chrono_literals;

word::ServerOptions as_mirror(word::ServerOptions options) {
  options.mirror = 0;
  return options;
}

bool is_of_this_host(const std::string& address) {
  asio::io_context context;
  tcp::socket socket(context);
  const Result<tcp::endpoint> found = attempt([&] { return resolve(address); });
  std::error_code code;
  return found && !socket.open(found->protocol(), code) && !socket.bind({found->address(), 0}, code);
}

}  // namespace

Machine::Machine(const word::ServerOptions& options, const mirror::Place& place,
                 mirror::MirrorServers::OnLead on_lead)
    : options_(as_mirror(options)),
      place_(place),
      on_lead_(std::move(on_lead)),
      process_(std::make_shared<word::ServerProcess>(options_, place.stripe ? 1 : label_.spec.stripes)) {
  Claims claims(place, options.listen, label_.spec.stripes);
  // Processes that each serve one stripe may share the file.
  if (!place.stripe) roster_ = Roster::load(file_, label_).value_or(Roster{});
  Atlas atlas = claims.atlas;
  atlas.merge(roster_.atlas);
  roster_.atlas = std::move(atlas);
  saved_edition_ = edition_;
  bind_doors(claims);
  take_up(claims);

  desk_.emplace(process_->reception(), label_, static_cast<Desk::Owner&>(*this));
  process_->guard_by_file();
  // Each waits for several syncs. The first may have to give them all their areas.
  std::vector<std::future<void>> starts;
  for (const auto& [stripe, assignment] : roster_.held) {
    if (stripe == roster_.held.begin()->first) {
      run(assignment);
    } else {
      starts.push_back(std::async(&Machine::run, this, assignment));
    }
  }
  for (std::future<void>& start : starts) start.get();
  process_->open();
  watcher_ = start_system_thread("fablock-machine", [this] { keep_watch(); });
}

Machine::~Machine() { end_changes(); }

// The URL may have the new address of a mirror that was moved by hand, while the file's other stripes stayed.
void Machine::bind_doors(Claims& claims) {
  const auto has_left_by_hand = [&](const Claims::Door& door) {
    if (!door.stripe || !roster_.left[*door.stripe] || roster_.held.contains(*door.stripe)) return false;
    return !roster_.atlas.stripes[*door.stripe][claims.mirrors[*door.stripe].holding.mirror].placed;
  };
  std::vector<Claims::Door> bound;
  std::optional<Error> failure;
  for (const Claims::Door& door : claims.doors) {
    if (claims.doors.size() > 1 && has_left_by_hand(door)) continue;
    const Result<std::string> taken = attempt([&] { return process_->bind(door.listen, door.stripe); });
    if (taken) {
      bound.push_back(door);
      continue;
    }
    if (claims.doors.size() == 1 || taken.is(Errc::invalid_argument) || !is_served_elsewhere(claims, door))
      taken.value();
    failure = taken.error();
  }
  if (bound.empty())
    throw failure.value_or(Error(Errc::invalid_argument, "every mirror has left " + options_.region));
  claims.doors = std::move(bound);
  address_ = claims.doors.front().address;
  std::erase_if(claims.mirrors, [&](const auto& claim) {
    if (claims.has_door(claim.second.address())) return false;
    options_.report(text("stripe ", claim.first, ": mirror ", claim.second.holding.mirror,
                         " is left to the server at ", claim.second.address()));
    roster_.held.erase(claim.first);
    return true;
  });
}

bool Machine::is_served_elsewhere(const Claims& claims, const Claims::Door& door) const {
  return !is_of_this_host(door.listen) ||
         (door.stripe &&
          serves(door.address, claims.mirrors.at(*door.stripe).holding, label_.id, process_->secret()));
}

// The machine's own address may have changed since the roster was saved.
void Machine::take_up(const Claims& claims) {
  for (const auto& [stripe, claim] : claims.mirrors) {
    if (roster_.left[stripe]) continue;
    Assignment& held = roster_.held[stripe];
    held = {{stripe, claim.holding.mirror, /*listens=*/false, held.holding.preferred}, claim.addresses};
  }
  const auto has_left = [this](const auto& claim) { return !roster_.held.contains(claim.first); };
  if (const auto gone = std::ranges::count_if(claims.mirrors, has_left); gone != 0)
    options_.report(
        text(gone, " of the ", claims.mirrors.size(), " mirrors in its command have left this machine"));
  for (auto& [stripe, held] : roster_.held) {
    if (!claims.has_door(held.address())) held.addresses[held.holding.mirror] = address_;
    for (const Number other : mirror::others(held.holding.mirror)) {
      const Whereabouts& known = roster_.atlas.stripes.at(stripe)[other];
      if (known.placed) held.addresses[other] = known.address;
    }
  }
}

void Machine::run(Assignment assignment) {
  const Holding& holding = assignment.holding;
  const std::uint32_t stripe = holding.stripe;
  word::ServerOptions options = options_;
  options.stripe = stripe;
  options.mirror = holding.mirror;
  options.listen = assignment.address();
  options.report = [report = options_.report, stripe](const std::string& news) {
    report(text("stripe ", stripe, ": ", news));
  };
  std::random_device entropy;
  mirror::MirrorOptions its{.self = holding.mirror,
                            .addresses = std::move(assignment.addresses),
                            .place = place_.passing_ports ? "this machine" : "",
                            .listens = holding.listens,
                            .preferred = holding.preferred,
                            .seed = std::uint64_t{entropy()} << 32 | entropy(),
                            .era = [] { return std::chrono::system_clock::now().time_since_epoch() / 1ms; },
                            .machine_times = std::bind_front(&mirror::MachineGauge::read, &gauge_, stripe),
                            .other_leads = [this, stripe] { return leads_.count_beside(stripe); },
                            .has_neighbours = !place_.stripe && label_.spec.stripes > 1,
                            .report = options.report,
                            .on_lead =
                                [this, stripe](Term term) {
                                  leads_.note_lead(stripe, term != 0);
                                  on_lead_(stripe, term);
                                }};
  if (options.times)
    its.on_slowness = [&times = options.times->of(stripe)](unsigned now) { times.slowness = now; };
  auto held = std::make_shared<HeldMirror>(std::move(options), std::move(its), process_);
  const Lock lock(mutex_);
  running_[stripe] = std::move(held);
}

// Once it returns, no mirror comes or goes.
void Machine::end_changes() {
  if (const Lock lock(mutex_); is_ending_.exchange(true)) return;
  ending_.notify_all();
  watcher_.join();
  for (std::mutex& change : changing_) const Lock ended(change);
}

void Machine::leave() {
  end_changes();
  std::vector<std::future<void>> left;
  left.reserve(running_.size());
  for (const auto& [stripe, held] : running_) left.push_back(held->server().leave());
  for (const std::future<void>& each : left) each.wait();
}

Result<> Machine::stop() {
  end_changes();
  std::vector<std::future<Result<>>> stops;
  stops.reserve(running_.size());
  for (const auto& [stripe, held] : running_)
    stops.push_back(std::async(&word::StripeServer::stop, &held->server()));
  Result<> outcome;
  for (std::future<Result<>>& stop : stops) {
    if (Result<> stopped = stop.get(); outcome) outcome = std::move(stopped);
  }
  return outcome;
}

}  // namespace fablock::detail::server::machine
