#include "controls.hpp"

#include "column/owner.hpp"

namespace fablock::bench {
namespace {

using namespace detail;

// Each peer goes on from the record as it first saw it, so the peers overwrite each other's rows.
class NoLock final : public DomainLock {
 public:
  NoLock(Member& member, DomainIndex index)
      : grant_{.cargo = read_record(member.fabric, member.layout, index).cargo} {}

  std::optional<Grant> acquire(Time /*deadline*/) override { return ++grant_.epoch, grant_; }
  void commit(Cargo cargo) override { grant_.cargo = cargo; }
  void release(const Grant& outcome) override { grant_ = outcome; }

 private:
  Grant grant_;
};

class BrokenLock final : public DomainLock {
 public:
  BrokenLock(Member& member, DomainIndex index)
      : member_(member), cell_(member.layout.domain(index).record(), member.layout.salt()) {}

  std::optional<Grant> acquire(Time deadline) override {
    do {
      record_ = unpack<Record>(cell_.read(member_.fabric));
      if (record_.owned) continue;
      const Grant grant{record_.epoch + 1, record_.dirty, record_.cargo};
      write(grant, true);
      return grant;
    } while (member_.platform.yield(), member_.platform.now() < deadline);
    return std::nullopt;
  }
  void commit(Cargo cargo) override { write({record_.epoch, record_.dirty, cargo}, true); }
  void release(const Grant& outcome) override { write(outcome, false); }

 private:
  void write(const Grant& grant, bool owned) {
    record_ = {.epoch = grant.epoch, .owned = owned, .dirty = grant.dirty, .cargo = grant.cargo};
    cell_.post(member_.fabric, pack(record_));
    member_.fabric.complete();
  }

  Member& member_;
  Cell cell_;
  Record record_;
};

template <class Lock>
class Control final : public Protocol {
 public:
  std::uint32_t spare_lines(std::uint32_t seats) const override { return real_.spare_lines(seats); }
  void post_new_domain(Fabric& fabric, const Layout& layout, DomainIndex index,
                       const Record& record) const override {
    real_.post_new_domain(fabric, layout, index, record);
  }
  std::vector<std::unique_ptr<DomainLock>> open(Member& member,
                                                std::span<const DomainIndex> domains) const override {
    std::vector<std::unique_ptr<DomainLock>> locks;
    for (const DomainIndex& index : domains) {
      locks.push_back(index == kCatalogueIndex ? std::move(real_.open(member, {&index, 1}).front())
                                               : std::make_unique<Lock>(member, index));
    }
    return locks;
  }
  std::vector<Suspect> find_abandoned(Member& /*member*/, std::span<const DomainIndex> /*domains*/,
                                      std::span<const Seat> /*seats*/, Look /*look*/) const override {
    return {};
  }
  std::size_t reclaim(std::span<const Abandoned> /*domains*/) const override { return 0; }

 private:
  const Protocol& real_ = default_protocol();
};

}  // namespace

std::unique_ptr<Protocol> make_no_lock() { return std::make_unique<Control<NoLock>>(); }

std::unique_ptr<Protocol> make_broken_lock() { return std::make_unique<Control<BrokenLock>>(); }

void trust_the_record(const Domain& domain) {
  OpenDomain& open = *Access::open(domain);
  const std::shared_ptr<Holding> holding = open.bind(open.peer().tenure(kNever), kNever);
  holding->on_disk = false;
  holding->attachment.get<ColumnMemory>().checked_tail_in = 1;
}

}  // namespace fablock::bench
