// How a WordFabric turns its caller's accesses into runs. word_fabric_waits.cpp waits for their answers.
#include "fabric/word/word_fabric.hpp"

#include <algorithm>
#include <utility>

#include "fabric/lines.hpp"
#include "fabric/order.hpp"
#include "fabric/word/room_watch.hpp"
#include "fabric/word/word_batch_stream.hpp"

namespace fablock::detail::word {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMaxBacklogBytes = 16 << 20;
// Of a longer range, only the start is fetched ahead of its load.
constexpr std::size_t kMaxPrefetchBytes = 8 << 20;
// A tool has no other accesses for its long reads to give way to.
constexpr std::size_t kToolBacklogBytes = 4 << 20;

// An access of several pieces is bulk, and gives way to others: it keeps no more under way than fills a link
// of a byte a nanosecond.
std::size_t backlog_allowed(std::uint64_t size, Duration round_trip) {
  if (size <= kPieceBytes) return kMaxBacklogBytes;
  return std::clamp<std::size_t>(round_trip / 1ns, 2 * kPieceBytes, kMaxPrefetchBytes);
}

template <class Entry>
Entry& entry_of(const auto& token, std::list<Entry>& all) {
  for (Entry& entry : all) {
    if (!entry.owner.owner_before(token) && !token.owner_before(entry.owner)) return entry;
  }
  all.remove_if([](const Entry& old) { return old.owner.expired(); });
  return all.emplace_front(Entry{token});
}

void forget_room(Accesses& mine) {
  mine.has_room.clear();
  for (Accesses::Runs& runs : mine.runs) runs.reserved_pages = 0;
}

void note_queued(Accesses& mine, std::uint32_t stripe, Operation operation) {
  mine.last_stripe = stripe;
  mine.gave_up_read = false;
  mine.unsent |= only_stripe(stripe);
  mine.owes_trip |= operation == Operation::read || operation == Operation::pinned_read;
  if (operation == Operation::read) return;
  if (Accesses::Runs& runs = mine.runs[stripe]; runs.write != runs.any) runs.write = runs.any;
  mine.unfenced |= only_stripe(stripe);
  mine.last_written_stripe = stripe;
}

// Any stripe can show that a life has access. A caller that does without a silent stripe's answer must not
// wait for that stripe after all, since it may hold a lock on another.
std::uint32_t stripe_to_probe(const Accesses& mine) {
  return mine.gave_up_read ? mine.last_written_stripe.value_or(mine.last_stripe) : mine.last_stripe;
}

}  // namespace

WordFabric::WordFabric(Remote& remote, const PoolSpec& spec, const Attach& attach,
                       const std::atomic<Life>* revoked, std::function<void()> with_heartbeats)
    : remote_(remote),
      platform_(remote.platform()),
      spec_(spec),
      attach_(attach),
      with_heartbeats_(std::move(with_heartbeats)),
      life_(remote, attach, revoked) {}

WordFabric::~WordFabric() {
  for (const auto& link : life_.all()) {
    const RequestTicket last = link->newest_write();
    if (last && !life_.ended() && attempt([&] { link->send(); })) wait_in_call(*link, *last, Time{});
  }
}

void WordFabric::load(Address address, std::span<std::byte> into) {
  Accesses& mine = accesses();
  check(mine, address, into.size());
  Reads& asked = reads();
  if (asked.owes_timeout) time_out(mine);
  while (!into.empty()) {
    if (const std::optional<Fetched::Place> place = asked.fetched.take(address, into.size())) {
      receive(mine, address, *place, into.data());
      address += place->size;
      into = into.subspan(place->size);
    } else if (const LineRange lines(address, into.size());
               !request(mine, lines.first, lines.end - lines.first)) {
      time_out(mine);
    }
  }
}

void WordFabric::store(Address address, std::span<const std::byte> bytes) {
  if (attach_.role != Role::peer || spec_.is_table(address))
    return write(Operation::write, address, bytes.size(), bytes.data());
  Accesses& mine = accesses();
  check(mine, address, bytes.size());
  if (bytes.empty()) return;
  std::uint64_t& reserved = mine.runs[stripe_of(address)].reserved_pages;
  const std::uint64_t before = reserved;
  require_room(mine, address, bytes.size());
  reserved = before;  // Later questions are behind this write, so the server counts it.
  write(Operation::write, address, bytes.size(), bytes.data());
}

void WordFabric::reserve(Address address, std::size_t size) {
  if (attach_.role != Role::peer || spec_.is_table(address)) return;
  Accesses& mine = accesses();
  check(mine, address, size);
  if (size == 0) return;
  require_room(mine, address, size);
  mine.has_room.push_back(pages_of(address, size));
}

void WordFabric::discard(Address address, std::uint64_t size) {
  write(Operation::discard, address, size, nullptr);
}

void WordFabric::invalidate(Address address, std::size_t size) {
  Accesses& mine = accesses();
  check(mine, address, size);
  if (size == 0) return;
  Reads& asked = reads();
  if (!asked.owes_timeout) asked.owes_timeout = !request(mine, address, size);
  if (!asked.owes_timeout && size <= kMaxPrefetchBytes) return;  // The new reads have replaced the old.
  const LineRange stale(address, size);
  const Address first = asked.owes_timeout ? stale.first : stale.first + kMaxPrefetchBytes;
  asked.fetched.forget(first, stale.end - first);
}

void WordFabric::fence() {
  Accesses& mine = accesses();
  reads().fetched.fence();
  mine.just_fenced = true;
  for_each_stripe(mine.unfenced,
                  [&](std::uint32_t stripe) { mine.runs[stripe].fenced_write = mine.runs[stripe].write; });
  mine.fenced |= std::exchange(mine.unfenced, 0);
}

void WordFabric::complete() {
  fence();
  Accesses& mine = accesses();
  check(mine);
  // Only an answer to a run that has yet to leave shows that the life has access now.
  const std::uint32_t last = stripe_to_probe(mine);
  const RequestTicket probe = mine.runs[last].any = link_of(mine, last).open_run();
  mine.unsent |= only_stripe(last);
  mine.owes_trip = true;
  start_trip(mine);
  if (!await(mine, last, *probe) || !await_fenced_writes(mine, last)) time_out(mine);
  mine.fenced = followed();  // Only a call from inside these waits can have left any.
  forget_room(mine);
  reads().owes_timeout = false;
}

LateLine WordFabric::read_later(Address line) {
  Accesses& mine = accesses();
  check(mine, line, kLineBytes);
  const std::uint32_t stripe = stripe_of(line);
  if (!await_fenced_writes(mine, stripe) || !await_room(mine, stripe, kMaxBacklogBytes)) time_out(mine);
  Accesses::Runs& runs = mine.runs[stripe];
  std::erase_if(runs.late_reads, [](const LateRead& old) { return old.run->finished(); });
  const LateRead& read = runs.late_reads.emplace_back(link_of(mine, stripe).add_late_read(line));
  runs.any = read.run;
  note_queued(mine, stripe, Operation::pinned_read);
  reads().fetched.remember(line, kLineBytes, read.run, read.offset);
  fence();
  return [this, line, run = read.run, offset = read.offset] {
    Line found;
    Accesses& later = accesses();
    later.unsent |= run->finished() ? 0 : only_stripe(stripe_of(line));
    receive(later, line, {run.get(), offset, kLineBytes}, reinterpret_cast<std::byte*>(found.data()));
    return found;
  };
}

// These reads pass the cache by, since one that it dropped would be made again out of order.
void WordFabric::read_in_order(std::span<const Copies> groups) {
  struct Asked {
    RequestTicket run;
    std::size_t offset;
    Copy copy;
  };
  Accesses& mine = accesses();
  std::vector<Asked> asked;
  for (const Copies group : groups) {
    fence();
    for (Copy rest : group) {
      check(mine, rest.address, rest.into.size());
      while (!rest.into.empty()) {
        const std::uint32_t stripe = stripe_of(rest.address);
        if (!await_fenced_writes(mine, stripe) || !await_room(mine, stripe, kMaxBacklogBytes)) time_out(mine);
        const std::size_t size = piece_size(rest.address, rest.into.size(), kPieceBytes);
        const std::size_t skipped = rest.address % kWordBytes;
        const auto words =
            static_cast<std::uint32_t>((skipped + size + kWordBytes - 1) / kWordBytes * kWordBytes);
        const std::size_t offset = queue(mine, stripe, {Operation::read, rest.address - skipped, words});
        asked.push_back({mine.runs[stripe].any, offset + skipped, {rest.address, rest.into.first(size)}});
        rest = {rest.address + size, rest.into.subspan(size)};
      }
    }
  }
  for (const auto& [run, offset, copy] : asked)
    receive(mine, copy.address, {run.get(), offset, copy.into.size()}, copy.into.data());
}

void WordFabric::set_deadline(Time deadline) {
  CallState& call = this_call(platform_);
  call.deadline = deadline;
  call.late_since = kNever;
}

Time WordFabric::deadline() const { return this_call(platform_).deadline; }

Stripes WordFabric::followed() {
  const Accesses& mine = accesses();
  Stripes stripes = 0;
  for_each_stripe(mine.fenced | mine.unfenced, [&](std::uint32_t stripe) {
    const Accesses::Runs& runs = mine.runs[stripe];
    const RequestTicket& last = (mine.unfenced & only_stripe(stripe)) != 0 ? runs.write : runs.fenced_write;
    if (!last->finished()) stripes |= only_stripe(stripe);
  });
  return stripes;
}

void WordFabric::follow(Stripes stripes) {
  fence();
  Accesses& mine = accesses();
  mine.fenced &= stripes;
  for (std::uint32_t stripe = 0; stripe < spec_.stripes; ++stripe) {
    const RequestTicket newest =
        (stripes & only_stripe(stripe)) != 0 ? link_of(mine, stripe).newest_write() : nullptr;
    if (!newest) continue;
    mine.runs[stripe].fenced_write = newest;
    mine.fenced |= only_stripe(stripe);
    mine.unsent |= only_stripe(stripe);
  }
}

void WordFabric::catch_up(Address address) {
  if (Accesses& mine = accesses(); !await_fenced_writes(mine, stripe_of(address))) time_out(mine);
}

void WordFabric::expedite() {
  Accesses& mine = accesses();
  // Accesses on the new links must not overtake those on the old.
  const auto under_way = [](const Accesses::Runs& runs) { return runs.any && !runs.any->finished(); };
  if (std::ranges::any_of(mine.runs, under_way)) complete();
  mine.urgent = this_caller(platform_).beats = true;
}

bool WordFabric::heartbeat_unanswered() const {
  for (std::uint32_t stripe = 0; stripe < spec_.stripes; ++stripe) {
    if (life_.urgent(stripe).waiting_for() > 0ns) return true;
  }
  return false;
}

std::string WordFabric::trouble() const {
  const auto found = std::ranges::find_if(life_.all(), [](const auto& link) { return link->silent(); });
  return found == life_.all().end() ? "" : (*found)->trouble();
}

std::shared_ptr<BatchStream> WordFabric::own_stream(std::uint32_t stripe, StreamKind kind) {
  if (stripe >= spec_.stripes) fail(Errc::out_of_range, "the region has no stripe ", stripe);
  return std::make_shared<WordBatchStream>(remote_, spec_, life_, stripe, kind);
}

Accesses& WordFabric::accesses() {
  Accesses& mine = entry_of(token_, this_caller(platform_).fabrics);
  if (mine.runs.empty()) {
    mine.runs.resize(spec_.stripes);
    if (is_office_seat(attach_.seat)) mine.last_stripe = stripe_of_office_seat(attach_.seat);
  }
  return mine;
}

Reads& WordFabric::reads() { return entry_of(token_, this_call(platform_).fabrics); }

StripeLink& WordFabric::link_of(const Accesses& mine, std::uint32_t stripe) const {
  return mine.urgent ? life_.urgent(stripe) : life_.main(stripe);
}

std::uint32_t WordFabric::stripe_of(Address address) const {
  return static_cast<std::uint32_t>(address / spec_.stripe_bytes);
}

// A cut falls between words.
std::uint64_t WordFabric::piece_size(Address address, std::uint64_t size, std::uint64_t most) const {
  return std::min({size, most - address % kWordBytes, spec_.stripe_bytes - address % spec_.stripe_bytes});
}

void WordFabric::check(Accesses& mine, Address address, std::uint64_t size) {
  if (life_.check_ended()) fail_ended(mine);
  if (address > spec_.size() || size > spec_.size() - address) {
    fail(Errc::out_of_range, size, " bytes at ", address, " lie outside a region of ", spec_.size());
  }
}

// Whatever ends one link of a peer ends its life. But a writer that heard only that would try again.
void WordFabric::fail_ended(Accesses& mine) {
  const auto refused = [](const Accesses::Runs& runs) {
    return runs.write && (!runs.write->finished() || runs.write->error);
  };
  const bool blame_disk = life_.cause().code() == Errc::no_space && !mine.urgent &&
                          !std::exchange(mine.told_of_end, true) && std::ranges::any_of(mine.runs, refused);
  throw blame_disk ? Error(life_.cause()) : life_.failure();
}

// A write that can wait no longer is queued all the same, behind what it must follow. Only the rest of a long
// one times out, before it would pile up far enough to end the life.
void WordFabric::write(Operation operation, Address address, std::uint64_t size, const std::byte* bytes) {
  life_.require_writer();
  Accesses& mine = accesses();
  check(mine, address, size);
  if (size > 0) reads().fetched.forget(address, size);
  for (std::uint64_t done = 0; done < size;) {
    const std::uint32_t stripe = stripe_of(address + done);
    StripeLink& link = link_of(mine, stripe);
    const std::size_t allowed = backlog_allowed(size, remote_.round_trips(stripe).shortest_write());
    const std::size_t piled_up = await_room(mine, stripe, allowed) ? 0 : link.unanswered_write_bytes();
    if (piled_up > kMaxBacklogBytes / 2 && size > kPieceBytes && bytes != nullptr) time_out(mine);
    if (piled_up > kMaxBacklogBytes) {
      platform_.mark("word.write_given_up", attach_.seat);
      life_.end({Errc::unavailable, "a write was given up, because " + link.trouble()});
      check(mine);
    }
    if (!await_fenced_writes(mine, stripe)) {
      std::vector<RequestTicket> earlier;
      for_each_stripe(mine.fenced & ~only_stripe(stripe),
                      [&](std::uint32_t other) { earlier.push_back(mine.runs[other].fenced_write); });
      link.hold_back(earlier);
      platform_.mark("word.write_held_back", attach_.seat);
    }
    const std::uint64_t piece =
        piece_size(address + done, size - done, bytes != nullptr ? kPieceBytes : kMaxDiscardBytes);
    queue(mine, stripe,
          {operation, address + done, static_cast<std::uint32_t>(piece),
           bytes != nullptr ? bytes + done : nullptr});
    done += piece;
  }
}

// A write that a server refuses ends the life, since those behind it may rest on it. A question costs nothing
// if it is refused. With no answer, the write takes its chance.
void WordFabric::require_room(Accesses& mine, Address address, std::uint64_t size) {
  for (const Address end = address + size; address < end;) {
    const std::uint64_t piece = piece_size(address, end - address, kMaxRoomBytes);
    if (!has_room(mine, address, piece)) {
      forget_room(mine);
      fail_full(stripe_of(address));
    }
    address += piece;
  }
}

bool WordFabric::has_room(Accesses& mine, Address address, std::uint64_t size) {
  const std::uint32_t stripe = stripe_of(address);
  const AddressRange pages = pages_of(address, size);
  std::uint64_t& reserved = mine.runs[stripe].reserved_pages;
  if (remote_.use_allowance(stripe, static_cast<std::int64_t>(pages.end - pages.begin))) {
    reserved += pages.end - pages.begin;
    return true;
  }
  const auto covers = [&](const AddressRange& known) {
    return known.begin <= pages.begin && pages.end <= known.end;
  };
  StripeLink& link = link_of(mine, stripe);
  if (std::ranges::any_of(mine.has_room, covers) || link.silent()) return true;
  mine.owes_trip = true;
  start_trip(mine);
  const RequestTicket asked = link.call(message(Verb::room, AddressRange{address, address + size}));
  if (!await(mine, stripe, *asked)) return true;
  const auto [allowance, offered, wanted] = RoomAnswer::of(*asked);
  remote_.allow_pages(stripe, allowance);
  reserved += wanted;
  mine.has_room.push_back(pages);
  return wanted == 0 || reserved <= offered;
}

// Queues reads of the range's words, or of its start. False if it timed out.
bool WordFabric::request(Accesses& mine, Address address, std::size_t size) {
  const Address end =
      (address + std::min(size, kMaxPrefetchBytes) + kWordBytes - 1) / kWordBytes * kWordBytes;
  for (address -= address % kWordBytes; address < end;) {
    const std::uint32_t stripe = stripe_of(address);
    const std::size_t allowed = std::max(backlog_allowed(size, remote_.round_trips(stripe).shortest()),
                                         attach_.role == Role::peer ? 0 : kToolBacklogBytes);
    if (!await_fenced_writes(mine, stripe) || !await_room(mine, stripe, allowed)) return false;
    if (size > kPieceBytes && is_late_for_bulk()) return false;
    // Pieces end at lines, or each would have the last words of the one before forgotten.
    const std::uint64_t piece = piece_size(address, end - address, kPieceBytes - address % kLineBytes);
    const std::size_t offset =
        queue(mine, stripe, {Operation::read, address, static_cast<std::uint32_t>(piece)});
    reads().fetched.remember(address, piece, mine.runs[stripe].any, offset);
    address += piece;
  }
  return true;
}

std::size_t WordFabric::queue(Accesses& mine, std::uint32_t stripe, const Access& access) {
  Accesses::Runs& runs = mine.runs[stripe];
  // The words of one access have no order.
  const bool joins = !std::exchange(mine.just_fenced, false) && stripe == mine.last_stripe;
  StripeLink& link = link_of(mine, stripe);
  for (; !access.reads() && !runs.late_reads.empty(); runs.late_reads.pop_back()) {
    if (!runs.late_reads.back().run->finished()) link.pin(runs.late_reads.back());
  }
  const std::size_t offset = link.add(access, joins, runs.any);
  note_queued(mine, stripe, access.operation);
  return offset;
}

}  // namespace fablock::detail::word
