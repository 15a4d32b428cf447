// A lock table in shared memory: Table (this process's seat), Domain (a named extent) and Guard (ownership).
//
// Threads. Table and Domain are cheap handles that any number of threads may copy and use. A Guard may move
// between threads, and serves one at a time. Locks are not recursive: a second lock() waits like any other.
//
// Revocation. A peer that stays silent for longer than its own lease is revoked. Calls in progress, or else
// the next call, fail with Errc::revoked, and its guards fail for ever. The Table rejoins by itself as a new
// life, and its Domain handles keep working. A life that is revoked while it is still joining goes
// unreported.
//
// Fences. A change that a process starts while it has a guard open on a region is bound to that guard's life,
// on every thread and Table. So while a revoked guard is still open, every write, append, submit, truncation,
// growth and removal fails with Errc::revoked, even through a new guard. So does the next lock() by the
// thread that locked it, unless that has been told already. Column::independent() and
// OpenOptions::independent opt out. docs/leaders.md is the manual.
//
// Forks. In a forked child every inherited handle fails with Errc::forked, and destroying one does nothing.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "fablock/error.hpp"
#include "fablock/options.hpp"
#include "fablock/stop.hpp"

namespace fablock {

class Guard;

namespace detail {
struct Access;
class Holding;
class OpenDomain;
class Peer;
struct OpenGuard;
struct Pin;
struct CloseGuard {
  void operator()(OpenGuard* guard) const;
};
using OpenGuardPointer = std::unique_ptr<OpenGuard, CloseGuard>;
// The end of a wait that has no deadline. Inside a StopScope it is far off, and not for ever.
std::chrono::steady_clock::time_point no_deadline();
}  // namespace detail

// When a call gives up: a duration from the start of the call, or a point on the steady clock. It bounds
// every wait for a lock. A call that has its locks goes on past it, until a word server has been silent for
// 2 s. If its change may still land, it then ends as Outcome::unknown or Errc::unavailable.
class Deadline {
 public:
  using Clock = std::chrono::steady_clock;

  template <class Rep, class Period>
  Deadline(std::chrono::duration<Rep, Period> timeout) : after_(clamp(timeout)) {}
  Deadline(Clock::time_point at) : at_(at) {}
  static Deadline never() { return {Clock::time_point::max()}; }

  // The point in time, for a call that starts at `now`.
  Clock::time_point from(Clock::time_point now) const {
    if (after_ != Clock::duration::max()) return now + after_;
    return at_ == Clock::time_point::max() ? detail::no_deadline() : at_;
  }

 private:
  static Clock::duration clamp(std::chrono::duration<double> timeout) {
    if (timeout > std::chrono::years(100)) return Clock::duration::max();
    return timeout.count() > 0 ? std::chrono::round<Clock::duration>(timeout) : Clock::duration::zero();
  }

  Clock::duration after_ = Clock::duration::max();
  Clock::time_point at_ = Clock::time_point::max();
};

// Some of a domain's plain bytes, and where to copy them from or to.
struct Write {
  std::uint64_t offset = 0;
  std::span<const std::byte> bytes{};
};
struct Read {
  std::uint64_t offset = 0;
  std::span<std::byte> into{};
};

// Ownership of one domain for one epoch.
//
//   | How it ends                                                               | The next owner is told   |
//   | unlock(), or the destructor                                               | dirty() as it stands now |
//   | the destructor, during any exception, exit() or its thread's cancellation | dirty                    |
//   | the destructor, after dirty_unless_unlocked()                             | dirty                    |
//   | a crash or revocation                                                     | dirty                    |
//
// A guard from Domain::lock_shared() only reads. Its calls that would change the domain fail with
// Errc::invalid_argument, and however it ends, the next owner is told what it would have been without it.
class Guard {
 public:
  Guard() = default;
  Guard(Guard&& other) noexcept;
  Guard& operator=(Guard&& other) noexcept;
  ~Guard();

  // Higher than that of every earlier owner of the domain. It stays readable after unlock(). A shared guard's
  // is below every later owner's and not below any earlier one's, and other readers may have the same.
  std::uint64_t epoch() const noexcept { return epoch_; }
  // An earlier owner may have stopped halfway. It can be a false alarm. Only mark_clean() clears it.
  bool dirty() const noexcept { return dirty_; }
  // False once unlocked or moved from. See check() for revocation.
  bool held() const noexcept { return holding_ != nullptr; }
  // Whether it came from Domain::lock_shared().
  bool shared() const noexcept { return shared_; }

  // Both take effect at unlock(). On a shared guard they do nothing.
  void mark_clean() noexcept;
  void mark_dirty() noexcept;
  // From now on the destructor leaves the domain dirty, and only unlock() or a commit that unlocks does not.
  // Call it before a change of several steps, so that an early `return` cannot pass for a finished one.
  void dirty_unless_unlocked() noexcept { needs_unlock_ = true; }

  // Promises that only the calling thread will unlock it. That thread's waits for the domain, which could
  // never end, then fail at once with Errc::invalid_argument. A Mutex does this.
  void pin();

  // The next six give up on a word server that has been silent for 2 s, with Errc::unavailable. The guard
  // stays as it was, except where grow() and write_all() say that they unlock. A write or an unlock that was
  // on its way still lands, in order, unless the life ends.

  // Copies from the domain's extent, never from a stale cache. Bytes that no owner has written are zeros.
  Result<> read(std::uint64_t offset, std::span<std::byte> into);
  // Copies into the domain's extent. On success the bytes are in the pool, for every later owner to see.
  // A write far past all earlier ones takes time to clear whatever the space between them held before.
  // One that fails, as on a full disk, does mark_dirty(). One that is refused for its arguments does not.
  Result<> write(std::uint64_t offset, std::span<const std::byte> bytes);
  // Domain::grow(), for the holder. An open Draft is abandoned. If a silent word server leaves the growth in
  // doubt at the deadline, it unlocks.
  Result<> grow(std::uint64_t size, Deadline deadline = Deadline::never());
  // Makes all the writes or none, through any crash. It is a Transaction of this guard alone: see raw.hpp.
  // If it is cut short by anything but a revocation, it unlocks, and the next owner is told dirty.
  Result<> write_all(std::span<const Write> writes);
  // Asks the fabric whether this life still has access.
  Result<> check();
  // A second unlock changes nothing and gives Errc::not_held. It first ends the work of Column::under().
  Result<> unlock();

  // These tell a holder that makes no call when check() would begin to fail: with Errc::revoked once the lock
  // is lost, or with Errc::unavailable once the peer has been cut off for its lease and at least 2 s.
  // That may pass: once check() succeeds it is withdrawn, and they tell of the next.

  // The callback runs once, on a thread of its own, or at once if the lock is lost already. It must not
  // throw. An unlock from another thread waits for its end, and after that it never starts.
  Result<> on_loss(std::function<void(const Error&)> callback);
  // For an event loop: it is readable while that holds. Do not read or close it. The unlock closes it.
  Result<int> loss_descriptor();

 private:
  friend struct detail::Access;

  std::shared_ptr<detail::Holding> holding_;
  detail::OpenGuardPointer open_;
  std::shared_ptr<detail::Pin> pin_;
  std::uint64_t epoch_ = 0;
  bool dirty_ = false;
  bool needs_unlock_ = false;
  bool shared_ = false;
  const void* exit_at_lock_ = nullptr;  // The exit of a thread or process in which it was locked, if any.
};

// What a read with no lock has seen: the domain as the owners up to `epoch` left it.
struct Seen {
  std::uint64_t epoch = 0;
  bool dirty = false;  // As Guard::dirty(). Transactions are whole even so.
};

// The domain at one moment, for reads that depend on each other.
class Moment {
 public:
  virtual ~Moment() = default;

  // What it gives on success agrees with every earlier read, so it is safe to follow, unless dirty. Over a
  // network each call takes one round trip. After a failure the steps should return, or throw the error.
  virtual Result<Seen> read(std::span<const Read> reads) = 0;
  Result<Seen> read(std::uint64_t offset, std::span<std::byte> into) { return read({{Read{offset, into}}}); }
};

// They run again from the start whenever a writer comes between two of their reads.
using Steps = std::function<void(Moment&)>;

// A named extent of the pool and its lock. The name is looked up once, when the handle is made.
class Domain {
 public:
  const std::string& name() const noexcept;
  // As of this peer's last look: when it opened, locked or read the domain.
  std::uint64_t size() const noexcept;
  // The most that one transaction may write here. Each write counts 8 bytes more, and each other domain of
  // the transaction up to 48.
  std::uint64_t write_limit() const noexcept;

  // Waits for ownership. A waiting peer is passed by at most N grants, N being the number of peers; a peer's
  // own threads take turns in order of arrival. Fails with timeout, revoked, deleted or corrupt.
  Result<Guard> lock(Deadline deadline = Deadline::never()) const;
  // The same inside a StopScope, so a stop ends the wait with Errc::cancelled.
  Result<Guard> lock(std::stop_token stop, Deadline deadline = Deadline::never()) const;
  // Takes the domain if it is free or its holder is revoked. Otherwise fails with Errc::busy, as it also
  // does while this peer is rejoining or a word server is silent.
  Result<Guard> try_lock() const;

  // The same three for reading, beside any number of other readers and no owner. A reader that comes after a
  // waiting writer waits for it. There are no upgrades: until the guard is unlocked, the calling thread's
  // waits to own the domain fail with Errc::invalid_argument. See docs/shared-holds.md.
  Result<Guard> lock_shared(Deadline deadline = Deadline::never()) const;
  Result<Guard> lock_shared(std::stop_token stop, Deadline deadline = Deadline::never()) const;
  Result<Guard> try_lock_shared() const;

  // Takes the lock, and makes the domain at least `size` bytes, wholly or not at all. Its bytes, rows,
  // positions, tokens and handles stay good. Unless the space after it is free, its contents are copied, and
  // the pool needs room for both extents: else Errc::pool_full. See docs/capacity.md.
  Result<> grow(std::uint64_t size, Deadline deadline = Deadline::never()) const;

  // Reads plain bytes with no lock, all as one owner left them, and no older than the last release before the
  // call. If writers spoil a few tries it queues for the lock, so do not call it under the domain's guard.
  Result<Seen> peek(std::span<const Read> reads, Deadline deadline = Deadline::never()) const;
  Result<Seen> peek(const Steps& steps, Deadline deadline = Deadline::never()) const;

 private:
  friend struct detail::Access;
  explicit Domain(std::shared_ptr<detail::OpenDomain> open) : open_(std::move(open)) {}

  std::shared_ptr<detail::OpenDomain> open_;
};

// Locks all the domains or none, without deadlock whatever their order. Guards come in the order given.
Result<std::vector<Guard>> lock_all(std::span<const Domain> domains, Deadline deadline = Deadline::never());

struct Identity {
  std::uint32_t seat = 0;
  std::uint32_t life = 0;  // Higher for each peer that holds the seat.
};

struct DomainInfo {
  std::string name;
  std::uint64_t size = 0;
};

// A region's quotas.
struct RegionSize {
  std::uint32_t peers = 0;
  std::uint32_t domains = 0;
  std::uint64_t size = 0;  // Bytes.
};

struct BackedUp {
  std::size_t domains = 0;
  // Those whose holders kept them throughout. They are copied as a crash would have left them.
  std::vector<std::string> held{};
};

// One peer of a region. It leaves its seat when the last Table, Domain and Guard made from it is gone.
class Table {
 public:
  // Writes an empty table. If it is interrupted, format again.
  static Result<> format(const std::string& region, const FormatOptions& options = {});
  // Takes a free seat. `region` is a path or tcp://HOST:PORT.
  static Result<Table> open(const std::string& region, const OpenOptions& options = {});

  // Opens the domain, creating it if need be. A `size` of 0 means any, or an equal share of the pool for a
  // new one. It fails with Errc::invalid_argument if the domain exists and is smaller. A name has 1 to 48
  // characters from A-Z a-z 0-9 _ . / -
  Result<Domain> domain(std::string_view name, std::uint64_t size = 0,
                        Deadline deadline = Deadline::never()) const;
  // The same for many names, which share their round trips. If it fails, some may have been created.
  Result<std::vector<Domain>> domains(std::span<const std::string> names, std::uint64_t size = 0,
                                      Deadline deadline = Deadline::never()) const;
  // Opens the domain, or fails with Errc::not_found.
  Result<Domain> find(std::string_view name, Deadline deadline = Deadline::never()) const;
  // Every domain that exists throughout the call, and maybe those made or deleted meanwhile, by name.
  Result<std::vector<DomainInfo>> list(Deadline deadline = Deadline::never()) const;
  // Waits for the domain's lock, erases it, and frees its name and space. Its handles fail with
  // Errc::deleted.
  Result<> remove(std::string_view name, Deadline deadline = Deadline::never()) const;
  // The same for many names. Those that have no domain are passed over, so a failed call can be repeated.
  Result<> remove_all(std::span<const std::string> names, Deadline deadline = Deadline::never()) const;

  // Copies the region as it is at one moment to a new file, for `fablock restore`. Writers go on, but for
  // that moment, for which it takes every lock. A failure leaves no file. See docs/capacity.md.
  Result<BackedUp> back_up(const std::string& path, Deadline deadline = Deadline::never()) const;
  // Raises each quota to at least that, while other peers run, and gives them all. Only a region that was
  // made with `init --mirrors 3` can get more than it has. After a failure, repeat the call.
  Result<RegionSize> resize(const RegionSize& least, Deadline deadline = Deadline::never()) const;

  // The present life, or the last one while the peer is rejoining.
  Identity identity() const;

 private:
  friend struct detail::Access;
  explicit Table(std::shared_ptr<detail::Peer> peer) : peer_(std::move(peer)) {}

  std::shared_ptr<detail::Peer> peer_;
};

}  // namespace fablock
