// With no set-up, the senders themselves keep an office served. This is one peer's part in that, as a task:
// it watches the office while the peer waits for it, takes it if nobody has it, and serves until rows stop.
#pragma once

#include "lock/office/candidacy.hpp"
#include "steward/steward.hpp"
#include "submit/context.hpp"
#include "submit/paths/nomination.hpp"

namespace fablock::detail {

// The queue's mutex guards it.
class Volunteer {
 public:
  Volunteer(SubmitContext& context, const OfficeMap& map) : context_(context), map_(map) {}

  // Call it again and again while the office does not answer. The watch goes on until stop_asking(), however
  // far apart the calls are, since a new watch would begin its waits for a nominee or a steward afresh.
  void find_steward(Lock& lock, const std::shared_ptr<Tenure>& tenure, Time now);
  void stop_asking(const Lock& /*lock*/) { asking_ = false; }
  bool has_seen_steward_since(const Lock& /*lock*/, Time time) const {
    return steward_ != nullptr || seen_served_ >= time;
  }
  bool serves(const Lock& /*lock*/) const { return steward_ != nullptr; }
  // Adds the rows that it has committed to the peer's counts, and gives how many are new. Only for a task.
  std::uint64_t count_rows(const Lock& lock);
  // It lets go of the columns and of the office, unless it is asked to find a steward again.
  void resign(Lock& lock);

 private:
  void run(Tenure& tenure, const std::stop_token& stop);
  bool is_asked();
  void watch(Candidacy& candidacy, Nomination& nomination, Tenure& tenure, const std::stop_token& stop);
  void rest();
  void serve(Term& term, const std::stop_token& stop);
  void serve_on_a_thread(Term& term, const std::stop_token& stop);

  SubmitContext& context_;
  const OfficeMap map_;
  std::optional<std::stop_source> task_;  // While it has one.
  bool asking_ = false;
  Time asked_at_{};
  Time resting_until_ = Time::min();  // While another sender is taking the office.
  Time seen_served_ = Time::min();
  const Steward* steward_ = nullptr;
  std::uint64_t rows_counted_ = 0;

  // Only the task uses these.
  Time vacant_since_ = kNever;
  bool watches_nominee_ = true;
  std::uint32_t rests_ = 0;
};

}  // namespace fablock::detail
