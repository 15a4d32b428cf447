// How an OfficeOutbox asks for its verdicts, and what it makes of the answers.
//
// On memory one poll finds the seals, and the next reads their verdicts. Over a network that would cost a
// round trip. There a poll reads a hint of how far the steward has come, and both parts of each parcel that
// is known or likely to be judged.
#include "steward/outbox.hpp"

namespace fablock::detail {

std::optional<OutboxPoll> OfficeOutbox::add_poll(AccessBatch& batch, Time now) {
  if (!may_poll()) return std::nullopt;
  ++polls_;
  OutboxPoll poll{.asked = now};
  if (over_network_) poll.hint = batch.read_relaxed(map_.cursor(seat_), SenderCursor::kHintBytes);
  add_reads(batch, poll);
  return poll;
}

OutboxPoll OfficeOutbox::add_strict_poll(AccessBatch& batch, Time now) {
  strict_poll_is_due_ = false;
  strict_poll_is_out_ = true;
  OutboxPoll poll{.asked = now, .cursor = batch.read(map_.cursor(seat_), SenderCursor::kBytes)};
  batch.fence();
  add_reads(batch, poll);
  return poll;
}

void OfficeOutbox::add_reads(AccessBatch& batch, OutboxPoll& poll) {
  const auto read = [&](Address address, std::size_t size) {
    return poll.is_strict() ? batch.read(address, size) : batch.read_relaxed(address, size);
  };
  poll.first = oldest_;
  std::uint32_t answers = 0;
  for (; answers < undecided(); ++answers) {
    poll.verdicts[answers].size = claim_verdicts(oldest_ + answers, poll);
    if (poll.verdicts[answers].size == 0) break;
  }
  const bool reads_all_seals = poll.is_strict() || (!over_network_ && answers == 0);
  poll.parcels = reads_all_seals ? undecided() : answers;
  const std::size_t skipped = reads_all_seals ? 0 : Seal::kForeseenBytes;
  for (std::uint32_t i = poll.is_strict() ? 0 : sealed_ - oldest_; i < poll.parcels; ++i)
    poll.seals[i] = read(map_.seal(seat_, oldest_ + i) + skipped, Seal::kBytes - skipped);
  batch.fence();
  for (std::uint32_t i = 0; i < answers; ++i) {
    const Address address = map_.verdicts(seat_) + kept(oldest_ + i).seal.first_verdict * RunVerdict::kBytes;
    poll.verdicts[i] = read(address, poll.verdicts[i].size);
  }
}

// How many bytes of that parcel's verdicts the poll is to read, which may be none.
std::size_t OfficeOutbox::claim_verdicts(ParcelNumber number, const OutboxPoll& poll) {
  Kept& parcel = kept(number);
  const std::size_t size = parcel.needs_all ? parcel.runs * RunVerdict::kBytes : ahead_.guess(parcel.runs);
  const bool is_sure = comes_before(number, sealed_) && (poll.is_strict() || !over_network_);
  if (!is_sure && !parcel.is_due && !(over_network_ && ahead_.allows(poll.asked - parcel.cut_at, size)))
    return 0;
  parcel.is_due = false;
  parcel.read_at = poll.asked;
  return size;
}

std::optional<Seal> OfficeOutbox::seal_in(AccessBatch& batch, const OutboxPoll& poll,
                                          ParcelNumber number) const {
  if (number - poll.first >= poll.parcels) return std::nullopt;
  const std::span<const std::byte> bytes = batch.result(poll.seals[number - poll.first]);
  const Kept& parcel = kept(number);
  if (bytes.empty()) return parcel.seal;
  if (bytes.size() < Seal::kBytes) return complete_seal(map_, seat_, parcel.seal, bytes);
  const auto seal = decode_seal(map_, seat_, number, bytes);
  return seal && seal->parcel == parcel.seal.parcel ? seal : std::nullopt;
}

bool OfficeOutbox::find_verdicts(AccessBatch& batch, const OutboxPoll& poll) {
  if (oldest_ - poll.first >= poll.parcels) return false;
  Kept& parcel = kept(oldest_);
  verdicts_.resize(parcel.runs);
  const std::optional<Seal> seal = seal_in(batch, poll, oldest_);
  refused_ = seal && seal->verdicts == 0;
  if (seal) {
    const std::span<const std::byte> stored = batch.result(poll.verdicts[oldest_ - poll.first]);
    if (const std::optional<std::size_t> size = decode_verdicts(*seal, stored, verdicts_)) {
      if (!refused_) ahead_.note_verdicts(parcel.runs, *size);
      return true;
    }
    parcel.needs_all |= !stored.empty();
    if (stored.size() < parcel.runs * RunVerdict::kBytes) return false;  // [verdicts-read-whole]
  }

  if (!poll.is_strict()) return false;
  if (!seal) {
    const auto cursor = decode_cursor(map_, seat_, batch.result(poll.cursor));
    if (!cursor || !cursor->sealed || !cursor->has_passed(life_, oldest_)) return false;  // [seal-is-lost]
    dismissed_ = cursor->life != life_;
  }
  std::ranges::fill(verdicts_, RunVerdict{RunVerdict::in_doubt});
  return true;
}

void OfficeOutbox::note_judged(Kept& parcel, const OutboxPoll& poll) {
  if (!std::exchange(parcel.is_judged, true)) ahead_.note_judged(poll.asked - parcel.cut_at);
  // A later poll that has read its verdicts is on its way.
  if (poll.asked >= parcel.read_at) parcel.is_due = true;
}

void OfficeOutbox::end_poll(AccessBatch& batch, const OutboxPoll& poll) {
  while (const std::optional<Seal> seal = seal_in(batch, poll, sealed_)) kept(sealed_++).seal = *seal;
  const SenderCursor hint = poll.hint.size != 0 ? cursor_hinted_by(batch.result(poll.hint)) : SenderCursor{};
  for (ParcelNumber number = oldest_; over_network_ && number != next_; ++number) {
    if (!comes_before(number, sealed_) && !hint.has_passed(life_, number)) break;
    note_judged(kept(number), poll);
  }
  poll.is_strict() ? void(strict_poll_is_out_ = false) : void(--polls_);
}

std::span<const RunVerdict> OfficeOutbox::decide(AccessBatch& batch, const OutboxPoll& poll, Time now) {
  if (!find_verdicts(batch, poll)) {
    end_poll(batch, poll);
    return {};
  }
  note_judged(kept(oldest_), poll);
  places_.give_back(kept(oldest_).seal.first_verdict);
  if (sealed_ == oldest_) ++sealed_;
  if (unsent_ == oldest_) ++unsent_;
  ++oldest_;
  waiting_since_ = now;
  resends_ = 0;
  return verdicts_;
}

}  // namespace fablock::detail
