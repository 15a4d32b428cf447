// The physical limit: a ticket lock on a fetch-and-add that no such fabric has. It cannot time out or
// recover.
#include "bench/rivals/makers.hpp"
#include "bench/rivals/recorded.hpp"

namespace fablock::bench {

using namespace detail;

namespace {

// The record says which ticket is served, since it must be read for the column's tail anyway.
class TicketLock : public LockInRecord {
 public:
  TicketLock(Member& member, DomainIndex index, const RivalSetting& setting)
      : LockInRecord(member, index),
        setting_(setting),
        flags_(member, index),
        lines_(member.layout.domain(index)) {}

  std::optional<Grant> acquire(Time /*deadline*/) override {
    const Request ticket = setting_.fetch_and_add(lines_.spare(0), 1);
    flags_.announced();
    for (Pace pace(member_, kNever);; pace.pause()) {
      const auto record = unpack<Record>(cell_.read(member_.fabric));
      if (std::exchange(record_, record) != record) pace.moved();
      if (record.request == ticket) return Grant{record.epoch + 1, record.dirty, record.cargo};
    }
  }

  void release(const Grant& outcome) override {
    record_ = {.epoch = outcome.epoch, .request = record_.request + 1, .dirty = outcome.dirty};
    commit(outcome.cargo);
  }

 private:
  const RivalSetting& setting_;
  Flags flags_;
  DomainLines lines_;
};

class Ticket : public SimulatedRival {
 public:
  explicit Ticket(const RivalSetting& setting) : SimulatedRival("the ticket lock", setting) {}

 private:
  std::uint32_t spare_lines(std::uint32_t /*seats*/) const override { return 1; }
  std::unique_ptr<DomainLock> open_one(Member& member, DomainIndex index) const override {
    return std::make_unique<TicketLock>(member, index, setting_);
  }
};

}  // namespace

std::unique_ptr<Protocol> make_ticket(const RivalSetting& setting) {
  return std::make_unique<Ticket>(setting);
}

}  // namespace fablock::bench
