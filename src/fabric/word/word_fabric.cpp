#include "fabric/word/word_fabric.hpp"

#include <algorithm>
#include <list>

#include "fabric/lines.hpp"
#include "fabric/word/waiting.hpp"
#include "platform/interruption.hpp"
#include "platform/system.hpp"

namespace fablock::detail::word {
namespace {

// A range is cut at multiples of this, which fall between words.
constexpr std::size_t kPieceBytes = kMaxRunBytes / 4;
// Of a longer range, only the start is fetched ahead of its load.
constexpr std::size_t kMaxPrefetchBytes = 8 << 20;
// A server that is only slow must not turn a Ctrl-C into the loss of every lock.
constexpr std::chrono::seconds kSilenceAfterInterrupt{1};
constexpr std::chrono::milliseconds kPollPause{1};

}  // namespace

// Every caller ends the links itself. A link with a write in doubt must not reconnect while an earlier caller
// is still on its way to it.
void WordFabric::Links::end(const Error& cause) {
  if (const std::lock_guard lock(mutex); !error) {
    error = cause;
    ended = true;
  }
  for (const auto& link : all) link->end(*error);
}

WordFabric::WordFabric(Remote& remote, const PoolSpec& spec, const Attach& attach,
                       const std::atomic<Life>* revoked)
    : spec_(spec), attach_(attach), revoked_(revoked), links_(std::make_shared<Links>()) {
  // Whatever ends one link of a peer ends its life.
  const auto on_end = [weak = std::weak_ptr(links_), peer = attach.role == Role::peer](const Error& error) {
    if (const auto links = weak.lock()) links->end(peer ? Error(Errc::revoked, error.what()) : error);
  };
  for (std::uint32_t index = 0; index < 2 * spec.stripes; ++index) {
    Attach own = attach;
    own.stripe = index % spec.stripes;
    own.urgent = index / spec.stripes;
    links_->all.push_back(std::make_shared<Link>(remote, own, on_end));
  }
}

WordFabric::~WordFabric() {
  for (const auto& link : links_->all) {
    if (links_->ended || !link->has_unanswered_writes()) continue;
    std::ignore = attempt([&] {
      const Ticket last = link->add(std::nullopt).run;
      link->send();
      link->wait(*last, Time{});
    });
  }
  links_->end({Errc::revoked, "the attachment was closed"});
}

void WordFabric::load(Address address, std::span<std::byte> into) {
  check(address, into.size());
  Thread& thread = this_thread();
  if (thread.owes_timeout) time_out(thread);
  while (!into.empty()) {
    const std::optional<Fetched::Piece> piece = link_of(thread, address / spec_.stripe_bytes).find(address);
    if (!piece) {
      if (!request(thread, address, into.size())) time_out(thread);
      continue;
    }
    const std::size_t size = std::min(piece->size, into.size());
    receive(thread, address, piece->place, into.first(size));
    address += size;
    into = into.subspan(size);
  }
}

void WordFabric::store(Address address, std::span<const std::byte> bytes) {
  if (attach_.role == Role::observer) fail(Errc::invalid_argument, "an observer cannot store");
  check(address, bytes.size());
  Thread& thread = this_thread();
  while (!bytes.empty()) {
    if (!make_way(thread, address / spec_.stripe_bytes)) {
      // The write can neither wait nor overtake.
      system_platform().mark("word.write_given_up", attach_.seat);
      links_->end({attach_.role == Role::peer ? Errc::revoked : Errc::unavailable,
                   "a write was given up, because a word server did not answer for those before it"});
      check();
    }
    const std::size_t size = piece_size(address, bytes.size());
    queue(thread, {address, static_cast<std::uint32_t>(size), bytes.data()});
    address += size;
    bytes = bytes.subspan(size);
  }
}

void WordFabric::flush(Address address, std::size_t size) { check(address, size); }

void WordFabric::invalidate(Address address, std::size_t size) {
  check(address, size);
  if (size == 0) return;
  Thread& thread = this_thread();
  if (!thread.owes_timeout) thread.owes_timeout = !request(thread, address, size);
  if (!thread.owes_timeout && size <= kMaxPrefetchBytes) return;  // The new reads have replaced the old.
  const LineRange stale(address, size);
  const Address first = thread.owes_timeout ? stale.first : stale.first + kMaxPrefetchBytes;
  for (std::uint32_t stripe = first / spec_.stripe_bytes; stripe * spec_.stripe_bytes < stale.end; ++stripe) {
    link_of(thread, stripe).forget(first, stale.end - first);
  }
}

void WordFabric::fence() {
  if (spec_.stripes == 1) return;
  for (Outstanding& outstanding : this_thread().stripes) outstanding.before_fence = outstanding.newest;
}

void WordFabric::complete() {
  check();
  Thread& thread = this_thread();
  // Only an answer to a run that has yet to leave shows that the life has access now.
  Link& link = link_of(thread, thread.last_stripe);
  const Ticket& last = thread.stripes[thread.last_stripe].newest = link.add(std::nullopt).run;
  thread.owes_trip = true;
  start_trip(thread);
  thread.reservation.make_by_habit(link, last);
  std::vector<Ticket> runs;
  for (const Outstanding& outstanding : thread.stripes) runs.push_back(outstanding.newest);
  if (!await(thread, runs)) time_out(thread);
  thread.owes_timeout = false;
}

LateLine WordFabric::read_later(Address line) {
  check(line, kLineBytes);
  Thread& thread = this_thread();
  if (!make_way(thread, line / spec_.stripe_bytes)) time_out(thread);
  const Place place = queue(thread, {line, kLineBytes});
  fence();
  return [this, line, place] {
    Line found;
    receive(this_thread(), line, place, std::as_writable_bytes(std::span(found)));
    return found;
  };
}

void WordFabric::set_deadline(Time deadline) { this_thread_waiting.deadline = deadline; }

void WordFabric::expedite() {
  Thread& thread = this_thread();
  // Accesses on the new links must not overtake those on the old.
  if (std::ranges::any_of(thread.stripes,
                          [](const auto& on) { return on.newest && !on.newest->finished(); })) {
    complete();
  }
  thread.urgent = true;
}

WordFabric::Thread& WordFabric::this_thread() {
  // A thread's objects are destroyed before static ones, which may still unlock. Those get a new list.
  thread_local std::list<Thread>* list = nullptr;
  struct Tidy {
    ~Tidy() { delete std::exchange(list, nullptr); }
  };
  thread_local const Tidy tidy;
  if (list == nullptr) list = new std::list<Thread>;
  std::list<Thread>& threads = *list;
  for (Thread& thread : threads) {
    if (!thread.owner.owner_before(links_) && !links_.owner_before(thread.owner)) return thread;
  }
  threads.remove_if([](const Thread& thread) { return thread.owner.expired(); });
  return threads.emplace_front(Thread{links_, std::vector<Outstanding>(spec_.stripes)});
}

Link& WordFabric::link_of(const Thread& thread, std::uint32_t stripe) {
  return *links_->all[stripe + (thread.urgent ? spec_.stripes : 0)];
}

void WordFabric::check(Address address, std::size_t size) {
  if (revoked_ != nullptr && *revoked_ >= attach_.life && !links_->ended) {
    links_->end({Errc::revoked, text("life ", attach_.life, " of seat ", attach_.seat, " is revoked")});
  }
  if (links_->ended) throw Error(*links_->error);
  if (address > spec_.size() || size > spec_.size() - address) {
    fail(Errc::out_of_range, size, " bytes at ", address, " lie outside a region of ", spec_.size());
  }
}

std::size_t WordFabric::piece_size(Address address, std::size_t size) const {
  return std::min(
      {size, kPieceBytes - address % kPieceBytes, spec_.stripe_bytes - address % spec_.stripe_bytes});
}

// Waits until the thread may queue an access to this stripe. False if it timed out.
bool WordFabric::make_way(Thread& thread, std::uint32_t stripe) {
  std::vector<Ticket> runs;
  const auto wait_for = [&](std::uint32_t other, const Ticket& run) {
    runs.resize(spec_.stripes);
    runs[other] = run;
    thread.owes_trip |= run != thread.stripes[other].travelling;
  };
  for (std::uint32_t other = 0; other < spec_.stripes; ++other) {
    const Ticket& run = thread.stripes[other].before_fence;
    if (other != stripe && run && !run->finished()) wait_for(other, run);
  }
  if (Link& link = link_of(thread, stripe); link.overfull()) wait_for(stripe, link.add(std::nullopt).run);
  if (!runs.empty()) start_trip(thread);
  if (!await(thread, runs)) return false;
  check();  // A run may have finished by failing.
  return true;
}

Place WordFabric::queue(Thread& thread, const Access& access) {
  thread.last_stripe = access.address / spec_.stripe_bytes;
  Place place = link_of(thread, thread.last_stripe).add(access);
  Outstanding& outstanding = thread.stripes[thread.last_stripe];
  outstanding.newest = place.run;
  if (access.written != nullptr) outstanding.newest_write = place.run;
  thread.owes_trip |= access.written == nullptr;
  return place;
}

void WordFabric::receive(Thread& thread, Address address, const Place& place, std::span<std::byte> into) {
  if (!place.run->finished()) {
    const std::uint32_t stripe = address / spec_.stripe_bytes;
    start_trip(thread);
    thread.reservation.make(link_of(thread, stripe), place.run);
    if (!await(thread, stripe, *place.run)) time_out(thread);
  }
  std::memcpy(into.data(), &place.run->answer()[place.offset], into.size());
}

// Queues reads of the range's lines. False if it timed out.
bool WordFabric::request(Thread& thread, Address address, std::size_t size) {
  const auto [first, end] = LineRange(address, std::min(size, kMaxPrefetchBytes));
  for (Address next = first; next < end;) {
    if (!make_way(thread, next / spec_.stripe_bytes)) return false;
    const std::size_t piece = piece_size(next, end - next);
    queue(thread, {next, static_cast<std::uint32_t>(piece)});
    next += piece;
  }
  return true;
}

// Sends all that the thread has queued, so that its answers come back together.
void WordFabric::start_trip(Thread& thread) {
  if (std::exchange(thread.owes_trip, false)) ++this_thread_waiting.round_trips;
  Link* const held_up = thread.reservation.redeem(link_of(thread, thread.last_stripe));
  for (std::uint32_t stripe = 0; stripe < spec_.stripes; ++stripe) {
    const Ticket& run = thread.stripes[stripe].travelling = thread.stripes[stripe].newest;
    if (run && !run->finished()) link_of(thread, stripe).send();
    // Heartbeats also send the writes of a thread that went idle without waiting for them.
    if (thread.urgent) links_->all[stripe]->send_stray_writes();
  }
  if (held_up != nullptr) held_up->transmit();
}

// `runs` has one, or null, for each stripe.
bool WordFabric::await(Thread& thread, std::span<const Ticket> runs) {
  for (std::uint32_t stripe = 0; stripe < runs.size(); ++stripe) {
    if (runs[stripe] && !await(thread, stripe, *runs[stripe])) return false;
  }
  return true;
}

bool WordFabric::await(Thread& thread, std::uint32_t stripe, Exchange& run) {
  Link& link = link_of(thread, stripe);
  if (!run.finished()) link.send();
  if (this_thread_waiting.deadline == kNever) {
    await_without_deadline(link, run);
  } else if (!link.wait(run, this_thread_waiting.deadline)) {
    return false;
  }
  run.answer();
  return true;
}

// A peer outlasts any outage, unless its user interrupts. A tool had better say what is wrong.
void WordFabric::await_without_deadline(Link& link, Exchange& run) {
  Platform& platform = system_platform();
  const Interruption* const interruption = Interruption::current();
  const bool peer = attach_.role == Role::peer;
  while (!link.wait(run, peer && interruption == nullptr ? kNever : platform.now() + kReachTimeout)) {
    const bool interrupted = interruption != nullptr && interruption->happened();
    if (peer && !interrupted) continue;
    if (link.silence() < (interrupted ? kSilenceAfterInterrupt : kReachTimeout)) {
      platform.sleep_until(platform.now() + kPollPause);  // An interrupted wait returns at once.
      continue;
    }
    if (!peer) fail(Errc::unavailable, link.trouble());
    // The caller cannot be left with a write in doubt and a lock, so the life ends.
    platform.mark("word.interrupted", attach_.seat);
    links_->end({Errc::revoked, "a call was interrupted while " + link.trouble()});
    check();
  }
}

// Reads that nobody will load hold up nothing on other stripes. Writes still do.
void WordFabric::time_out(Thread& thread) {
  thread.owes_timeout = false;
  std::string trouble = "a word server does not answer";
  for (std::uint32_t stripe = 0; stripe < spec_.stripes; ++stripe) {
    Outstanding& outstanding = thread.stripes[stripe];
    if (outstanding.newest && !outstanding.newest->finished()) trouble = link_of(thread, stripe).trouble();
    outstanding.newest = outstanding.before_fence = outstanding.newest_write;
  }
  system_platform().mark("word.timeout", attach_.seat);
  fail(Errc::timeout, trouble);
}

}  // namespace fablock::detail::word
