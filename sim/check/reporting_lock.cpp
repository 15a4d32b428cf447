#include "sim/check/reporting_lock.hpp"

namespace fablock::sim {
namespace {

using detail::DomainLock;
using detail::Grant;
using detail::Member;
using detail::Visit;

class ReportingLock final : public DomainLock {
 public:
  ReportingLock(World& world, Checker& checker, Checker::Party party, DomainIndex index,
                std::unique_ptr<DomainLock> lock)
      : world_(world), checker_(checker), party_(party), index_(index), lock_(std::move(lock)) {}

  DomainLock* inner() const { return lock_.get(); }

  void sign_in() override { lock_->sign_in(); }

  std::optional<Grant> acquire(Time deadline) override {
    return report({.deadline = deadline}, [&] { return Visit{lock_->acquire(deadline)}; }).grant;
  }

  Visit visit(const detail::Call& call) override {
    const Visit visit = report(call, [&] { return lock_->visit(call); });
    checker_.visited(party_, index_, call.manner, visit);
    return visit;
  }

  void commit(detail::Cargo cargo) override {
    checker_.committing(party_, index_, cargo);
    lock_->commit(cargo);
    checker_.made_durable(party_, index_);
  }

  void release(const Grant& outcome) override {
    checker_.releasing(party_, index_, outcome);
    lock_->release(outcome);
    checker_.released(party_, index_);
    checker_.made_durable(party_, index_);
  }

  // A write that was not waited for stays in doubt.
  void post_commit(detail::Cargo cargo) override {
    checker_.committing(party_, index_, cargo);
    lock_->post_commit(cargo);
  }

  void post_release(const Grant& outcome) override {
    checker_.releasing(party_, index_, outcome);
    lock_->post_release(outcome);
    checker_.released(party_, index_);
  }

  std::optional<Grant> share(const detail::Call& call) override {
    const Time asked_at = world_.now();
    const std::optional<Grant> seen = lock_->share(call);
    if (seen) checker_.shared(party_, index_, *seen, asked_at);
    return seen;
  }

  void become_reader() override {
    lock_->become_reader();
    checker_.became_reader(party_, index_);
  }

  detail::AfterReaders outwait_readers(const detail::Call& call) override {
    const detail::AfterReaders after = lock_->outwait_readers(call);
    checker_.outwaited_readers(party_, index_, after);
    return after;
  }

  void end_reading() override {
    checker_.stopped_reading(party_, index_);
    lock_->end_reading();
  }

  void tidy_after_readers() override { lock_->tidy_after_readers(); }
  bool is_untidy() const override { return lock_->is_untidy(); }
  bool resumes_release() const override { return lock_->resumes_release(); }
  void request_bell() override { lock_->request_bell(); }
  bool wanted() override { return lock_->wanted(); }
  std::optional<Duration> at_rest() const override { return lock_->at_rest(); }
  bool met_the_office() const override { return lock_->met_the_office(); }
  detail::Epoch unrecorded_hold() const override { return lock_->unrecorded_hold(); }
  void vouch(detail::Epoch held) const override { lock_->vouch(held); }
  void urge(detail::Epoch holder_epoch) override { lock_->urge(holder_epoch); }
  bool handed_to_the_dead() const override { return lock_->handed_to_the_dead(); }

 private:
  template <class Ask>
  Visit report(const detail::Call& call, Ask&& ask) {
    checker_.called(party_, index_, call.deadline);
    Visit visit;
    try {
      visit = ask();
    } catch (...) {
      checker_.returned(party_, index_, std::nullopt, false);
      throw;
    }
    // One that only peruses may still finish what a dead holder left, so its own death must be told too.
    const bool writes = call.purpose != detail::Purpose::read && !visit.is_shared;
    checker_.returned(party_, index_, visit.grant, writes);
    return visit;
  }

  World& world_;
  Checker& checker_;
  Checker::Party party_;
  DomainIndex index_;
  std::unique_ptr<DomainLock> lock_;
};

class ReportingProtocol final : public detail::Protocol {
 public:
  ReportingProtocol(World& world, Checker& checker, const Protocol& lock)
      : world_(world), checker_(checker), lock_(lock) {}

  std::uint32_t spare_lines(std::uint32_t seats) const override { return lock_.spare_lines(seats); }
  bool admits_offices() const override { return lock_.admits_offices(); }

  void post_new_domain(detail::Fabric& fabric, const detail::Layout& layout, DomainIndex index,
                       const detail::Record& record) const override {
    checker_.created(index, record);
    lock_.post_new_domain(fabric, layout, index, record);
  }

  std::vector<std::unique_ptr<DomainLock>> open(Member& member,
                                                std::span<const DomainIndex> domains) const override {
    const Checker::Party party{&world_.process(member.platform.process().number), member.seat, member.life};
    checker_.seated(party);
    auto locks = lock_.open(member, domains);
    for (std::size_t i = 0; i < locks.size(); ++i) {
      locks[i] = std::make_unique<ReportingLock>(world_, checker_, party, domains[i], std::move(locks[i]));
    }
    return locks;
  }

  std::vector<detail::Suspect> find_abandoned(Member& member, std::span<const DomainIndex> domains,
                                              std::span<const Seat> seats, detail::Look look) const override {
    return lock_.find_abandoned(member, domains, seats, look);
  }

  void request_second_look(Member& member, std::span<const detail::Suspect> suspects) const override {
    lock_.request_second_look(member, suspects);
  }

  std::size_t reclaim(std::span<const detail::Abandoned> domains) const override {
    std::vector<detail::Abandoned> inner;
    for (const auto& [lock, record, sign] : domains)
      inner.push_back({static_cast<ReportingLock*>(lock)->inner(), record, sign});
    return lock_.reclaim(inner);
  }

 private:
  World& world_;
  Checker& checker_;
  const Protocol& lock_;
};

}  // namespace

std::unique_ptr<detail::Protocol> make_reporting_lock(World& world, Checker& checker,
                                                      const detail::Protocol& lock) {
  return std::make_unique<ReportingProtocol>(world, checker, lock);
}

}  // namespace fablock::sim
