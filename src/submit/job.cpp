#include "submit/job.hpp"

#include "column/token.hpp"
#include "submit/memory.hpp"

namespace fablock::detail {
namespace {

// What the guards of the process's other tables say to each job (F2). Empty if no job is bound to one. It
// comes before the first store, since a silent server ends the whole commit.
std::vector<std::optional<Error>> ask_other_tables(Holding& holding, const Jobs& jobs) {
  std::vector<std::optional<Error>> refusals;
  if (std::ranges::none_of(jobs, [](const auto& job) { return job->fence.has_other_tables(); }))
    return refusals;
  Fence::Answers answers;
  for (const auto& job : jobs) {
    const Result<> allowed =
        attempt([&] { job->fence.confirm(*holding.tenure().member, holding.entry().index, answers); });
    if (!allowed.is(Errc::revoked)) allowed.value();
    refusals.push_back(allowed ? std::nullopt : std::optional(allowed.error()));
  }
  return refusals;
}

}  // namespace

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

void Job::add_bulk(std::shared_ptr<const Bulk> rows) {
  bulk = std::move(rows);
  lines = kManifestLines;
  row_count = 1;
  may_offer = false;
}

void Job::lend_bulk(std::shared_ptr<const Bulk> rows) {
  lent.emplace();
  add_bulk(std::move(rows));
}

void Traffic::see(Position tail, Time now) {
  constexpr std::chrono::microseconds kShortestSample{200};
  if (now - seen_ < kShortestSample || tail < tail_) return;
  const Duration sample = std::min<Duration>(now - seen_, std::chrono::seconds(1));
  if (tail_ != 0) for_each_line_ = sample / std::max<Position>(tail - tail_, 1);
  tail_ = tail;
  seen_ = now;
}

void require_lines(const ColumnQueue& column, Owner& owner, Position at, std::uint64_t lines) {
  if (owner.ring.entry.dataset) return column.packer.require_room(owner, at, lines);
  owner.require_room(at, 0, lines - frame_lines(0));
}

Position store_jobs(Holding& holding, Position at, const Jobs& jobs) {
  Owner owner(holding);
  const Token token = owner.token();
  const std::vector<std::optional<Error>> refusals = ask_other_tables(holding, jobs);
  std::size_t next = 0;
  for (const auto& job : jobs) {
    job->receipt = {.epoch = token.epoch, .dirty = owner.grant().dirty};
    if (!refusals.empty()) job->receipt.error = refusals[next++];
    if (job->receipt.error) continue;
    const Result<> room = attempt_in_memory([&] {
      require_lines(*job->part.column, owner, at, job->lines);
      if (job->bulk) job->part.column->packer.store(holding, *job->bulk);
    });
    if (!room && passes(room.error())) {
      std::ignore = attempt([&] { owner.ring.publish(owner.tail(), at); });  // See Owner::store().
      room.value();
    }
    if (!room) {
      job->receipt.error = room.error();
      continue;
    }
    job->receipt.token = token_at(token, at);
    job->receipt.position = at;
    if (!job->seal(Job::Fate::stored)) {
      job->receipt = {.error = Error(Errc::timeout, "the caller has left")};
      continue;
    }
    if (job->bulk) {
      at += job->lines;
    } else {
      job->for_each_row([&](Bytes row) { at = owner.store(at, {}, row); });
    }
  }
  return at;
}

void place_jobs(const Jobs& jobs, const Token& token, Position position, bool dirty) {
  for (const auto& job : jobs) {
    job->offer_token = token_at(token, position);
    job->receipt = {
        .token = job->offer_token, .position = position, .epoch = job->offer_token.epoch, .dirty = dirty};
    position += job->lines;
  }
}

void leave_jobs_unplaced(const Jobs& jobs, bool dirty) {
  for (const auto& job : jobs)
    job->receipt = {.token = job->offer_token, .epoch = hold_in(job->offer_token).epoch, .dirty = dirty};
}

}  // namespace fablock::detail
