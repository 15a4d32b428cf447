#include "server/mirror/loss_recovery.hpp"

namespace fablock::detail::server::mirror {
namespace {

Number best_remains(const std::optional<GroupReports>& fresh) {
  return fresh && fresh->needs_restore() ? fresh->best_remains() : kNobody;
}

}  // namespace

LossRecovery::LossRecovery(Replica& replica, const Tuning& tuning, Save save)
    : replica_(replica),
      tuning_(tuning),
      save_(std::move(save)),
      log_status_(replica.saved().log_status),
      had_loss_(replica.saved().lost != 0) {}

bool LossRecovery::lost() const {
  return had_loss_ || log_status_ == LogStatus::salvaged ||
         (!replica_.has_log() && log_status_ != LogStatus::spare);
}

void LossRecovery::describe(Report& report) const {
  report.lost = lost();
  report.damaged = replica_.damaged();
  report.restoring = salvaged_;
  if (had_loss_ || log_status_ == LogStatus::salvaged) report.unfounded = 0;
}

void LossRecovery::set_log_status(LogStatus log_status) {
  log_status_ = log_status;
  save_([] {});
}

void LossRecovery::note_fault() {
  if (log_status_ != LogStatus::salvaged) log_status_ = LogStatus::none;
  salvaging_ = salvaged_ = false;
}

void LossRecovery::give_up_log_for_copy() {
  if (log_status_ == LogStatus::salvaged) {
    set_log_status(LogStatus::none);
  } else if (replica_.has_log()) {
    set_log_status(LogStatus::spare);
  } else if (replica_.remains().index != 0) {
    had_loss_ = true;
    save_([] {});
  }
  salvaged_ = false;
  replica_.wipe();
}

void LossRecovery::note_progress() {
  if (log_status_ == LogStatus::spare && replica_.state() == Replica::State::intact)
    set_log_status(LogStatus::none);
}

void LossRecovery::tick(const std::optional<GroupReports>& fresh) {
  two_lost_for_ = best_remains(fresh) == kNobody ? 0 : two_lost_for_ + 1;
}

// Clients are then refused for good, so it must not rest on a report that is out of date.
Number LossRecovery::restorer(const std::optional<GroupReports>& fresh) const {
  return two_lost_for_ > 4 * tuning_.report ? best_remains(fresh) : kNobody;
}

void LossRecovery::salvage(const GroupReports& all,
                           std::function<void(const std::vector<std::string>&)> done) {
  const Index highest = std::max({all[0].remains.index, all[1].remains.index, all[2].remains.index});
  salvaging_ = true;
  log_status_ = LogStatus::salvaged;
  save_([this, highest, done = std::move(done)] {
    replica_.salvage(highest, [this, done](const std::vector<std::string>& losses) {
      salvaging_ = false;
      salvaged_ = true;
      done(losses);
    });
  });
}

void LossRecovery::note_serving() {
  if (std::exchange(salvaged_, false)) set_log_status(LogStatus::none);
}

}  // namespace fablock::detail::server::mirror
