#include "fabric/mapped/mapped_backing.hpp"

#include <bit>
#include <utility>

#include "fabric/rseq/switch_out.hpp"
#include "fabric/shim/shim_body.hpp"
#include "platform/fail.hpp"
#include "platform/system.hpp"

namespace fablock::detail {
namespace {

// Long enough for another processor to take the line in between.
constexpr Duration kTearGap{40};

}  // namespace

MappedBacking::MappedBacking(const MappedAccess& access)
    : access_(access), map_(access.file.spec()), chance_(system_platform().random()) {}

void MappedBacking::read(Address line, WordMask words, Line& into) {
  const Line mask = map_.is_table(line) ? access_.file.label().line_garbage(line) : Line{};
  access_.file.read_region(line, kLineBytes, [&](std::size_t /*offset*/, std::span<const std::byte> bytes) {
    const auto* memory = reinterpret_cast<const std::uint64_t*>(bytes.data());
    for (std::size_t word = 0; word < into.size(); ++word) {
      if ((words >> word & 1) != 0)
        into[word] = __atomic_load_n(&memory[word], __ATOMIC_ACQUIRE) ^ mask[word];
    }
  });
}

void MappedBacking::write(CacheUser /*writer*/, Address line, WordMask words, const Line& from) {
  auto* memory = reinterpret_cast<std::uint64_t*>(access_.file.reserved(line));
  if (!map_.is_table(line)) return land(memory, words, from);
  Line stored = access_.file.label().line_garbage(line);
  for (std::size_t word = 0; word < stored.size(); ++word) stored[word] ^= from[word];
  land(memory, words, stored);
}

void MappedBacking::land(std::uint64_t* memory, WordMask words, const Line& stored) {
  if (!access_.gate) {
    for (; words != 0; words &= words - 1) {
      const int word = std::countr_zero(words);
      std::atomic_ref(memory[word]).store(stored[word]);
    }
    return;
  }
  if (!std::exchange(in_gate_, true)) thread_ = this_thread_word();
  if (access_.gate->store(thread_, memory, words, stored)) return;
  refused_ = true;
  count(Hazard::refused_write);
}

void MappedBacking::check_access() {
  if (access_.gate && (refused_ || access_.gate->closed())) [[unlikely]] {
    if (access_.file.mapping().lost()) access_.file.mapping().fail_lost(Errc::revoked);
    fail(Errc::revoked, "life ", access_.life, " of seat ", access_.seat, " is revoked");
  }
  access_.file.require_present(access_.gate ? Errc::revoked : Errc::bad_region);
}

void MappedBacking::interleave(bool mid_line) {
  if (mid_line && owed_ != Duration::zero()) stopwatch_.spin_for(kTearGap, owed_);
}

void MappedBacking::charge(Address /*line*/, Duration cost) {
  if (cost == Duration::zero()) return;
  if (owed_ == Duration::zero()) {
    stopwatch_.start();
  } else if (cost >= kFirstLine) {
    stopwatch_.spin_until(
        owed_);  // A line that pays the full price starts only when those before it are done.
  }
  owed_ += cost;
}

void MappedBacking::settle() {
  if (std::exchange(in_gate_, false)) {
    access_.gate->leave();
    access_.file.count_write(access_.seat);
  }
  publish_counts();
  if (owed_ != Duration::zero()) stopwatch_.spin_until(std::exchange(owed_, Duration::zero()));
}

// A linear congruential generator, of which only the top half is random enough.
std::uint32_t MappedBacking::pick(std::uint32_t bound) {
  chance_ = chance_ * 6364136223846793005 + 1442695040888963407;
  return static_cast<std::uint32_t>(((chance_ >> 32) * bound) >> 32);
}

void MappedBacking::count(Hazard hazard) {
  if (access_.observer) return;  // It may have no right to write the file.
  ++counts_[static_cast<std::size_t>(hazard)];
  counted_ |= 1U << static_cast<unsigned>(hazard);
}

void MappedBacking::publish_counts() {
  for (; counted_ != 0; counted_ &= counted_ - 1) {
    const int hazard = std::countr_zero(counted_);
    access_.control.hazards[hazard].fetch_add(std::exchange(counts_[hazard], 0), std::memory_order_relaxed);
  }
}

template class BasicShim<MappedBacking>;

}  // namespace fablock::detail
