// What the table needs from a lock algorithm. The benchmark's rivals implement it too, so that they share the
// fabric, the membership, the record and the append code.
#pragma once

#include <optional>
#include <vector>

#include "lock/record.hpp"
#include "lock/signs.hpp"
#include "membership/member.hpp"

namespace fablock::detail {

struct Grant {
  Epoch epoch = 0;
  bool dirty = false;
  Cargo cargo{};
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

  // These let the commits of several domains share round trips. The first starts the reads of a release that
  // is about to follow. After the second, the next commit or release only fences its writes, and a later one
  // of the same thread makes them durable.
  virtual void prepare_release() {}
  virtual void skip_next_wait() {}

  // Whether the last release went to a life that is now known to be revoked. Any thread may ask.
  virtual bool handed_to_the_dead() const { return false; }
};

// A domain that a revoked life may hold, or that was granted to nobody.
struct Suspect {
  DomainIndex index = 0;
  Record record{};
  bool attended = false;        // A live peer may hold it or is repairing it, so a repair would fail.
  std::vector<Seat> holders{};  // No other dead seat may hold it. Empty if that is not known.
  Sign sign = Sign::blank();    // The one that a repairer would overwrite.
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
  // Starts the writes that make garbage into a free domain with this record. A fence finishes them.
  virtual void post_new_domain(Fabric& fabric, const Layout& layout, DomainIndex index,
                               const Record& record) const = 0;
  // Reads what it needs of each domain, so that a first acquire costs no more than a later one.
  virtual std::vector<std::unique_ptr<DomainLock>> open(Member& member,
                                                        std::span<const DomainIndex> domains) const = 0;

  // `dead` has every seat with a life that is revoked and not yet swept.
  virtual std::vector<Suspect> find_abandoned(Member& member, std::span<const DomainIndex> domains,
                                              std::span<const Seat> dead, Look look) const = 0;
  // Tries once to free each, without waiting for anybody. Says how many have now moved on from their record.
  virtual std::size_t reclaim(std::span<const Abandoned> domains) const = 0;
};

// The library's own lock.
const Protocol& default_protocol();

}  // namespace fablock::detail
