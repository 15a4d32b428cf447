// Whether a mirror's log can be trusted, and how a restore goes on from it once two of the three are lost.
// group_reports.hpp says when that is, and from which.
#pragma once

#include "server/mirror/group_reports.hpp"
#include "server/mirror/replica.hpp"

namespace fablock::detail::server::mirror {

class LossRecovery {
 public:
  // Saves the mirror's hard state, and then takes the step.
  using Save = std::function<void(Step then)>;

  LossRecovery(Replica& replica, const Tuning& tuning, Save save);

  // For the hard state.
  LogStatus log_status() const { return log_status_; }
  bool had_loss() const { return had_loss_; }

  // It may have acknowledged entries that it no longer has.
  bool lost() const;
  void describe(Report& report) const;

  // What happens to its log. The caller saves the first two.
  void note_old_disk() { had_loss_ = true; }
  void note_fault();
  void give_up_log_for_copy();
  void note_progress();
  // Whether that is news, which the caller saves.
  bool note_whole() { return std::exchange(had_loss_, false); }

  // `fresh` is empty unless both others have just reported, and no leader is heard.
  void tick(const std::optional<GroupReports>& fresh);
  // The mirror from which a restore must go on, or kNobody if the stripe needs none or nothing is left.
  Number restorer(const std::optional<GroupReports>& fresh) const;

  // A restore: it waits, the log is salvaged, this mirror is elected, and it serves.
  void await_service(Step ready) { waiting_.push_back(std::move(ready)); }
  // Goes on from what remains, above anything that the others have. `done` hears a sentence for each loss.
  void salvage(const GroupReports& all, std::function<void(const std::vector<std::string>&)> done);
  bool salvaging() const { return salvaging_; }
  bool under_way() const { return salvaging_ || salvaged_; }
  // A log that was salvaged in an earlier start has to wait for another restore.
  bool may_lead() const { return log_status_ != LogStatus::salvaged || salvaged_; }
  void note_serving();
  std::vector<Step> take_waiting() { return std::exchange(waiting_, {}); }

 private:
  void set_log_status(LogStatus log_status);

  Replica& replica_;
  const Tuning& tuning_;
  const Save save_;
  LogStatus log_status_;
  bool had_loss_;  // As HardState::lost.
  bool salvaging_ = false;
  bool salvaged_ = false;  // In this start.
  std::vector<Step> waiting_;
  Ticks two_lost_for_ = 0;
};

}  // namespace fablock::detail::server::mirror
