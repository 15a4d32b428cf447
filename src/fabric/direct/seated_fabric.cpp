#include "fabric/direct/seated_fabric.hpp"

#include <pthread.h>

#include <set>

#include "fabric/file/holes.hpp"
#include "fabric/lines.hpp"
#include "fabric/processor.hpp"
#include "platform/fail.hpp"

namespace fablock::detail {
namespace {

// Of the whole process, because a life may be revoked through another Pool than the one that attached it.
struct Seated {
  std::mutex mutex;
  std::set<const SeatedFabric*> fabrics;
};

Seated& seated() {
  static Seated* const only = [] {
    pthread_atfork([] { seated().mutex.lock(); }, [] { seated().mutex.unlock(); },
                   [] {
                     seated().fabrics.clear();
                     seated().mutex.unlock();
                   });
    return new Seated;
  }();
  return *only;
}

// Before any thread can fork.
[[maybe_unused]] const auto& made_at_load = seated();

thread_local constinit OpenStores::Need need = OpenStores::Need::ordinary;

class StoreUnderWay {
 public:
  explicit StoreUnderWay(std::atomic<std::uint32_t>& count) : count_(count) { ++count_; }
  StoreUnderWay(const StoreUnderWay&) = delete;
  ~StoreUnderWay() { --count_; }

 private:
  std::atomic<std::uint32_t>& count_;
};

}  // namespace

SeatedFabric::SeatedFabric(const PoolFile& file, const HostBoard& board, Seat seat, Life life,
                           std::unique_ptr<Presence> presence)
    : DirectFabric(file),
      file_(file),
      board_(board),
      seat_(seat),
      life_(life),
      presence_(std::move(presence)) {
  const std::scoped_lock lock(seated().mutex);
  seated().fabrics.insert(this);
}

SeatedFabric::~SeatedFabric() {
  if (fork_check_.forked()) return;
  if (!is_repair_life()) std::ignore = attempt([&] { board_.detach(seat_, life_); });
  const std::scoped_lock lock(seated().mutex);
  seated().fabrics.erase(this);
}

// The flush and the fence are inside, so nothing is left on its way to the memory when the note and the count
// say so.
void SeatedFabric::store(Address address, std::span<const std::byte> bytes) {
  std::byte* const start = reach(address, bytes.size());
  const StoreUnderWay under_way(stores_under_way_);
  for_each_part<OpenStores::kMostBytes>(
      address, bytes, [&](Address unit, std::size_t offset, std::span<const std::byte> part) {
        if (closed()) return;
        std::byte* const to = start + (unit + offset - address);
        const OpenStores::Note note(board_.open_stores(seat_), unit + offset, part.size(),
                                    is_repair_life() ? OpenStores::Need::repair : need);
        if (is_repair_life() && board_.read(HostBoard::Stage::requested, seat_).life >= life_) {
          closed_ = true;
          return;
        }
        processor_store(to, part);
        processor_flush({to, part.size()});
        processor_fence();
      });
  file_.count_write(seat_);
}

// Each store has flushed itself.
void SeatedFabric::flush(Address address, std::size_t size) { offset_of(address, size); }

// A process is not seen to exit while it is in a system call.
void SeatedFabric::discard(Address address, std::uint64_t size) {
  fork_check_.require_same_process();
  require_inside(file_.spec().size(), address, size);
  discard_in(file_.medium(), *this, {address, address + size}, [&](AddressRange pages) {
    const StoreUnderWay under_way(stores_under_way_);
    return closed() || file_.punch(pages);
  });
}

void SeatedFabric::expedite() { need = OpenStores::Need::urgent; }

bool SeatedFabric::quiet(const PoolFile& file, Seat seat, Life through) {
  const std::scoped_lock lock(seated().mutex);
  return std::ranges::none_of(seated().fabrics, [&](const SeatedFabric* one) {
    return !one->fork_check_.forked() && one->file_.label().id == file.label().id && one->seat_ == seat &&
           one->life_ <= through && one->stores_under_way_ != 0;
  });
}

bool SeatedFabric::is_here(const PoolFile& file, Seat seat, Life life) {
  const std::scoped_lock lock(seated().mutex);
  return std::ranges::any_of(seated().fabrics, [&](const SeatedFabric* one) {
    return !one->fork_check_.forked() && one->file_.label().id == file.label().id && one->seat_ == seat &&
           one->life_ == life;
  });
}

void SeatedFabric::check_access() {
  if (file_.mapping().lost()) file_.mapping().fail_lost(Errc::revoked);
  if (closed()) fail(Errc::revoked, "life ", life_, " of seat ", seat_, " is revoked");
  file_.require_present(Errc::revoked);
}

bool SeatedFabric::closed() {
  if (board_.closed_here(seat_, life_)) closed_ = true;
  return closed_;
}

}  // namespace fablock::detail
