// The least that a sender can be, so that tests of a steward need no queue, and see every verdict.
#pragma once

#include <deque>
#include <map>

#include "fabric/batch_stream.hpp"
#include "steward/outbox.hpp"
#include "steward/sender_log.hpp"
#include "table/open_domain.hpp"
#include "tests/column/scene.hpp"

namespace fablock::test {

struct TestRun {
  detail::RunHeader header;
  Texts rows;
  // Every one that it has had. It is sent until one is not `send_again`.
  std::vector<detail::RunVerdict> verdicts{};
  bool in_flight = false;

  bool done() const { return !verdicts.empty() && verdict().kind != detail::RunVerdict::send_again; }
  const detail::RunVerdict& verdict() const { return verdicts.at(verdicts.size() - 1); }
};

class PlainSender {
 public:
  PlainSender(sim::Process& its_process, const detail::OfficeMap& map, detail::Epoch floor)
      : process(its_process),
        table(process.open().value()),
        tenure_(detail::Access::peer(table).tenure(detail::kNever)),
        member_(*tenure_->member),
        outbox_(map, member_.seat, member_.life, floor, member_.pool.costs()),
        stream_(open_stream(member_.fabric, map.stripe())),
        task_(process.async([this] { work(); })) {
    detail::SenderLog(tenure_->locks, map).open();
  }

  detail::Seat seat() const { return member_.seat; }
  detail::OfficeOutbox& outbox() { return outbox_; }

  TestRun& send(const detail::DomainEntry& column, Texts rows) {
    runs.push_back(
        {{.index = column.index, .generation = column.generation, .origin = column.origin}, std::move(rows)});
    open_.push_back(&runs.back());
    last_news_ = now();
    return runs.back();
  }
  bool done() const { return open_.empty(); }

  sim::Process& process;
  const Table table;
  std::deque<TestRun> runs;
  std::size_t runs_in_a_parcel = 1000;
  bool polls = true, wipes = false;
  std::function<void(const TestRun&)> on_verdict;

 private:
  struct Posted {
    detail::AccessBatch batch;
    std::optional<detail::OutboxPoll> poll{};
    detail::BatchTicket ticket{};
  };

  void work() {
    const detail::Pool& pool = member_.pool;
    for (;; process.sleep_for(std::clamp<detail::Duration>((now() - last_news_) / 16,
                                                           pool.costs().network ? 200us : 20us, 500us))) {
      see_answers();
      fill_parcels();
      outbox_.resend_if_due(now(), stream_->server_term(), pool.costs().access);
      post([&](Posted& next) {
        if (wipes) outbox_.add_wipe(next.batch);
        outbox_.add_writes(next.batch);
        if (polls) next.poll = outbox_.add_poll(next.batch, now());
      });
      if (polls && outbox_.needs_strict_poll())
        post([&](Posted& next) { next.poll = outbox_.add_strict_poll(next.batch, now()); });
    }
  }

  detail::Time now() { return process.platform().now(); }

  void post(const std::function<void(Posted&)>& fill) {
    Posted next{{member_.pool.spec(), outbox_.map().stripe()}};
    fill(next);
    if (next.batch.empty()) return;
    next.ticket = stream_->post(next.batch);
    posted_.push_back(std::move(next));
  }

  // A bounced run goes again only once none of its column is undecided.
  void fill_parcels() {
    std::map<detail::DomainIndex, bool> flying, held_up;
    for (const TestRun* run : open_) flying[run->header.index] |= run->in_flight;
    const auto was_flying = flying;
    std::vector<TestRun*> parcel;
    const auto cut = [&] {
      if (outbox_.cut(now())) parcels_.push_back(std::exchange(parcel, {}));
    };
    for (TestRun* run : open_) {
      const detail::DomainIndex index = run->header.index;
      if (run->in_flight || (held_up[index] |= !run->verdicts.empty() && was_flying.at(index))) continue;
      std::size_t size = 0;
      for (const std::string& row : run->rows) size += sizeof(detail::RowSize) + row.size();
      if (parcel.size() == runs_in_a_parcel || outbox_.room() < size) cut();
      if (outbox_.room() < size) break;
      if (!run->header.is_part) run->header.fresh = !std::exchange(flying[index], true);
      run->in_flight = true;
      outbox_.begin_run(run->header);
      for (const std::string& row : run->rows) outbox_.add_row(bytes(row));
      parcel.push_back(run);
    }
    cut();
  }

  void see_answers() {
    for (; !posted_.empty() && posted_.front().ticket.poll(); posted_.pop_front()) {
      Posted& posted = posted_.front();
      while (posted.poll) {
        const auto verdicts = outbox_.decide(posted.batch, *posted.poll, now());
        if (verdicts.empty()) break;
        for (std::size_t i = 0; i < verdicts.size(); ++i) {
          TestRun& run = *parcels_.front().at(i);
          run.verdicts.push_back(verdicts[i]);
          run.in_flight = false;
          if (on_verdict) on_verdict(run);
        }
        parcels_.pop_front();
        last_news_ = now();
        std::erase_if(open_, [](const TestRun* run) { return run->done(); });
      }
    }
  }

  const std::shared_ptr<detail::Tenure> tenure_;
  detail::Member& member_;
  detail::OfficeOutbox outbox_;
  const std::shared_ptr<detail::BatchStream> stream_;
  std::vector<TestRun*> open_;
  std::deque<std::vector<TestRun*>> parcels_;
  std::deque<Posted> posted_;
  detail::Time last_news_ = now();
  sim::Task<void> task_;
};

}  // namespace fablock::test
