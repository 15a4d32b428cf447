// A peer that holds the office as a steward would, but has no mailboxes: its rows are only steps of the tail.
#pragma once

#include "lock/office/columns.hpp"
#include "lock/office/requests.hpp"
#include "lock/office/term.hpp"
#include "table/open_domain.hpp"
#include "tests/faults/trio.hpp"

namespace fablock::test {

class OfficeHolder {
 public:
  explicit OfficeHolder(const Peer& peer)
      : process_(peer.process), tenure_(detail::Access::open(peer.domain)->peer().tenure(detail::kNever)) {}

  const detail::OfficeMap& map() const { return map_; }
  detail::OfficeColumns& columns() { return *columns_; }

  void open() {
    while (
        !(term_ = detail::Term::try_take(tenure_->locks.candidate(), map_, {.rank = detail::Rank::sender})))
      process_.sleep_for(20us);
    const detail::OfficeHooks hooks{
        .admit =
            [](detail::DomainIndex index, const Record& record, const detail::ColumnLines&) {
              const bool cut_short = (record.cargo.value & detail::Cargo::kCutShort) != 0;
              return cut_short ? std::nullopt : std::optional(detail::ColumnPlace{.generation = index});
            },
        .known_revoked = [this](Seat seat,
                                detail::Life life) { return member_.roster.known_revoked(seat, life); }};
    columns_ =
        std::make_unique<detail::OfficeColumns>(member_.platform, member_.pool, member_.fabric, map_, hooks);
  }
  void close() { term_->close(); }

  void finish() { std::ignore = columns_->finish({}); }
  // False if the column was not to be had in that time.
  bool take(Duration limit = 2ms, detail::DomainIndex index = kDomainIndex) {
    const detail::Time until = member_.platform.now() + limit;
    for (; columns_->take(index, 0, wanted) != detail::TakeState::held; finish()) {
      if (!columns_->idle()) continue;
      if (member_.platform.now() >= until) return false;
      process_.sleep_for(50us);
    }
    return true;
  }
  // Makes one try for the column.
  void queue() {
    for (columns_->take(kDomainIndex, 0, wanted); columns_->idle(); columns_->take(kDomainIndex, 0, wanted))
      process_.sleep_for(50us);
    finish();
  }
  void lend(detail::Time patient_until = detail::Time::min()) {
    columns_->lend(kDomainIndex, wanted, patient_until);
    finish();
  }
  void let_go(detail::DomainIndex index = kDomainIndex) {
    columns_->let_go(index);
    finish();
  }
  // It has no journal, and so must not be cut short.
  void commit(bool marks_clean = false) {
    detail::HeldColumn& column = *columns_->held(kDomainIndex);
    detail::AccessBatch batch(member_.pool.spec(), map_.stripe());
    column.write_record(batch, map_, column.tail() + 1, column.dirty() && !marks_clean);
    std::ignore = stream_->post(batch).wait({});
  }
  void redo(const detail::RecordUpdate& update) { redo_records(member_.fabric, map_, {&update, 1}); }
  void answer_requests() {
    detail::AccessBatch batch(member_.pool.spec(), map_.stripe());
    requests_.add_poll(batch);
    std::ignore = stream_->post(batch).wait({});
    for (const detail::DomainIndex index : requests_.see_poll(batch)) columns_->lend(index);
    finish();
  }
  // Until its process ends.
  void keep_answering() {
    for (;; process_.sleep_for(20us)) answer_requests();
  }

  std::optional<detail::WantedColumn> wanted;  // If it is set, the office queues.

 private:
  sim::Process& process_;
  const std::shared_ptr<detail::Tenure> tenure_;
  detail::Member& member_ = *tenure_->member;
  const detail::OfficeMap map_ =
      office_of(member_.office_spaces, member_.fabric, member_.pool.costs(), kDomainIndex).value();
  const std::shared_ptr<detail::BatchStream> stream_ = open_stream(member_.fabric, map_.stripe());
  detail::RequestReader requests_{map_};
  std::unique_ptr<detail::Term> term_;
  std::unique_ptr<detail::OfficeColumns> columns_;
};

// Leaves the column with an office that nobody holds.
inline void delegate(const Peer& peer) {
  OfficeHolder holder(peer);
  holder.open();
  ASSERT_TRUE(holder.take(50ms)) << kSceneNotSet;
  holder.close();
}

}  // namespace fablock::test
