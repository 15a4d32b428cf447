#include "sim/net/wires.hpp"

#include <algorithm>

namespace fablock::sim {
namespace {

// Each packet costs its machine a system call.
constexpr Duration kPacketTime{2000};
constexpr std::chrono::microseconds kLoopbackTrip{50};

void tell(const End& end) {
  if (end.on_change) end.on_change();
}

}  // namespace

void End::send(View bytes) {
  if (!closed_ && !broken_) wires_.transmit(*this, Packet::data, bytes);
}

void End::close() {
  on_change = nullptr;
  if (!std::exchange(closed_, true) && other_) wires_.transmit(*this, Packet::close);
}

Wires::Wires(Core& core, Duration round_trip)
    : core_(core),
      round_trip_(round_trip),
      thread_(core.scheduler.start("network", core.scheduler.now(), [this] {
        Scheduler& scheduler = core_.scheduler;
        while (!stopped_) {
          if (events_.empty() || events_.begin()->first > scheduler.now()) {
            scheduler.park(events_.empty() ? kNever : events_.begin()->first);
          } else {
            scheduler.run(std::move(events_.extract(events_.begin()).mapped()));
          }
        }
      })) {
  thread_.of_library = true;
}

void Wires::stop() {
  stopped_ = true;
  core_.scheduler.wake(thread_);
  core_.scheduler.join(thread_);
  for (const auto& [machine, ends] : ends_) reset(machine, true);
  events_.clear();
}

void Wires::at(Time time, std::function<void()> event) {
  if (stopped_) return;
  const auto added = events_.emplace(std::max(time, core_.scheduler.now()), std::move(event));
  if (added == events_.begin() && &core_.scheduler.current() != &thread_) core_.scheduler.wake(thread_, time);
}

void Wires::listen(const std::string& address, Machine machine, Accept accept) {
  listeners_.insert_or_assign(address, Listener{machine, std::move(accept)});
}

std::shared_ptr<End> Wires::connect(Machine from, const std::string& address) {
  ++calls_[from];
  std::shared_ptr<End> caller = make_end(from);
  const auto listener = listeners_.find(address);
  caller->broken_ = listener == listeners_.end();
  if (caller->broken_) return caller;
  caller->other_ = make_end(listener->second.machine);
  caller->other_->other_ = caller;
  transmit(*caller, End::Packet::open, std::as_bytes(std::span(address)));
  return caller;
}

void Wires::cut(Machine from, Machine to, Duration duration) {
  cuts_.push_back({from, to, core_.scheduler.now() + duration});
  at(cuts_.back().until, [this] { release_held(); });
}

void Wires::heal() {
  cuts_.clear();
  at(core_.scheduler.now(), [this] { release_held(); });
}

void Wires::reset(Machine machine, bool quietly) {
  for (const std::shared_ptr<End>& end : ends_of(machine)) {
    end->broken_ = true;
    end->leaving_.clear();
    end->bytes_under_way_ = 0;
    if (end->other_ && !quietly) transmit(*end, End::Packet::close);
    if (quietly) end->other_.reset();
    tell(*end);
  }
}

void Wires::rouse(Machine machine) {
  for (const std::shared_ptr<End>& end : ends_of(machine)) tell(*end);
}

std::shared_ptr<End> Wires::make_end(Machine machine) {
  auto end = std::make_shared<End>(*this, machine);
  end->self_ = end;
  std::vector<std::weak_ptr<End>>& all = ends_[machine];
  if (all.size() == all.capacity()) std::erase_if(all, [](const auto& one) { return one.expired(); });
  all.push_back(end);
  return end;
}

std::vector<std::shared_ptr<End>> Wires::ends_of(Machine machine) {
  std::vector<std::shared_ptr<End>> ends;
  for (const std::weak_ptr<End>& one : ends_[machine]) {
    if (std::shared_ptr<End> end = one.lock()) ends.push_back(std::move(end));
  }
  return ends;
}

// Opening takes a round trip more than the bytes behind it would.
void Wires::transmit(End& from, End::Packet::Kind kind, View bytes) {
  ++packets_[{from.machine_, from.other_->machine_}];
  bytes_[from.machine_] += bytes.size();
  Time& sent = sending_until_[from.machine_];
  sent = std::max(sent, core_.scheduler.now()) + kPacketTime +
         byte_time_ * static_cast<Duration::rep>(bytes.size());
  const Duration trip = together_.contains(std::minmax(from.machine_, from.other_->machine_))
                            ? kLoopbackTrip
                            : round_trip_ + distances_[from.machine_] + distances_[from.other_->machine_];
  const Duration way = core_.chance.between(trip / 2, trip * 11 / 20);
  from.leaving_.push_back(
      {kind, sent + way + (kind == End::Packet::open ? trip : Duration{}), {bytes.begin(), bytes.end()}});
  from.bytes_under_way_ += bytes.size();
  if (from.leaving_.size() == 1)
    at(from.leaving_.front().due, [this, end = from.self_.lock()] { carry(end); });
}

void Wires::carry(const std::shared_ptr<End>& from) {
  const Time now = core_.scheduler.now();
  while (!from->leaving_.empty() && from->other_) {
    if (from->leaving_.front().due > now)
      return at(from->leaving_.front().due, [this, from] { carry(from); });
    const auto blocks = [&](const Cut& cut) {
      return cut.until > now && (cut.from == kAnyMachine || cut.from == from->machine_) &&
             (cut.to == kAnyMachine || cut.to == from->other_->machine_);
    };
    if (std::ranges::any_of(cuts_, blocks)) return held_.push_back(from);
    const End::Packet packet = std::move(from->leaving_.front());
    from->leaving_.pop_front();
    from->bytes_under_way_ -= packet.bytes.size();
    deliver(*from, packet);
  }
}

void Wires::deliver(End& from, const End::Packet& packet) {
  const std::shared_ptr<End> to = from.other_;
  switch (packet.kind) {
    case End::Packet::open: {
      const Listener& listener =
          listeners_.at({reinterpret_cast<const char*>(packet.bytes.data()), packet.bytes.size()});
      return listener.accept && !to->broken_ ? listener.accept(to) : to->close();
    }
    case End::Packet::data:
      if (!to->closed_ && !to->broken_) detail::word::put_bytes(to->arrived_, packet.bytes);
      if (from.bytes_under_way_ == 0) tell(from);
      break;
    case End::Packet::close:
      from.other_.reset();
      to->broken_ = true;
      break;
  }
  tell(*to);
}

void Wires::release_held() {
  std::erase_if(cuts_, [&](const Cut& cut) { return cut.until <= core_.scheduler.now(); });
  for (const std::shared_ptr<End>& end : std::exchange(held_, {})) carry(end);
}

}  // namespace fablock::sim
