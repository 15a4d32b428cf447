#include "submit/job.hpp"

namespace fablock::detail {

void Job::add_row(Bytes row) {
  const auto size = static_cast<RowSize>(row.size());
  const Bytes prefix = std::as_bytes(std::span(&size, 1));
  rows.insert(rows.end(), prefix.begin(), prefix.end());
  rows.insert(rows.end(), row.begin(), row.end());
  lines += frame_lines(row.size());
  ++row_count;
}

void Job::lend_row(Bytes row) {
  lent = row;
  lines = frame_lines(row.size());
  row_count = 1;
  may_offer = false;
}

void Traffic::see(Position tail, Time now) {
  constexpr std::chrono::microseconds kShortestSample{200};
  if (now - seen_ < kShortestSample || tail < tail_) return;
  const Duration sample = std::min<Duration>(now - seen_, std::chrono::seconds(1));
  if (tail_ != 0) for_each_line_ = sample / std::max<Position>(tail - tail_, 1);
  tail_ = tail;
  seen_ = now;
}

void require_lines(Owner& owner, Position at, std::uint64_t lines) {
  owner.require_room(at, 0, lines - frame_lines(0));
}

Position store_jobs(Owner& owner, Position at, const Jobs& jobs) {
  const Token token = owner.token();
  for (const auto& job : jobs) {
    job->receipt = {.epoch = token.epoch, .dirty = owner.grant().dirty};
    const Result<> room = attempt([&] { require_lines(owner, at, job->lines); });
    if (room.is(Errc::revoked)) room.value();
    if (!room) {
      job->receipt.error = room.error();
      continue;
    }
    job->receipt.token = token;
    job->receipt.position = at;
    job->for_each_row([&](Bytes row) { at = owner.store(at, {}, row); });
    job->stored = job->blocking;
  }
  return at;
}

void place_jobs(const Jobs& jobs, const Token& token, Position position, bool dirty) {
  for (const auto& job : jobs) {
    job->receipt = {.token = token, .position = position, .epoch = token.epoch, .dirty = dirty};
    position += job->lines;
  }
}

}  // namespace fablock::detail
