#include "fabric/mapped/mapped_fabric.hpp"

#include <atomic>
#include <map>
#include <mutex>
#include <thread>

#include "fabric/file/holes.hpp"
#include "fabric/lines.hpp"
#include "fabric/mapped/hole_puncher.hpp"

namespace fablock::detail {
namespace {

thread_local constinit bool beats = false;

struct ThreadPort {
  ThreadPort(const MappedAccess& access, const PoolSpec& spec)
      : backing(access), shim(spec, cache, backing, 1) {}

  Cache cache;
  MappedBacking backing;
  MappedShim shim;
};

// A detached thread leaves its id to one that never joined it. This orders their uses of a port.
struct IdHandover {
  IdHandover() { threads_ended.load(std::memory_order_acquire); }
  ~IdHandover() { threads_ended.fetch_add(1, std::memory_order_release); }

  static inline std::atomic<std::uint64_t> threads_ended{0};
};

class MappedFabric final : public Fabric {
 public:
  MappedFabric(const MappedAccess& access, Profile profile) : access_(access), spec_(access.file.spec()) {
    spec_.profile = profile;
  }

  void load(Address address, std::span<std::byte> into) override { shim().load(address, into); }
  void flush(Address address, std::size_t size) override { shim().flush(address, size); }
  void invalidate(Address address, std::size_t size) override { shim().invalidate(address, size); }
  void fence() override { shim().fence(); }
  void expedite() override { beats = true; }

  void complete() override {
    shim().complete();
    if (access_.gate) access_.file.prepare_to_confirm(beats);
  }

  // A full disk fails the store, rather than some later write-back.
  void store(Address address, std::span<const std::byte> bytes) override {
    MappedShim& mine = shim_for_storing(address, bytes.size());
    access_.file.region(address, bytes.size(), Intent::write);
    mine.store(address, bytes);
  }

  void reserve(Address address, std::size_t size) override {
    shim_for_storing(address, size);
    access_.file.region(address, size, Intent::write);
  }

  void discard(Address address, std::uint64_t size) override {
    MappedShim& mine = shim_for_storing(address, size);
    const PoolFile& file = access_.file;
    discard_in(file.medium(), *this, {address, address + size}, [&](AddressRange pages) {
      const bool punched =
          access_.gate ? punch_unless_closed(file, *access_.gate, access_.seat, pages) : file.punch(pages);
      if (punched) {
        mine.zeroed_behind(pages);
      } else {
        mine.complete();  // Spares a revoked life the zeros.
      }
      return punched;
    });
  }

 private:
  // Has no destructor, so that a fabric still works while its thread or process is ending.
  struct RecentPort {
    std::uint64_t fabric;
    MappedShim* shim;
  };

  MappedShim& shim() {
    fork_check_.require_same_process();
    static thread_local std::array<RecentPort, 16> recent_ports{};
    RecentPort& recent = recent_ports[id_ % recent_ports.size()];
    if (recent.fabric != id_) recent = {id_, &find_port().shim};
    return *recent.shim;
  }

  MappedShim& shim_for_storing(Address address, std::uint64_t size) {
    if (access_.observer) fail(Errc::invalid_argument, "an observer cannot store");
    require_inside(spec_.size(), address, size);
    return shim();
  }

  // Thread ids are reused, and their ports with them.
  ThreadPort& find_port() {
    static thread_local const IdHandover handover;
    const std::scoped_lock lock(mutex_);
    return ports_.try_emplace(std::this_thread::get_id(), access_, spec_).first->second;
  }

  static std::uint64_t new_id() {
    static std::atomic<std::uint64_t> made{0};
    return ++made;
  }

  const MappedAccess access_;
  PoolSpec spec_;
  const ForkCheck fork_check_;
  const std::uint64_t id_ = new_id();
  std::mutex mutex_;
  std::map<std::thread::id, ThreadPort> ports_;
};

}  // namespace

std::unique_ptr<Fabric> make_mapped_fabric(const MappedAccess& access, Profile profile) {
  return std::make_unique<MappedFabric>(access, profile);
}

bool this_thread_beats() { return beats; }

}  // namespace fablock::detail
