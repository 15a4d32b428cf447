// A seat's claim is idle during a life. So for a `fablock run` that line carries three things:
//
//   the record    from the keeper, while its command may run. See platform/job_proof.hpp.
//   the doubt     from a peer on its host that could not prove the job's end. Other hosts heed it.
//   the eviction  from `fablock revoke`, which asks the keeper to end its command and then its own life.
//
// Each names the life. A write that lands late can make a joiner try another seat, or wipe what another has
// written here, who then writes it again.
#pragma once

#include "fabric/fabric.hpp"
#include "platform/job_proof.hpp"

namespace fablock::detail {

struct JobNews {
  std::optional<JobRecord> record;  // A damaged one is there, and names nothing.
  std::optional<JobFate> doubt;
  bool evicted = false;
  bool damaged = false;
};

class JobLine {
 public:
  JobLine(std::uint64_t table, Seat seat, Life life) : table_(table), seat_(seat), life_(life) {}

  // The same as the layout's, which a pool does not know.
  Address address() const;
  JobNews decode(const Line& line) const;
  // Like any load, it fails if the reader's life is revoked.
  JobNews read(Fabric& fabric) const;

  // Each starts a write. An empty record says that the job has ended.
  void post_record(Fabric& fabric, const std::optional<JobRecord>& record) const;
  void post_doubt(Fabric& fabric, JobFate doubt) const;
  void post_eviction(Fabric& fabric) const;

 private:
  std::uint64_t eviction_word() const;
  std::uint64_t doubt_word(JobFate doubt) const;
  std::uint64_t checksum(Line line) const;

  std::uint64_t table_;
  Seat seat_;
  Life life_;
};

// Why the lock stays held, for people.
std::string_view explain(JobFate doubt);

}  // namespace fablock::detail
