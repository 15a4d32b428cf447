#include "restore/overlay.hpp"

#include "fabric/bulk.hpp"
#include "fabric/lines.hpp"

namespace fablock::detail {
namespace {

class OverlayFabric final : public Fabric {
 public:
  OverlayFabric(std::unique_ptr<Fabric> under, Patches& patches)
      : under_(std::move(under)), patches_(patches) {}

  void load(Address address, std::span<std::byte> into) override {
    under_->load(address, into);
    patches_.apply(address, into);
  }
  void store(Address address, std::span<const std::byte> bytes) override { patches_.put(address, bytes); }
  void discard(Address address, std::uint64_t size) override {
    patches_.put_zeros({address, address + size});
  }
  void flush(Address /*address*/, std::size_t /*size*/) override {}
  void invalidate(Address address, std::size_t size) override { under_->invalidate(address, size); }
  void fence() override { under_->fence(); }
  void complete() override { under_->complete(); }

 private:
  const std::unique_ptr<Fabric> under_;
  Patches& patches_;
};

}  // namespace

void Patches::put(Address address, std::span<const std::byte> bytes) {
  replace(address + bytes.size(), {address, {bytes.begin(), bytes.end()}});
}

void Patches::put_zeros(AddressRange range) { replace(range.end, {range.begin}); }

void Patches::replace(Address end, Patch patch) {
  if (patch.begin == end) return;
  const std::lock_guard lock(mutex_);
  split_at(patch.begin);
  split_at(end);
  const auto next = by_end_.erase(by_end_.upper_bound(patch.begin), by_end_.upper_bound(end));
  by_end_.emplace_hint(next, end, std::move(patch));
}

void Patches::split_at(Address address) {
  const auto found = by_end_.upper_bound(address);
  if (found == by_end_.end() || found->second.begin >= address) return;
  Patch& later = found->second;
  const auto middle = later.bytes.begin() + (later.bytes.empty() ? 0 : address - later.begin);
  by_end_.emplace_hint(found, address, Patch{later.begin, {later.bytes.begin(), middle}});
  later = {address, {middle, later.bytes.end()}};
}

void Patches::apply(Address address, std::span<std::byte> bytes) const {
  const std::lock_guard lock(mutex_);
  const Address end = address + bytes.size();
  for (auto next = by_end_.upper_bound(address); next != by_end_.end() && next->second.begin < end; ++next) {
    const Patch& patch = next->second;
    const Address from = std::max(address, patch.begin);
    const std::span part = bytes.subspan(from - address, std::min(end, next->first) - from);
    if (patch.bytes.empty()) {
      std::ranges::fill(part, std::byte{0});
    } else {
      std::ranges::copy(std::span(patch.bytes).subspan(from - patch.begin, part.size()), part.begin());
    }
  }
}

AddressRange Patches::next_written(AddressRange within) const {
  const std::lock_guard lock(mutex_);
  for (auto next = by_end_.upper_bound(within.begin);
       next != by_end_.end() && next->second.begin < within.end; ++next) {
    if (next->second.bytes.empty()) continue;
    const LineRange lines(next->second.begin, next->second.bytes.size());
    return {std::max(lines.first, within.begin), std::min(lines.end, within.end)};
  }
  return {within.end, within.end};
}

std::unique_ptr<Fabric> OverlayPool::administer() {
  return std::make_unique<OverlayFabric>(in_bulk(under_, under_.observe()), patches_);
}

AddressRange OverlayPool::next_written(AddressRange within) {
  const AddressRange stored = under_.next_written(within);
  const AddressRange patched = patches_.next_written({within.begin, stored.begin});
  return patched.begin < patched.end ? patched : stored;
}

void OverlayPool::revoke(Seat /*seat*/, Revocation /*revocation*/) {
  fail(Errc::invalid_argument, "an overlay has no lives to revoke");
}

}  // namespace fablock::detail
