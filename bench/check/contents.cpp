#include "check/contents.hpp"

namespace fablock::bench {
namespace {

bool written_by(const Event& row, CallId id, std::vector<std::byte>& scratch) {
  make_row(id, row.bytes, scratch);
  return digest(scratch) == row.digest;
}

}  // namespace

void ContentCheck::add_call(const Event& call) {
  if (call.op == Op::read && call.answer != Answer::done) return;
  domain_ = call.domain;
  (call.epoch == 0 ? unplaced_ : claims_)
      .push_back({call.id, call.epoch, call.position, call.digest, call.bytes, call.op, call.answer,
                  call.answer == Answer::done && call.part == 0 && !(call.settled && call.shared),
                  call.parts > 1});
}

void ContentCheck::add_row(const Event& row, Findings& findings) {
  Verdict& verdict = findings.verdict;
  verdict.expect(row.epoch >= row_epoch_, Promise::exclusion, row, "a row landed after one of epoch ",
                 row_epoch_);
  row_epoch_ = row.epoch;
  close_claims_before(row.epoch, findings);

  if (const std::optional<Claim> claim = take_claim(row, findings)) {
    judge_append(*claim, true, findings);
    if (claim->positioned) {
      verdict.expect(claim->position == row.position, Promise::order, row, "a row acknowledged at ",
                     claim->position, " is at ", row.position);
    }
    return remember({claim->id, row.bytes}, findings.rules.longest_read);
  }
  const bool of_a_lost_peer = findings.rules.lost_peers.contains(peer_of(row.id)) &&
                              written_by(row, row.id, findings.scratch) &&
                              findings.rows_of_lost_peers.insert(Random{row.id, row.domain}.next()).second;
  verdict.rows_of_lost_peers += of_a_lost_peer ? 1 : 0;
  verdict.expect(of_a_lost_peer, Promise::appends, row, "the row at ", row.position,
                 " is damaged, repeated or not from that epoch's owner");
  remember({row.id, row.bytes}, findings.rules.longest_read);
}

void ContentCheck::finish(Findings& findings) {
  close_claims_before(~std::uint64_t{0}, findings);
  for (const Claim& claim : unplaced_) judge_append(claim, false, findings);
  unplaced_.clear();
}

std::optional<ContentCheck::Claim> ContentCheck::take_claim(const Event& row, Findings& findings) {
  for (std::deque<Claim>* claims : {&claims_, &unplaced_}) {
    for (auto claim = claims->begin(); claim != claims->end() && claim->epoch <= row.epoch; ++claim) {
      // Very short rows can be equal, so an acknowledged one is known by its position too.
      const bool elsewhere =
          row.bytes < sizeof(CallId) && claim->positioned && claim->position != row.position;
      if (claim->op != Op::append || claim->bytes != row.bytes || elsewhere) continue;
      if (!written_by(row, claim->id, findings.scratch)) continue;
      const Claim found = *claim;
      claims->erase(claim);
      return found;
    }
  }
  return std::nullopt;
}

void ContentCheck::close_claims_before(std::uint64_t epoch, Findings& findings) {
  for (; !claims_.empty() && claims_.front().epoch < epoch; claims_.pop_front()) {
    if (claims_.front().op == Op::read) {
      judge_read(claims_.front(), findings);
    } else {
      judge_append(claims_.front(), false, findings);
    }
  }
}

void ContentCheck::judge_append(const Claim& claim, bool present, Findings& findings) const {
  Verdict& verdict = findings.verdict;
  const Event call = event_of(claim);
  if (claim.answer == Answer::done) {
    verdict.expect(present, Promise::appends, call, "an acknowledged row is not in its column");
    verdict.appends_verified += present ? 1 : 0;
  } else if (claim.answer == Answer::refused) {
    verdict.expect(!present, Promise::exclusion, call, "a refused or revoked write landed");
  } else {
    ++(present ? verdict.doubtful_present : verdict.doubtful_absent);
    if (!claim.spans) return;
    const bool elsewhere = findings.spanning.try_emplace(claim.id, present).first->second;
    verdict.expect(elsewhere == present, Promise::appends, call, "a row is in only some of its columns");
  }
}

// A read may come up short after a truncation. What it did get must be the end of what earlier owners wrote.
void ContentCheck::judge_read(const Claim& claim, Findings& findings) const {
  const std::uint64_t got = claim.position;
  std::vector<std::byte> expected(std::min(got, last_bytes_));
  std::size_t missing = expected.size();
  for (auto row = last_rows_.rbegin(); missing > 0; ++row) {
    make_row(row->id, row->bytes, findings.scratch);
    const std::size_t taken = std::min<std::size_t>(missing, row->bytes);
    missing -= taken;
    std::ranges::copy(std::span(findings.scratch).last(taken), std::span(expected).subspan(missing).begin());
  }
  const bool right = expected.size() == got && digest(expected) == claim.digest;
  findings.verdict.expect(right, Promise::order, event_of(claim), "a read missed an earlier owner's write");
  findings.verdict.reads_verified += right ? 1 : 0;
}

void ContentCheck::remember(Written row, std::uint32_t longest_read) {
  if (row.bytes == 0 || longest_read == 0) return;
  last_rows_.push_back(row);
  last_bytes_ += row.bytes;
  while (last_bytes_ - last_rows_.front().bytes >= longest_read) {
    last_bytes_ -= last_rows_.front().bytes;
    last_rows_.pop_front();
  }
}

Event ContentCheck::event_of(const Claim& claim) const {
  return {.peer = static_cast<std::uint16_t>(peer_of(claim.id)),
          .domain = domain_,
          .id = claim.id,
          .epoch = claim.epoch};
}

}  // namespace fablock::bench
