#include "table/scribe.hpp"

#include "fabric/access.hpp"
#include "membership/patience.hpp"
#include "platform/memory.hpp"
#include "table/refusal_counts.hpp"

namespace fablock::detail {
namespace {

constexpr std::chrono::milliseconds kBetweenWrites{250};
constexpr std::chrono::seconds kBetweenWritesInACrowd{4};

}  // namespace

Scribe::~Scribe() {
  stopping_ = true;
  news_.raise();
  thread_.reset();
  const bool leaving = std::uncaught_exceptions() == 0;  // Otherwise the life can write no more.
  if (leaving && tally_.read() != written_) std::ignore = attempt([&] { write(); });
}

// A failure costs only counts.
void Scribe::look(Assistant& assistant) {
  const Time now = member_.platform.now();
  if (now < next_look_) return;
  next_look_ = now + (member_.in_a_crowd() ? kBetweenWritesInACrowd : kBetweenWrites);
  std::ignore = attempt([&] {
    const Tally::Counts counts = tally_.read();
    if (std::exchange(seen_, counts) == counts) return;
    if (has_thread_) return news_.raise();
    assistant.post([this] { start(); });
  });
}

void Scribe::start() {
  if (thread_) return news_.raise();
  std::ignore = attempt([&] { thread_ = member_.platform.start_thread("fablock-count", [this] { run(); }); });
  has_thread_ = thread_ != nullptr;
}

void Scribe::run() {
  do {
    const std::uint32_t ticket = news_.ticket();
    const bool again = attempt_in_memory([&] { write(); }).is(Errc::timeout);
    if (!stopping_) news_.wait(ticket, again ? member_.platform.now() + kBetweenWrites : kNever);
  } while (!stopping_);
}

// A word server whose disk is full ends the attachment that it refuses, and counts are not worth a life.
void Scribe::write() {
  if (!member_.pool.costs().network) return write_through(member_.fabric);
  if (!own_attachment_) own_attachment_ = member_.pool.attach(member_.seat, member_.life);
  const Result<> written = attempt([&] { write_through(*own_attachment_); });
  if (!written && !written.is(Errc::timeout)) own_attachment_.reset();
  written.value();
}

void Scribe::write_through(Fabric& fabric) {
  const ScopedDeadline bounded(fabric, member_.platform.now() + patience::kDeparture);
  if (place_ == 0) place_ = find_seat_counts(fabric, member_.layout);
  if (place_ == 0) return;
  SeatCounts counts = read_seat_counts(fabric, member_.layout, place_, {&member_.seat, 1}).front();
  // A write that times out still lands, so it counts as made.
  const Tally::Counts before = std::exchange(written_, tally_.read());
  for (std::size_t i = 0; i < before.size(); ++i) counts.tally[i] += written_[i] - before[i];
  const Tally::Refusals refusals = tally_.take_refusals();
  for (const auto& [column, rows] : refusals) counts.refused_by.set(column.first % counts.refused_by.size());
  write_seat_counts(fabric, member_.layout, place_, member_.seat, counts);
  if (refusals.empty()) return;
  add_refusals(fabric, member_.layout, member_.office_spaces, member_.seat, refusals);
  fabric.complete();
}

}  // namespace fablock::detail
