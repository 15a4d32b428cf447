#include "capacity/write_behind.hpp"

#include <utility>

#include "catalogue/erase.hpp"
#include "fabric/bulk.hpp"
#include "platform/interruption.hpp"
#include "platform/memory.hpp"

namespace fablock::detail {
namespace {

constexpr std::size_t kBatchBytes = 256 << 10;
constexpr std::size_t kMostBatches = 4;

}  // namespace

WriteBehind::WriteBehind(Platform& platform, Pool& file, std::function<bool(Duration)> gives_up)
    : platform_(platform),
      file_(file),
      fabric_(in_bulk(file, file.administer())),
      gives_up_(std::move(gives_up)),
      thread_(platform.start_thread("fablock-backup", [this] { run(); })) {}

WriteBehind::~WriteBehind() {
  {
    const std::lock_guard lock(mutex_);
    closed_ = true;
  }
  changed_.raise();
}

void WriteBehind::drain() { hand_over_and_wait(0); }

void WriteBehind::load(Address address, std::span<std::byte> into) {
  drain();
  fabric_->invalidate(address, into.size());
  fabric_->fence();
  fabric_->load(address, into);
}

void WriteBehind::store(Address address, std::span<const std::byte> bytes) {
  if (filling_.bytes.size() >= kBatchBytes) hand_over_and_wait(kMostBatches);
  filling_.bytes.insert(filling_.bytes.end(), bytes.begin(), bytes.end());
  filling_.steps.push_back({{address, address + bytes.size()}, false});
}

void WriteBehind::discard(Address address, std::uint64_t size) {
  if (size != 0) filling_.steps.push_back({{address, address + size}, true});
}

void WriteBehind::hand_over_and_wait(std::size_t most_queued) {
  std::unique_lock lock(mutex_);
  if (!filling_.steps.empty()) {
    queue_.push_back(std::exchange(filling_, {}));
    lock.unlock();
    changed_.raise();
    lock.lock();
  }
  // The looks are counted, so that a pause of this process does not pass for one of the disk.
  for (Duration still{}; !failure_ && queue_.size() > most_queued; lock.lock()) {
    const std::uint32_t ticket = changed_.ticket();
    lock.unlock();
    if (gives_up_(still)) fail(Errc::timeout, "the disk that the backup is written to has stalled");
    const Interruption held_off([] { return false; });
    changed_.wait(ticket, platform_.now() + Interruption::kPeriod);
    still = changed_.ticket() == ticket ? still + Interruption::kPeriod : Duration{};
  }
  if (failure_) throw Error(*failure_);
}

void WriteBehind::run() {
  for (std::unique_lock lock(mutex_); !closed_ && !failure_; lock.lock()) {
    const std::uint32_t ticket = changed_.ticket();
    const Steps* const batch = queue_.empty() ? nullptr : &queue_.front();
    lock.unlock();
    if (batch == nullptr) {
      changed_.wait(ticket, kNever);
      continue;
    }
    const Result<> written = attempt_in_memory([&] { write(*batch); });
    lock.lock();
    queue_.pop_front();
    if (!written) failure_ = written.error();
    lock.unlock();
    changed_.raise();
  }
}

void WriteBehind::write(const Steps& batch) {
  std::span<const std::byte> bytes = batch.bytes;
  for (const auto& [range, erases] : batch.steps) {
    const std::size_t size = range.end - range.begin;
    if (erases) {
      erase(file_, *fabric_, range);
    } else {
      fabric_->refresh_edges(range);
      fabric_->store(range.begin, bytes.first(size));
      fabric_->flush(range.begin, size);
      bytes = bytes.subspan(size);
    }
    fabric_->fence();
  }
  fabric_->complete();
}

}  // namespace fablock::detail
