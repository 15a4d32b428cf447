// A steward's side of lock/office/drain.hpp: it learns which senders have been revoked, and tells whoever
// waits for them that it has finished with their parcels.
#pragma once

#include "fabric/batch.hpp"
#include "lock/office/term.hpp"
#include "platform/signal.hpp"

namespace fablock::detail {

// A thread of its own reads the revocations, so that no pass waits for them. The term must outlive it.
class Farewells {
 public:
  // It reads them once before it returns (D1).
  explicit Farewells(Term& term);
  Farewells(const Farewells&) = delete;
  ~Farewells();

  // No parcel of the sender's lives up to this one may be judged.
  Life dismissed(Seat sender) const { return revoked_[sender]; }
  // The batch must go on the passes' stream, behind all that has been judged.
  void add_to(AccessBatch& batch);

 private:
  void read_revocations(std::uint32_t seats);

  Term& term_;
  std::vector<Revocation> revocations_;
  std::vector<std::atomic<Life>> revoked_;
  std::vector<Life> written_;  // For each seat that was open at the last farewell.
  std::atomic<bool> owed_{false};
  Signal stop_{term_.platform()};
  std::unique_ptr<Activity> thread_;
};

}  // namespace fablock::detail
