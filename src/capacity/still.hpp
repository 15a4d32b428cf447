// Shows some lines of one stripe as they all were at one instant, though their writers never rest. A word
// server takes the reads of one run together, so it is nearly always lucky.
//
// Nobody knows beforehand which lines a copy will read. So a read of one that the still lacks fails, and the
// next still has it.
#pragma once

#include <map>

#include "fabric/fabric.hpp"

namespace fablock::detail {

// Outside show(), it is just the fabric under it. It cannot store.
class Still final : public Fabric {
 public:
  Still(std::unique_ptr<Fabric> live, const PoolSpec& spec) : live_(std::move(live)), spec_(spec) {}

  // Runs each of `reads` on one still of the stripe. False if it could take none that has all they need.
  bool show(std::uint32_t stripe, std::span<const std::function<void()>> reads);

  void load(Address address, std::span<std::byte> into) override;
  void store(Address address, std::span<const std::byte> bytes) override { live_->store(address, bytes); }
  void flush(Address address, std::size_t size) override { live_->flush(address, size); }
  void invalidate(Address address, std::size_t size) override;
  void fence() override { live_->fence(); }
  void dispatch() override { live_->dispatch(); }
  void complete() override { live_->complete(); }
  void secure(Address line) override { live_->secure(line); }
  void set_deadline(Time deadline) override { live_->set_deadline(deadline); }
  Time deadline() const override { return live_->deadline(); }

 private:
  bool shows(Address address) const { return address / spec_.stripe_bytes == shown_; }
  // False if a line changed meanwhile.
  bool take();

  const std::unique_ptr<Fabric> live_;
  const PoolSpec spec_;
  std::optional<std::uint32_t> shown_;
  std::map<Address, std::optional<Line>> lines_;  // Those that are empty were missed.
  bool missed_ = false;
};

}  // namespace fablock::detail
