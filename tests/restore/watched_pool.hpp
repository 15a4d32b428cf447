// A pool that tells a test of each sync.
#pragma once

#include <functional>

#include "fabric/fabric.hpp"

namespace fablock::test {

class WatchedPool : public detail::Pool {
 public:
  WatchedPool(Pool& inner, std::function<void(detail::AddressRange)> synced)
      : inner_(inner), synced_(std::move(synced)) {}

  const detail::PoolSpec& spec() const override { return inner_.spec(); }
  detail::Costs costs() const override { return inner_.costs(); }
  std::unique_ptr<detail::Fabric> attach(detail::Seat seat, detail::Life life) override {
    return inner_.attach(seat, life);
  }
  std::unique_ptr<detail::Fabric> observe() override { return inner_.observe(); }
  std::unique_ptr<detail::Fabric> administer() override { return inner_.administer(); }
  void persist() override { synced_({0, spec().size()}); }
  void persist_part(detail::AddressRange range) override { synced_(range); }
  void revoke(detail::Seat seat, detail::Revocation revocation) override { inner_.revoke(seat, revocation); }
  void read_revocations(detail::Seat first, std::span<detail::Revocation> into) override {
    inner_.read_revocations(first, into);
  }

 private:
  Pool& inner_;
  std::function<void(detail::AddressRange)> synced_;
};

}  // namespace fablock::test
