#include "server/machine/held_mirror.hpp"

#include <cmath>

namespace fablock::detail::server::machine {

HeldMirror::HeldMirror(word::ServerOptions options, mirror::MirrorOptions its,
                       std::shared_ptr<word::ServerProcess> process) {
  its.on_placed = [this] { is_placed_ = true; };
  options.make_consensus = [this, its](EventLoop& loop, Network& network, Disk& disk, StoreOptions store) {
    store.note_append = [this, also = store.note_append](const Entry& entry) {
      logged_bytes_ += entry.payload->size();
      if (also) also(entry);
    };
    auto made = std::make_unique<mirror::Mirror>(loop, network, disk, store, its);
    mirror_ = made.get();
    note_status();
    return made;
  };
  server_.emplace(options, std::move(process));
}

std::future<void> HeldMirror::post(std::function<void(mirror::Mirror&)> step) {
  const auto done = std::make_shared<std::promise<void>>();
  std::future<void> result = done->get_future();
  server_->post([this, done, step = std::move(step)] {
    step(*mirror_);
    done->set_value();
  });
  return result;
}

void HeldMirror::note_status() {
  constexpr double kSecondsRemembered = 5;
  const Time now = std::chrono::steady_clock::now();
  const std::chrono::duration<double> passed = now - std::exchange(looked_, now);
  bytes_a_second_ = bytes_a_second_ * std::exp(-passed.count() / kSecondsRemembered) +
                    static_cast<double>(std::exchange(logged_bytes_, 0)) / kSecondsRemembered;
  mirror::Status status = mirror_->status();
  if (status.numbers.report.standing == mirror::Standing::stopped) is_replaced_ = mirror_->give_way({});
  const std::lock_guard lock(mutex_);
  latest_.status = std::move(status);
  latest_.bytes_a_second = static_cast<std::uint64_t>(bytes_a_second_);
}

std::future<void> HeldMirror::look(RemoteMachine::Measure measure) {
  const auto done = std::make_shared<std::promise<void>>();
  std::future<void> result = done->get_future();
  server_->post([this, done, measure] {
    note_status();
    if (measure == RemoteMachine::Measure::no || looked_ < next_measure_ || !mirror_->replica().has_log())
      return done->set_value();
    next_measure_ = Time::max();
    mirror_->replica().store().measure([this, done, began = looked_](std::optional<Size> size) {
      // It holds up checkpoints, so however often callers ask, it gets only a small part of the time.
      const Time now = std::chrono::steady_clock::now();
      next_measure_ = now + 20 * (now - began);
      if (const std::lock_guard lock(mutex_); size)
        latest_.stored_bytes = (size->in_file + size->to_come) * kPageBytes;
      done->set_value();
    });
  });
  return result;
}

Listing::Entry HeldMirror::latest() const {
  const std::lock_guard lock(mutex_);
  return latest_;
}

}  // namespace fablock::detail::server::machine
