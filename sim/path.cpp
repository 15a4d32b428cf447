#include "sim/path.hpp"

#include <unordered_map>

#include "fabric/shim/shim.hpp"
#include "platform/fail.hpp"
#include "sim/device.hpp"

namespace fablock::sim {
namespace {

using detail::fail;
using detail::Hazard;
using detail::WordMask;

// One thread's shim. An access takes effect in the middle of its time, and a torn one goes on from there.
class Lane final : public detail::Backing {
 public:
  Lane(Core& core, Process& process, const Attachment& attachment, const detail::PoolSpec& spec)
      : core_(core),
        device_(*core.device),
        process_(process),
        attachment_(attachment),
        shim_(spec, attachment.host->cache, *this, attachment.user) {}

  // The shim, for a call that loads, stores or writes back.
  detail::Shim& shim_to(Step::Kind kind) {
    kind_ = kind;
    return shim_;
  }

  void before_store(Address address) {
    line_ = address - address % kLineBytes;
    kind_ = Step::store;
    take_step(Step::store);
  }

  void read(Address line, WordMask words, Line& into) override { device_.memory().read(line, words, into); }
  void write(detail::CacheUser writer, Address line, WordMask words, const Line& from) override {
    device_.write(writer, line, words, from);
  }
  void check_access() override {
    if (attachment_.revoked || attachment_.cut || !process_.alive()) {
      fail(Errc::revoked, "seat ", attachment_.seat, " life ", attachment_.life, " has been revoked");
    }
  }

  void charge(Address line, Duration cost) override {
    const Duration time = core_.vary(cost);
    owed_before_ += owed_after_ + time / 2;
    owed_after_ = time - time / 2;
    line_ = line;
    charged_ = true;
    device_.memory().prefetch(line);
    ++core_.scheduler.current().accesses;
  }

  void interleave(bool mid_line) override {
    if (mid_line) {
      owed_before_ = core_.chance.between(Duration::zero(), owed_after_);
      owed_after_ -= owed_before_;
    }
    process_.spend(std::exchange(owed_before_, {}));
    if (std::exchange(charged_, false)) {
      take_step(kind_ == Step::write ? Step::write : Step::read);
    } else if (mid_line) {
      take_step(Step::words);
    } else {
      before_move();
    }
  }

  void settle() override {
    const Duration owed = std::exchange(owed_before_, {}) + std::exchange(owed_after_, {});
    charged_ = false;
    process_.spend(owed);
    if (!process_.alive()) check_access();
  }

  std::uint32_t pick(std::uint32_t bound) override {
    return static_cast<std::uint32_t>(core_.chance.below(bound));
  }
  bool strikes(Hazard hazard) override {
    return core_.chance.one_in(core_.options.hazard_one_in.value_or(detail::odds_against(hazard)));
  }
  void count(Hazard hazard) override { ++core_.hazards[static_cast<std::size_t>(hazard)]; }

 private:
  void take_step(Step::Kind kind) {
    process_.step({kind, line_});
    before_move();
  }

  // A revoked life must not store into a cache that its neighbours read. A load that has begun goes on.
  void before_move() {
    if (kind_ != Step::read || !process_.alive()) check_access();
    const detail::CachedLine& cached = attachment_.host->cache.place(line_);
    if (cached.address == line_ && cached.dirty != 0 && cached.writer != attachment_.user) {
      attachment_.host->shared_lines.insert(line_);
    }
  }

  Core& core_;
  Device& device_;
  Process& process_;
  const Attachment& attachment_;
  Duration owed_before_{};  // Time to pass before the next move,
  Duration owed_after_{};   // and after it.
  Address line_ = 0;
  Step::Kind kind_ = Step::read;
  bool charged_ = false;
  detail::Shim shim_;
};

// A revoked life learns of it as late as the Fabric interface allows: its stores and fences seem to work.
class SimulatedFabric final : public detail::Fabric {
 public:
  SimulatedFabric(Core& core, Process& process, Role role, Identity identity)
      : core_(core),
        process_(process),
        role_(role),
        spec_(core.device->spec()),
        own_cache_(role == Role::peer ? nullptr : std::make_unique<HostCache>(kUnseatedCacheLines)),
        attachment_(core.device->attach(
            process.number(),
            own_cache_ ? *own_cache_ : core.device->cache_of(process.host(), process.number()),
            own_cache_ ? detail::kNoSeat : identity.seat, identity.life)) {
    if (own_cache_) spec_.profile = Profile::free;
  }
  SimulatedFabric(const SimulatedFabric&) = delete;
  ~SimulatedFabric() override {
    if (own_cache_) attachment_.host = nullptr;
  }

  void load(Address address, std::span<std::byte> into) override {
    core_.maybe_time_out();
    lane().shim_to(Step::read).load(address, into);
    if (core_.timeline.enabled()) record_load(address, into);
  }
  void store(Address address, std::span<const std::byte> bytes) override {
    if (role_ == Role::observer) fail(Errc::invalid_argument, "an observer cannot store");
    if (attachment_.revoked) return lane().count(Hazard::refused_write);
    lane().before_store(address);
    lane().shim_to(Step::store).store(address, bytes);
  }
  // The format of a region for servers discards terabytes, for which a file has holes.
  void discard(Address address, std::uint64_t size) override {
    if (!core_.options.for_servers || role_ != Role::administrator) return Fabric::discard(address, size);
    fence();
    core_.device->memory().discard(address, size);
  }
  void flush(Address address, std::size_t size) override {
    if (has_access()) lane().shim_to(Step::write).flush(address, size);
  }
  void invalidate(Address address, std::size_t size) override {
    core_.scheduler.current().requested_at = core_.scheduler.now();
    drop(address, size);
  }
  void fence() override {
    if (has_access()) lane().shim_to(Step::write).fence();
  }
  void complete() override {
    fence();
    // A task that waits for a network lets the others run.
    if (process_.stated_latency() && core_.scheduler.current().core != nullptr) process_.wait(nullptr, {});
    core_.maybe_time_out();
    lane().check_access();
  }
  // Unlike complete(), it waits for no answer over a network, so it never times out.
  void secure(Address line) override {
    drop(line, kLineBytes);
    fence();
    lane().check_access();
  }
  void set_deadline(Time deadline) override { core_.scheduler.current().pool_deadline = deadline; }
  Time deadline() const override { return core_.scheduler.current().pool_deadline; }

 private:
  static constexpr std::size_t kUnseatedCacheLines = 64;

  bool has_access() const { return !attachment_.revoked && process_.alive(); }

  void drop(Address address, std::size_t size) {
    if (has_access()) lane().shim_to(Step::write).invalidate(address, size);
  }

  Lane& lane() {
    const Thread* thread = &core_.scheduler.current();
    if (thread != last_thread_) {
      last_lane_ = &lanes_.try_emplace(thread, core_, process_, attachment_, spec_).first->second;
      last_thread_ = thread;
    }
    return *last_lane_;
  }

  void record_load(Address address, std::span<const std::byte> bytes) {
    Line contents{};
    std::ranges::copy(bytes.first(std::min(bytes.size(), kLineBytes)),
                      std::as_writable_bytes(std::span(contents)).begin());
    core_.timeline.add(process_.number(), "read ", address, contents);
  }

  Core& core_;
  Process& process_;
  const Role role_;
  detail::PoolSpec spec_;
  const std::unique_ptr<HostCache> own_cache_;
  Attachment& attachment_;
  std::unordered_map<const Thread*, Lane> lanes_;
  const Thread* last_thread_ = nullptr;
  Lane* last_lane_ = nullptr;
};

}  // namespace

std::unique_ptr<detail::Fabric> make_fabric(Core& core, Process& process, Role role, Identity identity) {
  return std::make_unique<SimulatedFabric>(core, process, role, identity);
}

}  // namespace fablock::sim
