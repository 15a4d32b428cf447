// What lasts for one life. Guards keep it, so that after a revocation they still reach only the dead fabric.
#pragma once

#include <map>

#include "catalogue/writer.hpp"
#include "lock/lock_table.hpp"
#include "platform/notice.hpp"

namespace fablock::detail {

class LifeGuards;

// The domains that may have been promising rows, as found once those lives had been revoked.
struct KnownDeciders {
  std::mutex mutex;
  std::vector<Life> revoked;
  std::map<Stripes, std::vector<DomainIndex>> indices;  // By where they were looked for.
};

struct Tenure {
  Tenure(std::shared_ptr<Pool> pool, std::unique_ptr<Member> joined, const Protocol& protocol)
      : pool(std::move(pool)), member(std::move(joined)), locks(*member, protocol) {}

  static inline constinit std::atomic<std::uint64_t> made{0};

  const std::uint64_t serial = ++made;  // It orders the lives of this process, whatever their seats.
  const std::shared_ptr<Pool> pool;     // The peer may go on to another.
  const std::unique_ptr<Member> member;
  LockTable locks;
  CatalogueWriter catalogue{locks};
  Notices losses;
  KnownDeciders deciders;
  std::shared_ptr<LifeGuards> guards;  // Set before any caller has the life.
};

}  // namespace fablock::detail
