#include "capacity/copy_ahead.hpp"

#include "capacity/copy.hpp"
#include "catalogue/erase.hpp"
#include "column/gaps.hpp"
#include "column/scan.hpp"
#include "column/unlocked.hpp"
#include "fabric/order.hpp"
#include "fabric/silence_limit.hpp"
#include "platform/interruption.hpp"
#include "platform/memory.hpp"

namespace fablock::detail {
namespace {

using namespace std::chrono_literals;

constexpr std::uint64_t kSliceBytes = 4 << 20;
constexpr Duration kBetweenLooks = 5ms;
// For another's growth that has stopped copying. It may be waiting for a lock that this caller has.
constexpr Duration kPatienceForAnother = 500ms;
constexpr Duration kPatienceToGiveBack = 250ms;

// False if it must be tried again.
bool try_to_give_back(Peer& peer, Tenure& tenure, const SpareExtent& spare) {
  Member& member = *tenure.member;
  const Result<> done = attempt_in_memory([&] {
    peer.during(tenure, [&] {
      unordered_if_it_fails(member.fabric,
                            [&] { give_spare_back(tenure.locks, spare, kPatienceToGiveBack); });
    });
  });
  return done || member.over || done.is(Errc::revoked) || done.is(Errc::corrupt);
}

}  // namespace

bool keeps_its_places(const Ring& ring, const Bounds& bounds, std::uint64_t size) {
  DomainEntry longer = ring.entry;
  longer.extent.size = size;
  const Ring in_place{ring.fabric, ring.layout, longer};
  const std::uint64_t lines = lines_used(ring, bounds);
  return lines == 0 || in_place.capacity() == ring.capacity() ||
         (ring.place(bounds.head) + lines <= ring.capacity() &&
          in_place.place(bounds.head) == ring.place(bounds.head));
}

CopyAhead::~CopyAhead() {
  if (!spare_) return;
  const NoCancel no_cancel;
  Peer& peer = column_.peer();
  if (try_to_give_back(peer, *tenure_, *spare_)) return;
  const Result<bool> adopted = attempt_in_memory([&] {
    return peer.chores.adopt([&peer, tenure = tenure_, spare = *spare_] {
      peer.platform().sleep_until(peer.platform().now() + kBetweenLooks);
      return !try_to_give_back(peer, *tenure, spare);
    });
  });
  // Its end frees the extent too.
  if (!adopted || !*adopted) tenure_->member->over = true;
}

Duration CopyAhead::run(Time deadline) {
  if (column_.entry().dataset || column_.latest().get()->extent.size >= size_ || size_ <= bytes_under_locks_)
    return {};
  Peer& peer = column_.peer();
  tenure_ = peer.tenure(deadline);
  return peer.during(*tenure_, [&]() -> Duration {
    if (!take_spare_extent(deadline)) return {};
    const Time began = peer.platform().now();
    const SeenThrough seen_through(peer.platform(), tenure_->member->fabric, deadline);
    copy_until_little_is_new();
    return peer.platform().now() - began;
  });
}

// Whatever is wrong with the column is for the growth itself to report.
std::optional<Bounds> CopyAhead::look() {
  const Member& member = *tenure_->member;
  const Ring ring{member.fabric, member.layout, source_, &member.pool};
  const Result<std::optional<Bounds>> bounds = attempt([&]() -> std::optional<Bounds> {
    const Bounds found = bounds_unlocked(ring);
    const std::uint64_t units = found.tail - found.head;
    return units <= ring.capacity() && units == lines_used(ring, found) ? std::optional(found) : std::nullopt;
  });
  return bounds.is(Errc::deleted) || bounds.is(Errc::corrupt) ? std::nullopt : bounds.value();
}

bool CopyAhead::is_worth_it(Time deadline) {
  const Member& member = *tenure_->member;
  const ScopedDeadline bounded(member.fabric, deadline);
  source_ = *column_.latest().get();
  const auto extent = attempt([&] { return current_extent(member.fabric, member.layout, source_); });
  if (extent.is(Errc::corrupt) || !*extent || (*extent)->size >= size_) return false;
  source_.extent = **extent;
  const std::optional<Bounds> bounds = look();
  if (!bounds) return false;
  erased_to_ = bounds->head;
  copied_to_ = bounds->tail;
  return source_.framing.bytes(bounds->tail - bounds->head) > bytes_under_locks_;
}

bool CopyAhead::take_spare_extent(Time deadline) {
  Member& member = *tenure_->member;
  while (is_worth_it(deadline)) {
    const Ring ring{member.fabric, member.layout, source_, &member.pool};
    const bool may_stay = keeps_its_places(ring, {erased_to_, copied_to_}, size_);
    std::optional<SpareExtent> others;
    with_catalogue(tenure_->locks, deadline, [&](Hold& catalogue) {
      others = take_spare(member, catalogue, source_, {.size = size_, .may_stay = may_stay}, spare_);
    });
    copied_to_ = erased_to_;
    if (!others) return spare_.has_value();
    if (!await_turn(*others, deadline)) break;
  }
  return false;
}

// False if that growth has stopped getting anywhere.
bool CopyAhead::await_turn(const SpareExtent& others, Time deadline) {
  const Member& member = *tenure_->member;
  Platform& platform = member.platform;
  platform.mark("growth.awaits_its_turn", source_.index);
  const ScopedDeadline bounded(member.fabric, deadline);
  const Duration patience = kPatienceForAnother + 64 * member.pool.costs().access;
  std::uint64_t progress = 0;
  for (Time moved_at = platform.now(); platform.now() < moved_at + patience;) {
    if (platform.expired(std::min(deadline, kFarOff)))
      fail(Errc::timeout, "the deadline passed while another column was growing");
    platform.sleep_until(std::min(deadline, platform.now() + kBetweenLooks));
    const auto now =
        attempt([&] { return decode_spare(member.layout, read_line(member.fabric, kSpareLine)); });
    if (now.is(Errc::corrupt) || !*now || !(*now)->is_same_call(others)) return true;
    if (member.roster.known_revoked(others.seat, others.life)) return true;
    const std::uint64_t seen = read_word(member.fabric, kSpareProgress);
    if (std::exchange(progress, seen) != seen) moved_at = platform.now();
  }
  return false;
}

// It also stops once the writers are as quick as it is.
void CopyAhead::copy_until_little_is_new() {
  const Member& member = *tenure_->member;
  const Ring ring{member.fabric, member.layout, source_, &member.pool};
  const auto between_slices = [&] {
    if (member.platform.expired(kFarOff))
      fail(Errc::timeout, "the growth of '", source_.name, "' was interrupted");
    member.fabric.catch_up(kSpareProgress);
    write_word(member.fabric, kSpareProgress, member.platform.random());
  };
  for (std::uint64_t last_round = ~std::uint64_t{0};;) {
    const std::optional<Bounds> bounds = look();
    if (!bounds) return;
    const std::uint64_t bytes =
        source_.framing.bytes(bounds->tail - std::clamp(copied_to_, bounds->head, bounds->tail));
    if (copy_ && (bytes <= bytes_under_locks_ / 4 || bytes >= last_round)) return;
    catch_up(ring, *bounds, between_slices);
    // In a file the commit waits for both to be on the disk.
    for (const Extent& extent : {source_.extent, spare_.value().extent})
      member.pool.persist_part(first_pages(extent, extent.size));
    last_round = bytes;
    copy_ = spare_;
  }
}

// Positions within one lap of the tail have places of their own, so the erasure touches no row that stays.
void CopyAhead::catch_up(const Ring& ring, const Bounds& bounds,
                         const std::function<void()>& between_slices) {
  DomainEntry grown = source_;
  grown.extent = {spare_.value().extent.address, size_};
  const Ring copy{ring.fabric, ring.layout, grown, ring.pool};
  const std::uint64_t slice = source_.framing.units_in(kSliceBytes);
  for (Position at = std::max(copied_to_, bounds.head); at < bounds.tail; at = copied_to_) {
    between_slices();
    copied_to_ = std::min(at + slice, bounds.tail);
    copy_lines(ring, copy, at, copied_to_ - at);
  }
  if (bounds.head > erased_to_) {
    tenure_->member->platform.mark("growth.erases_dropped_rows", source_.index);
    const std::uint64_t room = copy.capacity() - (std::max(copied_to_, bounds.tail) - bounds.head);
    const std::uint64_t dropped = std::min(bounds.head - erased_to_, room);
    copy.erase_before(tenure_->member->pool, bounds.head, dropped);  // [dropped-leave-the-copy]
    erased_to_ = bounds.head;
  }
  ring.fabric.complete();
}

void CopyAhead::hand_to(Growth& growth, const Ring& ring, const Bounds& bounds) {
  const bool is_of_this_extent = ring.entry.extent == source_.extent;  // [copy-of-this-extent]
  const bool has_gap = lines_used(ring, bounds) != bounds.tail - bounds.head;
  if (!copy_ || !is_of_this_extent || has_gap || growth.size != size_) return;
  growth.copied_ahead = &copy_;
  growth.copy = [this, &ring, bounds, copy_all = std::move(growth.copy)](const DomainEntry& grown,
                                                                         bool is_copied_ahead) {
    is_copied_ahead ? catch_up(ring, bounds, [] {}) : copy_all(grown, false);
  };
}

}  // namespace fablock::detail
