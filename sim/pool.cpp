#include "fabric/shim/cost.hpp"
#include "platform/fail.hpp"
#include "sim/device.hpp"
#include "sim/path.hpp"

namespace fablock::sim {
namespace {

using detail::Fabric;
using detail::Revocation;

class SimulatedPool final : public detail::Pool {
 public:
  SimulatedPool(Core& core, Process& process) : core_(core), device_(*core.device), process_(process) {}

  const detail::PoolSpec& spec() const override { return device_.spec(); }
  detail::Costs costs() const override {
    detail::Costs costs =
        detail::costs_of(process_.stated_latency().value_or(detail::latency_of(spec().profile)));
    costs.network = process_.stated_latency().has_value();
    costs.remote_peers = core_.options.mixed_paths;
    return costs;
  }

  std::uint64_t start_name() const override { return core_.options.wild_starts ? process_.number() + 1 : 0; }

  bool has_office_seats(std::uint32_t /*stripe*/) const override { return core_.options.office_seats; }
  std::unique_ptr<Fabric> attach(Seat seat, Life life) override {
    spec().require_seats(seat);
    call(one_line(), [&] { process_.attached({seat, life}); });
    if (seat < core_.options.foreign_seats || lacks(seat)) return nullptr;
    return make_fabric(core_, process_, Role::peer, {seat, life});
  }
  std::unique_ptr<Fabric> observe() override { return make_fabric(core_, process_, Role::observer); }
  std::unique_ptr<Fabric> administer() override { return make_fabric(core_, process_, Role::administrator); }

  // Half the calls return before the revocation is complete.
  void revoke(Seat seat, Revocation revocation) override {
    Time complete_at;
    call(one_line(), [&] {
      if (core_.timeline.enabled()) {
        core_.timeline.add(process_.number(), detail::text("revokes seat ", seat, " life ", revocation.life));
      }
      if (!core_.chance.one_in(core_.options.idle_revoke_one_in))
        complete_at = device_.revoke(seat, revocation);
    });
    if (complete_at >= core_.scheduler.now() && core_.chance.one_in(2)) {
      process_.spend(complete_at - core_.scheduler.now() + Duration(1));
    }
  }

  void read_revocations(Seat first, std::span<Revocation> into) override {
    call(detail::revocation_read_cost(spec().profile, into.size()), [&] {
      for (Revocation& revocation : into) revocation = device_.revocation(first++);
    });
  }

  // The simulated memory has no holes.
  detail::AddressRange next_written(detail::AddressRange within) override {
    call(one_line(), [] {});
    return within;
  }

 private:
  Duration one_line() const { return detail::latency_of(spec().profile).first_line; }

  template <class Effect>
  void call(Duration price, Effect effect) {
    const Duration time = core_.vary(price);
    ++core_.scheduler.current().accesses;
    process_.spend(time / 2);
    process_.step({Step::control, 0});
    require_alive();
    effect();
    process_.spend(time - time / 2);
    require_alive();
    core_.maybe_time_out();
  }

  void require_alive() const {
    if (!process_.alive()) detail::fail(Errc::unavailable, "this process has been killed");
  }

  Core& core_;
  Device& device_;
  Process& process_;
};

}  // namespace

std::shared_ptr<detail::Pool> make_pool(Core& core, Process& process) {
  return std::make_shared<SimulatedPool>(core, process);
}

}  // namespace fablock::sim
