#include "fabric/word/word_pool.hpp"

#include <algorithm>
#include <asio/post.hpp>

#include "fabric/word/waiting.hpp"
#include "fabric/word/word_fabric.hpp"
#include "platform/interruption.hpp"
#include "platform/system.hpp"

namespace fablock::detail::word {
namespace {

using namespace std::chrono_literals;

constexpr Duration kWitnessEvery = 500ms;
constexpr Duration kClosingTime = 1s;  // For servers to save the last testimony.

Attach attach_as(Role role) {
  Attach attach;
  attach.role = role;
  return attach;
}

Bytes witness_request(const std::vector<Mark>& marks) {
  Bytes request = message(Verb::witness);
  put_bytes(request, std::as_bytes(std::span(marks)));
  return request;
}

bool pending(const Ticket& ticket) { return ticket && !ticket->finished(); }

}  // namespace

WordPool::WordPool(const std::string& region, const OpenOptions& options, bool restoring)
    : remote_(region, options, restoring), witness_timer_(remote_.loop(true).context) {
  for (std::uint32_t stripe = 0; stripe < remote_.stripes(); ++stripe) {
    Attach attach = attach_as(Role::control);
    attach.stripe = stripe;
    attach.urgent = 1;
    links_.push_back(std::make_shared<Link>(remote_, attach));
  }
  const Welcome welcome = meet(0);
  spec_ = {Backend::shim,        static_cast<Profile>(welcome.profile),
           welcome.seats,        remote_.stripes(),
           welcome.stripe_bytes, welcome.table_bytes};
  if (spec_.seats > kMaxPeers || spec_.stripe_bytes == 0) fail(Errc::refused, region, " describes no region");
  revoked_ = std::vector<std::atomic<Life>>(spec_.seats);
  region_ = {welcome.region.format, restoring ? 0 : welcome.region.restore};
  remote_.expect(region_);
  if (restoring || spec_.stripes == 1) return;
  cross_examine();
  asio::post(remote_.loop(true).context, [this] { keep_bearing_witness(); });
}

WordPool::~WordPool() {
  if (spec_.stripes > 1) {
    bear_witness();
    std::vector<Ticket> last;
    last.reserve(links_.size());
    for (const auto& link : links_) last.push_back(link->call(message(Verb::keep_testimony)));
    const Time until = system_platform().now() + kClosingTime;
    for (const Ticket& ticket : last) ticket->wait_until(until);
  }
  remote_.loop(true).stop();  // Its handlers use this object.
}

Latency WordPool::latency() const { return {remote_.round_trip(), 100ns}; }

std::unique_ptr<Fabric> WordPool::attach(Seat seat, Life life) {
  spec_.require_seats(seat);
  Attach attach = attach_as(Role::peer);
  attach.seat = seat;
  attach.life = life;
  return std::make_unique<WordFabric>(remote_, spec_, attach, &revoked_[seat]);
}

std::unique_ptr<Fabric> WordPool::observe() {
  return std::make_unique<WordFabric>(remote_, spec_, attach_as(Role::observer), nullptr);
}

std::unique_ptr<Fabric> WordPool::administer() {
  return std::make_unique<WordFabric>(remote_, spec_, attach_as(Role::administrator), nullptr);
}

AddressRange WordPool::next_written(AddressRange within) {
  // The write that asks is seen through, and an interrupted thread would never wait long enough to hear.
  const Interruption held_off([] { return false; });
  const Ticket ticket = ask(within.begin / spec_.stripe_bytes, message(Verb::next_written, within));
  const auto [found] = Reader(ticket->answer()).take_last<AddressRange>();
  if (found.begin < within.begin || found.end > within.end) fail(Errc::refused, "an answer is out of range");
  return found;
}

void WordPool::revoke(Seat seat, Revocation revocation) {
  if (!start_revoking(seat, revocation)) return;
  // A short wait saves most callers a second call. A long one would hold up a heartbeat.
  const Time until = system_platform().now() + 5ms + 4 * remote_.round_trip();
  for (std::uint32_t stripe = spec_.stripes; stripe-- > 0;) {
    std::unique_lock lock(mutex_);
    const Ticket ticket = revoking_[seat].asked[stripe];
    lock.unlock();
    if (!ticket || !ticket->wait_until(until)) return;
  }
}

// False if it is done or under way. If the last try was refused, this says so, and the next call tries again.
bool WordPool::start_revoking(Seat seat, const Revocation& revocation) {
  spec_.require_seats(seat);
  if (revoked_[seat] >= revocation.life) return false;
  const std::lock_guard lock(mutex_);
  Revoking& revoking = revoking_[seat];
  if (revoking.life >= revocation.life) {
    for (const Ticket& ticket : revoking.asked) {
      if (!ticket || pending(ticket) || !ticket->error) continue;
      revoking.life = 0;
      ticket->answer();
    }
    return false;
  }
  revoking = {revocation.life, std::vector<Ticket>(spec_.stripes)};
  for (std::uint32_t stripe = 1; stripe < spec_.stripes; ++stripe) {
    revoking.asked[stripe] = links_[stripe]->call(message(Verb::revoke, seat, Ended::from(revocation)),
                                                  [this, seat, revocation](const Exchange&) {
                                                    const std::lock_guard later(mutex_);
                                                    continue_revoking(seat, revocation);
                                                  });
  }
  continue_revoking(seat, revocation);
  return true;
}

// Asks stripe 0, if all the others have agreed. The caller holds the mutex.
void WordPool::continue_revoking(Seat seat, const Revocation& revocation) {
  Revoking& revoking = revoking_[seat];
  const auto agreed = [](const Ticket& ticket) { return ticket->finished() && !ticket->error; };
  if (revoking.life != revocation.life || revoking.asked[0]) return;
  if (!std::all_of(revoking.asked.begin() + 1, revoking.asked.end(), agreed)) return;
  revoking.asked[0] = links_[0]->call(message(Verb::revoke, seat, Ended::from(revocation)),
                                      [this, seat, life = revocation.life](const Exchange& exchange) {
                                        if (!exchange.error) learn(seat, life);
                                      });
}

void WordPool::read_revocations(Seat first, std::span<Revocation> into) {
  spec_.require_seats(first, into.size());
  const Ticket ticket = ask(0, message(Verb::read_revocations, first, static_cast<Seat>(into.size())));
  Reader answer(ticket->answer());
  for (Revocation& revocation : into) {
    revocation = answer.take<Ended>().revocation();
    learn(first++, revocation.life);
  }
}

std::string WordPool::revocation_obstacle(Seat seat) {
  const std::lock_guard lock(mutex_);
  const std::vector<Ticket>& asked = revoking_[seat].asked;
  const auto waiting = std::ranges::find_if(asked, pending);
  return waiting == asked.end() ? "" : links_[waiting - asked.begin()]->trouble();
}

void WordPool::learn(Seat seat, Life revoked) {
  Life known = revoked_[seat];
  while (known < revoked && !revoked_[seat].compare_exchange_weak(known, revoked)) continue;
}

Welcome WordPool::meet(std::uint32_t stripe) {
  ask(stripe, message(Verb::read_revocations, Seat{0}, Seat{0}));
  return links_[stripe]->welcome();
}

Ticket WordPool::ask(std::uint32_t stripe, Bytes request) {
  Link& link = *links_[stripe];
  // Requests that nobody waits for any more must not pile up behind a silent server.
  if (link.overfull()) fail(Errc::unavailable, link.trouble());
  Ticket ticket = link.call(std::move(request));
  await(stripe, *ticket);
  return ticket;
}

void WordPool::await(std::uint32_t stripe, Exchange& exchange) {
  ++this_thread_waiting.round_trips;
  const Time deadline = this_thread_waiting.deadline;
  Link& link = *links_[stripe];
  if (!link.wait(exchange, deadline == kNever ? system_platform().now() + kReachTimeout : deadline)) {
    fail(deadline == kNever ? Errc::unavailable : Errc::timeout, link.trouble());
  }
  exchange.answer();
}

// Shows each server what the others remember of it, before anything new is said about any.
void WordPool::cross_examine() {
  const std::vector<Mark> nothing(spec_.stripes);
  std::vector<std::vector<Mark>> latest(spec_.stripes, nothing);
  for (std::uint32_t witness = 0; witness < spec_.stripes; ++witness) {
    const Ticket ticket = ask(witness, witness_request(nothing));
    Reader remembered(ticket->answer());
    for (std::uint32_t stripe = 0; stripe < spec_.stripes; ++stripe) {
      const auto mark = remembered.take<Mark>();
      if (latest[stripe][stripe].before(mark)) latest[stripe][stripe] = mark;
    }
  }
  for (std::uint32_t stripe = 0; stripe < spec_.stripes; ++stripe)
    ask(stripe, witness_request(latest[stripe]));
}

// Servers never talk to each other. Their clients tell each how far the others have come.
void WordPool::bear_witness() {
  const Bytes request = witness_request(remote_.marks());
  const std::lock_guard lock(mutex_);
  testimony_.resize(spec_.stripes);
  for (std::uint32_t stripe = 0; stripe < spec_.stripes; ++stripe) {
    if (links_[stripe]->silence() < kWitnessEvery || !testimony_[stripe]) {
      testimony_[stripe] = links_[stripe]->call(request);
    }
  }
}

void WordPool::keep_bearing_witness() {
  witness_timer_.expires_after(kWitnessEvery);
  witness_timer_.async_wait([this](const std::error_code& cancelled) {
    if (cancelled) return;
    bear_witness();
    keep_bearing_witness();
  });
}

void WordPool::begin_restore(Cause cause) {
  // The time keeps apart two restores of one backup. No stripe is touched unless all are there.
  region_.restore = std::chrono::system_clock::now().time_since_epoch() / 1ns;
  for (std::uint32_t stripe = 0; stripe < spec_.stripes; ++stripe) {
    region_.restore = std::max(region_.restore, meet(stripe).region.restore + 1);
  }
  tell_all({message(Verb::begin_restore, region_.restore)});
  remote_.expect(region_);

  std::vector<Life> newest(spec_.seats);
  for (std::uint32_t stripe = 0; stripe < spec_.stripes; ++stripe) {
    const Ticket ticket = ask(stripe, message(Verb::read_revocations, Seat{0}, spec_.seats));
    Reader answer(ticket->answer());
    for (Life& life : newest) life = std::max(life, answer.take<Ended>().life);
  }
  std::vector<Bytes> revocations;
  for (Seat seat = 0; seat < spec_.seats; ++seat) {
    const Revocation revocation{newest[seat] + 1, kNoSeat, cause};
    revocations.push_back(message(Verb::revoke, seat, Ended::from(revocation)));
  }
  tell_all(revocations);
}

void WordPool::end_restore() { tell_all({message(Verb::end_restore)}); }

// Stripe 0 hears last.
void WordPool::tell_all(const std::vector<Bytes>& requests) {
  for (std::uint32_t stripe = spec_.stripes; stripe-- > 0;) {
    for (const Bytes& request : requests) ask(stripe, request);
  }
}

std::chrono::seconds WordPool::age() const {
  const auto now = std::chrono::system_clock::now().time_since_epoch();
  const std::chrono::seconds first_served(links_[0]->welcome().first_served);
  return std::max(0s, std::chrono::duration_cast<std::chrono::seconds>(now) - first_served);
}

}  // namespace fablock::detail::word
