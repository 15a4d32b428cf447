#include "submit/paths/own_commit.hpp"

#include "column/gaps.hpp"
#include "column/head_plan.hpp"
#include "column/row_gatherer.hpp"
#include "column/token.hpp"

namespace fablock::detail {
namespace {

// What the guards of the process's other tables say to each job (F2). Empty if no job is bound to one. It
// comes before the first store, since a silent server ends the whole commit.
std::vector<std::optional<Error>> ask_other_tables(Holding& holding, const JobRun& run) {
  std::vector<std::optional<Error>> refusals;
  if (std::none_of(run.begin(), run.end(), [](const Job& job) { return job.fence.needs_confirming(); }))
    return refusals;
  Fence::Answers answers;
  for (Job& job : run) {
    const Result<> allowed =
        attempt([&] { job.fence.confirm(*holding.tenure().member, holding.entry().index, answers); });
    if (!allowed.is(Errc::revoked)) allowed.value();
    refusals.push_back(allowed ? std::nullopt : std::optional(allowed.error()));
  }
  return refusals;
}

void prepare_sources(ColumnState& column, const Owner& owner, const JobRun& run) {
  for (const Job& job : run) {
    if (!job.step) continue;
    job.step.source->stored = job.step.source->committed();
    column.openings.request(owner, job.step.source->opening());
  }
}

void require_next_of_source(ColumnState& column, const Owner& owner, const SourceStep& step) {
  const OpenSource& source = *step.source;
  if (!column.openings.is_current(owner, source.opening())) throw source.shut_out();  // [own-opening]
  if (step.previous != source.stored) throw source.failed_at(step.previous);          // [previous-offset]
}

}  // namespace

std::uint64_t lines_of_a_commit(Holding& holding) {
  Owner owner(holding);
  if (owner.ring.entry.dataset || owner.kept_lines() == kNoLimit) return kMaxPosition;
  const std::uint64_t capacity = owner.ring.capacity();
  const std::uint64_t lap = std::min(capacity, owner.kept_lines());
  const std::uint64_t known_free = capacity - std::min(capacity, owner.tail() - owner.memory.known_head);
  return std::min(lap, std::max(lines_to_join(capacity, lap, owner.ring.framing()), known_free));
}

std::uint64_t lines_in(const JobRun& run) {
  std::uint64_t lines = 0;
  for (const Job& job : run) lines += job.lines;
  return lines;
}

void require_lines(const ColumnState& column, Owner& owner, Position at, std::uint64_t lines) {
  if (owner.ring.entry.dataset) return column.packer.require_room(owner, at, lines);
  owner.require_room(at, lines);
}

Position store_run(ColumnState& column, Holding& holding, Position at, const JobRun& run) {
  Owner owner(holding);
  const Token token = owner.token();
  const std::vector<std::optional<Error>> refusals = ask_other_tables(holding, run);
  prepare_sources(column, owner, run);
  std::size_t next = 0;
  RowGatherer rows(owner);
  for (Job& job : run) {
    job.receipt = {.epoch = token.epoch, .dirty = owner.grant().dirty};
    if (!refusals.empty()) job.receipt.error = refusals[next++];
    if (job.receipt.error) continue;
    const Result<> room = attempt_in_memory([&] {
      if (job.step) require_next_of_source(column, owner, job.step);
      require_lines(column, owner, at, job.lines);
      if (job.bulk) column.packer.store(holding, *job.bulk, job.stamp());
    });
    if (!room && passes(room.error())) {
      std::ignore = attempt([&] { owner.ring.publish(owner.tail(), at); });  // See Owner::store().
      room.value();
    }
    if (!room) {
      job.receipt.error = room.error();
      continue;
    }
    job.receipt.token = token_at(token, at);
    job.receipt.position = at;
    if (!job.seal(Job::Fate::stored)) {
      job.receipt = {.error = Error(Errc::timeout, "the caller has left")};
      continue;
    }
    if (job.step) job.step.source->stored = job.step.offset;
    if (job.bulk) {
      at += job.lines;
    } else {
      job.for_each_row([&](Bytes row) { at = rows.add(at, row, bool(job.step)); });
      if (owner.ring.entry.dataset) rows.store();  // The next job may pack the log.
    }
  }
  rows.store();
  return at;
}

bool leave_out(const Lock& /*lock*/, const JobRun& run) {
  bool has_token = false;
  for (Job& job : run)
    has_token |= job.fate.exchange(Job::Fate::left_out) == Job::Fate::stored && job.abandoned;
  return has_token;
}

Grant cut_short(Grant grant) {
  grant.cargo.value |= Cargo::kCutShort;
  return grant;
}

// The refusal is the news, so an error here is dropped.
void free_pages_of_refused(Owner& owner, const JobRun& run) {
  std::ignore = attempt_in_memory([&] {
    const std::uint64_t unused = owner.ring.capacity() - lines_used(owner.ring, owner.bounds());
    owner.note_draft(owner.tail() + std::min(lines_in(run), unused));
    owner.give_up_draft();
  });
}

// On memory a plain release might yield or back off. A visit does less of that, once the receipts are out.
void release_column(const SubmitContext& context, Holding& holding, const Grant& outcome) {
  if (context.over_network) return holding.release(outcome);
  Member& member = *holding.tenure().member;
  std::ignore = attempt([&] {
    holding.hold().request_bell();
    member.fabric.fence();
  });
  holding.post_release(outcome);
  member.or_end([&] { member.fabric.complete(); });
}

}  // namespace fablock::detail
