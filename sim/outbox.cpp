#include "sim/outbox.hpp"

#include "fabric/access.hpp"

namespace fablock::sim {
namespace {

using detail::Fabric;

// What a life's threads have yet to send. They share it, as they share a connection.
class Outbox {
 public:
  Outbox(Scheduler& scheduler, std::unique_ptr<Fabric> fabric)
      : fabric(std::move(fabric)), scheduler_(scheduler) {}

  void add(std::function<void()> access) { queue_.push_back(std::move(access)); }
  bool empty() const { return queue_.empty(); }
  bool stagnant() const { return !sending_ && !empty(); }

  Result<> send() {
    while (sending_) scheduler_.wait(behind_);
    sending_ = true;
    // Whatever has been queued lands, even if its thread has stopped waiting for it.
    Thread& sender = scheduler_.current();
    const Time deadline = std::exchange(sender.pool_deadline, kNever);
    const Time requested_at = sender.requested_at;
    Result<> sent = detail::attempt([&] {
      while (!queue_.empty()) {
        for (const auto& access : std::exchange(queue_, {})) access();
        fetch();  // Another thread's own fence would not cover what this one has carried for it.
      }
    });
    sender.pool_deadline = deadline;
    sender.requested_at = requested_at;  // What it has carried for other threads was not its own request.
    sending_ = false;
    scheduler_.wake_all(behind_);
    return sent;
  }

  void request(Address address, std::size_t size) {
    fabric->invalidate(address, size);
    if (size == detail::kLineBytes) requested_.push_back(address);
  }
  // A server reads when it is asked, and not when the answer is looked at.
  void fetch() {
    fabric->fence();
    for (const Address line : std::exchange(requested_, {})) detail::load_line(*fabric, line);
  }

  const std::unique_ptr<Fabric> fabric;

 private:
  Scheduler& scheduler_;
  std::vector<std::function<void()>> queue_;
  std::vector<Address> requested_;
  bool sending_ = false;
  Waiters behind_;
};

class QueueingFabric final : public Fabric {
 public:
  QueueingFabric(Core& core, std::unique_ptr<Fabric> fabric)
      : scheduler_(core.scheduler),
        round_trip_(core.options.round_trip),
        outbox_(std::make_shared<Outbox>(scheduler_, std::move(fabric))),
        fabric_(*outbox_->fabric) {}

  void load(Address address, std::span<std::byte> into) override {
    send();
    fabric_.load(address, into);
  }
  void store(Address address, std::span<const std::byte> bytes) override {
    queue([address, copy = std::vector(bytes.begin(), bytes.end())](Fabric& to) { to.store(address, copy); });
  }
  void flush(Address address, std::size_t size) override {
    queue([=](Fabric& to) { to.flush(address, size); });
  }
  void invalidate(Address address, std::size_t size) override {
    if (expedited()) return fabric_.invalidate(address, size);
    scheduler_.current().requested_at = scheduler_.now();
    outbox_->add([=, &outbox = *outbox_] { outbox.request(address, size); });
  }
  void fence() override {
    if (expedited()) return fabric_.fence();
    if (!outbox_->empty()) outbox_->add([&outbox = *outbox_] { outbox.fetch(); });
  }
  void complete() override {
    send();
    fabric_.complete();
  }
  void secure(Address line) override {
    send();
    fabric_.secure(line);
  }
  detail::LateLine read_later(Address line) override {
    scheduler_.current().requested_at = scheduler_.now();
    const auto found = std::make_shared<detail::Line>();
    queue([line, found](Fabric& to) { *found = detail::read_line(to, line); });
    return [this, found] {
      complete();
      return *found;
    };
  }
  void set_deadline(Time deadline) override { fabric_.set_deadline(deadline); }
  void expedite() override {
    complete();
    expedited_ = &scheduler_.current();
  }

 private:
  bool expedited() const { return &scheduler_.current() == expedited_; }

  void queue(auto access) {
    if (expedited()) return access(fabric_);
    outbox_->add([access = std::move(access), &fabric = fabric_] { access(fabric); });
  }

  // The heartbeat has a connection of its own. It also sends off what an idle thread left, without waiting.
  void send() {
    if (!expedited()) {
      if (outbox_->stagnant()) scheduler_.sleep_until(scheduler_.now() + round_trip_);
      outbox_->send().value();
    } else if (outbox_->stagnant()) {
      scheduler_.start("outbox", scheduler_.now(), [outbox = outbox_] { std::ignore = outbox->send(); });
    }
  }

  Scheduler& scheduler_;
  const Duration round_trip_;
  const std::shared_ptr<Outbox> outbox_;
  Fabric& fabric_;
  const Thread* expedited_ = nullptr;
};

}  // namespace

std::unique_ptr<Fabric> with_outbox(Core& core, std::unique_ptr<Fabric> fabric) {
  return std::make_unique<QueueingFabric>(core, std::move(fabric));
}

}  // namespace fablock::sim
