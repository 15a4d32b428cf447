// What lasts for one life. Guards keep it, so that after a revocation they still reach only the dead fabric.
#pragma once

#include "catalogue/writer.hpp"
#include "lock/lock_table.hpp"

namespace fablock::detail {

// A higher layer's object for one life. Its threads must not own the Peer, whose destructor waits for them.
class LifeService {
 public:
  virtual ~LifeService() = default;

  // Before an orderly leave, on the thread that closes the table. The life beats and sweeps meanwhile.
  virtual void finish() = 0;
  // When the life ends, in any way, on the thread that beats. Afterwards it must hold no lock that it could
  // have released, and touch no domain. It must not wait long for the memory.
  virtual void stop() = 0;
};

class Tenure {
 public:
  Tenure(std::unique_ptr<Member> joined, const Protocol& protocol)
      : member(std::move(joined)), locks(*member, protocol) {}

  // The life's one service, which the first call makes. `make` must not block. Fails with Errc::revoked if
  // there is none and the life has ended. The reference lasts as long as the Tenure.
  LifeService& service(const std::function<std::unique_ptr<LifeService>()>& make) {
    const std::lock_guard lock(mutex_);
    if (!service_ && stopped_)
      fail(Errc::revoked, "life ", member->life, " of seat ", member->seat, " has ended");
    if (!service_) service_ = make();
    return *service_;
  }

  void finish_service() {
    std::unique_lock lock(mutex_);
    LifeService* const service = stopped_ ? nullptr : service_.get();
    lock.unlock();
    if (service != nullptr) service->finish();
  }

  void stop_service() {
    std::unique_lock lock(mutex_);
    LifeService* const service = std::exchange(stopped_, true) ? nullptr : service_.get();
    lock.unlock();
    if (service != nullptr) service->stop();
  }

  const std::unique_ptr<Member> member;
  LockTable locks;
  CatalogueWriter catalogue{locks};

 private:
  std::mutex mutex_;
  bool stopped_ = false;
  std::unique_ptr<LifeService> service_;
};

}  // namespace fablock::detail
