// What the table needs from a lock algorithm. The benchmark's rivals implement it too, so that they share the
// fabric, the membership, the record and the append code.
#pragma once

#include <optional>
#include <vector>

#include "lock/record.hpp"
#include "lock/signs.hpp"
#include "membership/member.hpp"

namespace fablock::detail {

class OfficeAsker;

struct Grant {
  Epoch epoch = 0;
  bool dirty = false;
  Cargo cargo{};
  Epoch skipped_from = 0;  // If it skipped to Call::floor, the epoch that it would have had.
};

// A visitor that only looks goes away once this many grants have passed it.
inline constexpr Epoch kGrantsPastALook = 4;

// How a caller asks for a domain. All but `wait` return as soon as the record is seen to be delegated.
enum class Manner {
  wait,   // As DomainLock::acquire().
  queue,  // It announces itself, and so has the bound on bypasses.
  look,   // It never announces itself, so it holds up nobody. With no time it has one try, and no repair.
};

// Lines that only a domain's owner writes, and that most owners need. A borrower reads them in the round trip
// that lets it in, since a steward's rows wait for as long as it holds the column.
struct OwnersLines {
  std::array<Address, 2> addresses{};  // 0 stands for none.
  std::array<Line, 2> found{};
  Epoch found_in = 0;  // The grant that began with them.
};

// What a caller wants the lock for.
enum class Purpose : std::uint8_t {
  write,   // It waits until the readers have left.
  peruse,  // It keeps writers out, and changes nothing that a reader could see. So it does not wait for them.
  read,    // It will become a reader itself.
};

// How a holder's wait for the readers has ended. Unless it is alone, it must release the lock unused.
enum class AfterReaders : std::uint8_t { alone, offices_turn, gave_up };

struct Call {
  Manner manner = Manner::wait;
  Time deadline = kNever;
  const std::atomic<bool>* cancel = nullptr;  // Once set, it acts as the deadline.
  // If the record has neither stamp, the lock may be another domain's by now, and the caller does not wait.
  std::optional<std::array<std::uint32_t, 2>> stamps{};
  Epoch floor = 0;                  // A grant below it skips to it.
  OfficeAsker* office = nullptr;    // Without one it can only wait for an office to let go.
  bool steward_is_at_work = false;  // This life is one of a crowd that sends rows to the domain's stripe.
  OwnersLines* owners_lines = nullptr;
  // Asked when a grant has passed the caller. It leaves if its rows need not wait for the lock after all.
  std::function<bool()> has_another_way{};
  // For a caller that keeps its place in a queue that moves. At each grant it gives a new deadline.
  std::function<Time()> renewed_deadline{};
  Purpose purpose = Purpose::write;

  bool is_stranger(const Record& record) const {
    return stamps && std::ranges::count(*stamps, record.cargo.stamp) == 0;
  }

  // A visit with so little time, which nobody needs to cancel, keeps its thread: it does not yield, sleep or
  // wait behind another thread.
  bool brief(Time now) const {
    return manner != Manner::wait && cancel == nullptr && deadline < now + std::chrono::microseconds(100);
  }
};

// What came of a call.
struct Visit {
  std::optional<Grant> grant{};
  std::optional<Record> record{};  // With no grant: the last that was seen whole, if any.
  bool contended = false;          // The first try failed.
  Epoch passed = 0;                // How far the epoch was seen to move.
  Time since{};                    // When the first try failed.
  bool kept_by_office = false;     // It gave up waiting for the office to let go.
  bool is_shared = false;          // Readers may be inside. With no grant, they may have kept the caller out.
};

// One life's side of one domain's lock. One thread uses it at a time, and it holds at most one grant.
class DomainLock {
 public:
  virtual ~DomainLock() = default;

  // Called once, before the rest. Protocol::open() may not write, since two threads may race to open a
  // domain.
  virtual void sign_in() {}

  // Empty once the deadline has passed, leaving no claim behind. A deadline already past still gets one try.
  virtual std::optional<Grant> acquire(Time deadline) = 0;
  // Makes `cargo` durable, and keeps the lock. Writes that `cargo` speaks for must have been fenced.
  virtual void commit(Cargo cargo) = 0;
  // Makes `cargo` and `dirty` durable, and gives the lock up. The next epoch is above `epoch`, which is at
  // least the grant's.
  virtual void release(const Grant& outcome) = 0;
  // Whether a release that fails with Errc::timeout can be finished by calling it again.
  virtual bool resumes_release() const { return false; }

  // These let many domains share round trips. Each only fences its writes, and the calling thread's next
  // Fabric::complete() makes them durable. A posted release needs request_bell() and a fence shortly before.
  virtual void post_commit(Cargo cargo) { commit(cargo); }
  virtual void post_release(const Grant& outcome) { release(outcome); }

  // For a caller that has rows, which an office might take instead.
  virtual Visit visit(const Call& call) { return {.grant = acquire(call.deadline)}; }
  // Whether another peer may be waiting. Each call needs request_bell() and a fence before it. It reads a few
  // slots at a time, so a waiter that is not running may take several calls to find.
  virtual void request_bell() {}
  virtual bool wanted() { return true; }
  // Empty unless this life's slot shows nothing. Then for how long a sweep after its death should still look
  // at the domain.
  virtual std::optional<Duration> at_rest() const { return std::nullopt; }
  // Whether the last repair stopped for the column's office, which must then be asked to let go.
  virtual bool met_the_office() const { return false; }

  // Shared holds: see readers.hpp. This one enters without a grant if it can, and then gives the last epoch.
  virtual std::optional<Grant> share(const Call& /*call*/) { return std::nullopt; }
  // The holder counts as a reader from now on, and its release leaves the record shared.
  virtual void become_reader() { fail(Errc::invalid_argument, "this lock has no shared holds"); }
  // For a holder whose visit has found the record shared. If it fails, the lock is still held.
  virtual AfterReaders outwait_readers(const Call& /*call*/) { return AfterReaders::alone; }
  // Takes the last reader's mark out of the slot.
  virtual void tidy_after_readers() {}

  // Any thread may call the rest.
  //
  // One reader has finished. Others wait for it until tidy_after_readers(), if it was this life's last.
  virtual void end_reading() {}
  virtual bool is_untidy() const { return false; }
  // The epoch of a hold that the record does not show, or 0. A rival that lost it and then died looks just
  // like its holder, until that vouches for it. Fabric::complete() finishes the write.
  virtual Epoch unrecorded_hold() const { return 0; }
  virtual void vouch(Epoch /*held*/) const {}
  // Tells the thread that waits here that the sweep has left it that holder's domain to repair.
  virtual void urge(Epoch /*holder_epoch*/) {}
  // Whether the last release went to a life that is now known to be revoked.
  virtual bool handed_to_the_dead() const { return false; }
};

// A domain that a revoked life may hold, or that was granted to nobody.
struct Suspect {
  DomainIndex index = 0;
  Record record{};
  bool attended = false;                // A live peer may hold it or is repairing it, so a repair would fail.
  std::vector<Seat> holders{};          // No other dead seat may hold it. Empty if that is not known.
  Sign sign = Sign::blank();            // The one that a repairer would overwrite.
  std::vector<SeatedLife> repairers{};  // Unrevoked lives that keep other repairers out.
  std::vector<Seat> dead{};  // The seats that were seen to have died in it. Empty if it is torn or damaged.
};

struct Abandoned {
  DomainLock* lock;
  Record record;              // The one that made it a suspect.
  Sign sign = Sign::blank();  // As it was then.
};

enum class Look {
  quick,    // Need not notice that a suspect is attended.
  thorough  // Notices that, and knows which of the dead may hold it.
};

class Protocol {
 public:
  virtual ~Protocol() = default;

  virtual std::uint32_t spare_lines(std::uint32_t /*seats*/) const { return 0; }
  // Whether an office can contend for its locks.
  virtual bool admits_offices() const { return false; }
  // Starts the writes that make garbage into a free domain with this record. A fence finishes them.
  virtual void post_new_domain(Fabric& fabric, const Layout& layout, DomainIndex index,
                               const Record& record) const = 0;
  // Reads what it needs of each domain, so that a first acquire costs no more than a later one.
  virtual std::vector<std::unique_ptr<DomainLock>> open(Member& member,
                                                        std::span<const DomainIndex> domains) const = 0;

  // It finds all that the revoked lives of the `dead` seats may hold, and may find more, in less detail.
  virtual std::vector<Suspect> find_abandoned(Member& member, std::span<const DomainIndex> domains,
                                              std::span<const Seat> dead, Look look) const = 0;
  // Over a network it starts the reads that reclaim() begins with, so that they travel with those of open().
  virtual void request_second_look(Member& /*member*/, std::span<const Suspect> /*suspects*/) const {}
  // Tries once to free each, without waiting for anybody. Says how many have now moved on from their record.
  virtual std::size_t reclaim(std::span<const Abandoned> domains) const = 0;
};

// The library's own lock.
const Protocol& default_protocol();
// What its post_new_domain() writes beside the record. In a region for servers it leaves the slots alone.
void post_lines_of_free_lock(Fabric& fabric, const Layout& layout, DomainIndex index, const Record& record);

}  // namespace fablock::detail
