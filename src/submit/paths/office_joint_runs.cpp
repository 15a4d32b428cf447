// An OfficeSender's part in rows for several columns. See joint_runs.hpp.
#include "submit/paths/office_sender.hpp"

namespace fablock::detail {

// They come first in a parcel, where a steward looks for them.
bool OfficeSender::pack_joint_runs(Time now) {
  while (!joint_.empty()) {
    const std::shared_ptr<JointRuns>& runs = joint_.front();
    if (!runs->abandoned && !outbox.has_room_for(runs->parts.size(), runs->bytes())) {
      if (cut(now)) continue;
      return false;
    }
    for (std::uint32_t part = 0; !runs->abandoned && part < runs->parts.size(); ++part) {
      runs_.push_back({});
      runs_.back().joint = runs;
      runs_.back().part = part;
      ++uncut_runs_;
      outbox.begin_run(runs->parts[part].header);
      outbox.add_rows(runs->parts[part].rows);
    }
    joint_.pop_front();
  }
  return true;
}

void OfficeSender::end_oldest_part(Lock& lock, const RunVerdict& verdict) {
  const UndecidedRun& run = runs_.front();
  run.joint->parts[run.part].verdict = verdict;
  if (run.part + 1 == run.joint->parts.size() || runs_.size() == 1) run.joint->end(lock);
  runs_.pop_front();
}

}  // namespace fablock::detail
