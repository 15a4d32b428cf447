#include "fabric/direct/seated_fabric.hpp"

#include <pthread.h>

#include "fabric/file/holes.hpp"
#include "fabric/lines.hpp"
#include "fabric/processor.hpp"
#include "platform/fail.hpp"

namespace fablock::detail {
namespace {

// For the whole process, because a life may be revoked through another Pool than the one that attached it.
std::atomic<std::uint32_t>& stores_under_way(Seat seat) {
  static std::array<std::atomic<std::uint32_t>, kMaxPeers> counts{};
  [[maybe_unused]] static const int reset_in_children = pthread_atfork(nullptr, nullptr, [] {
    for (auto& count : counts) count = 0;
  });
  return counts[seat];
}

class StoreUnderWay {
 public:
  explicit StoreUnderWay(Seat seat) : count_(stores_under_way(seat)) { ++count_; }
  StoreUnderWay(const StoreUnderWay&) = delete;
  ~StoreUnderWay() { --count_; }

 private:
  std::atomic<std::uint32_t>& count_;
};

}  // namespace

SeatedFabric::~SeatedFabric() {
  if (!fork_check_.forked()) std::ignore = attempt([&] { board_.detach(seat_, life_); });
}

// The flush and the fence are inside, so nothing is left on its way to the memory when the note and the count
// say so.
void SeatedFabric::store(Address address, std::span<const std::byte> bytes) {
  std::byte* const start = reach(address, bytes.size(), Intent::write).data();
  const StoreUnderWay under_way(seat_);
  for_each_part<OpenStores::kMostBytes>(
      address, bytes, [&](Address unit, std::size_t offset, std::span<const std::byte> part) {
        if (closed()) return;
        std::byte* const to = start + (unit + offset - address);
        const OpenStores::Note note(board_.open_stores(seat_), unit + offset, part.size());
        processor_store(to, part);
        processor_flush({to, part.size()});
        processor_fence();
      });
  file_.count_write(seat_);
}

// Each store has flushed itself.
void SeatedFabric::flush(Address address, std::size_t size) { reach(address, size, Intent::read); }

// A process is not seen to exit while it is in a system call.
void SeatedFabric::discard(Address address, std::uint64_t size) {
  fork_check_.require_same_process();
  require_inside(file_.spec().size(), address, size);
  discard_in(file_.medium(), *this, {address, address + size}, [&](AddressRange pages) {
    const StoreUnderWay under_way(seat_);
    return closed() || file_.punch(pages);
  });
}

bool SeatedFabric::quiet(Seat seat) { return stores_under_way(seat) == 0; }

void SeatedFabric::check_access() {
  if (closed()) fail(Errc::revoked, "life ", life_, " of seat ", seat_, " is revoked");
  file_.require_present(Errc::revoked);
}

bool SeatedFabric::closed() {
  if (board_.closed_here(seat_, life_)) closed_ = true;
  return closed_;
}

}  // namespace fablock::detail
