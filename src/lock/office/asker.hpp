// How one life gets a column out of its office.
#pragma once

#include <map>

#include "lock/office/candidacy.hpp"
#include "lock/office/requests.hpp"
#include "membership/member.hpp"

namespace fablock::detail {

// Neither call waits for the office's holder, and both must be repeated until the column is free.
// Thread-safe.
class OfficeAsker {
 public:
  OfficeAsker(Member& member, Candidate& candidate) : member_(member), candidate_(candidate) {}

  // Sends a request to let go of the column. It waits for no answer.
  void request(DomainIndex index);
  // If the office has no live holder, this peer takes it, lets go of the columns itself, and leaves it again.
  // It also revokes a steward that has fallen silent.
  void stand_in(std::span<const DomainIndex> columns);

 private:
  struct Office {
    Office(Member& member, const OfficeMap& map)
        : watch(member.platform, member.pool, member.fabric, map, member.seat) {}

    RequestWriter requests;
    std::atomic<bool> watched{false};  // One thread at a time uses the next two.
    OfficeWatch watch;
    std::optional<Candidacy> candidacy;
  };

  Office* office_for(DomainIndex index);
  void stand_in(Office& office, std::span<const DomainIndex> columns);
  void let_go(Term& term, std::span<const DomainIndex> columns);

  Member& member_;
  Candidate& candidate_;
  std::mutex mutex_;  // For the map and the requests.
  std::map<OfficeId, std::unique_ptr<Office>> offices_;
};

}  // namespace fablock::detail
