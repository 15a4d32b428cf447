// A dead peer may be a `fablock run`, whose command nothing fences. On its kernel the job is killed, and the
// life may be revoked only with proof that the job has ended. Without proof the doubt goes into the seat, and
// holds up the revokers of other hosts too. Another thread does the work, since a revoker must go on beating.
#pragma once

#include <map>

#include "fabric/job_line.hpp"
#include "membership/seats.hpp"

namespace fablock::detail {

class Member;

class JobEnder {
 public:
  explicit JobEnder(const Member& member);
  // For a process with no seat.
  JobEnder(Platform& platform, Pool& pool, Fabric& observer, const Layout& layout)
      : platform_(platform), pool_(pool), fabric_(observer), layout_(layout) {}

  // Gives those of the lives that may be revoked now. Ask again for the rest.
  std::vector<SeatedLife> clear(std::span<const SeatedLife> dead);
  // Whether the seat had a doubt when it was last asked about, and so may stay as it is for long.
  bool is_in_doubt(SeatedLife who) const;
  // Whether a try has ended without proof.
  bool has_failed(SeatedLife who) const;

 private:
  // One call of end_job(), on a thread.
  class Attempt {
   public:
    Attempt(Platform& platform, const JobName& job, const JobNews& news);
    ~Attempt() { stopping_ = true; }

    std::optional<JobFate> fate() const { return over_ ? std::optional(fate_) : std::nullopt; }
    bool had_record() const { return had_record_; }

   private:
    const bool had_record_;
    JobFate fate_ = JobFate::lingers;
    std::atomic<bool> over_{false};
    std::atomic<bool> stopping_{false};
    std::unique_ptr<Activity> thread_;
  };

  struct Ending {
    Life life = 0;
    std::optional<JobName> job{};
    std::unique_ptr<Attempt> attempt{};
    bool in_doubt = false;
    Time next_attempt = Time::min();
    Duration pause{};  // Zero until an attempt has failed.
  };

  void meet(std::span<const SeatedLife> dead);
  bool has_ended(SeatedLife who, Ending& ending);
  void post_doubt(SeatedLife who, JobFate doubt);

  Platform& platform_;
  Pool& pool_;
  Fabric& fabric_;
  const Layout& layout_;
  bool may_write_ = false;  // Through `fabric_`.
  std::map<Seat, Ending> endings_;
};

}  // namespace fablock::detail
