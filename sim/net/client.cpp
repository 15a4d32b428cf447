#include "sim/net/client.hpp"

#include "fabric/batch_stream.hpp"
#include "fabric/lines.hpp"
#include "fabric/word/client.hpp"
#include "fabric/word/word_pool.hpp"
#include "sim/net/servers.hpp"

namespace fablock::sim {
namespace {

using detail::Fabric;
using detail::fail;
using detail::Revocation;

// What queueing an access costs its caller.
constexpr Duration kAccessTime{100};

// A killed process's links take this for a refusal, and so end every wait.
void require_alive(const Process& process, Errc code) {
  if (!process.alive()) fail(code, "this process has been killed");
}

class SimulatedSocket final : public detail::Socket {
 public:
  SimulatedSocket(const Process& process, std::shared_ptr<End> end, detail::Signal& ready, History* history)
      : process_(process), end_(std::move(end)) {
    if (history != nullptr) tap_.emplace(*history);
    end_->on_change = [&ready] { ready.raise(); };
  }
  ~SimulatedSocket() override { end_->close(); }

  std::size_t send(View bytes) override {
    if (tap_) tap_->sent(bytes);
    if (process_.alive()) end_->send(bytes);
    return bytes.size();
  }
  View receive() override {
    require_alive(process_, Errc::refused);
    arrived_ = end_->take_arrived();
    if (arrived_.empty() && end_->broken()) fail(Errc::unavailable, "the connection was closed");
    if (tap_) tap_->received(arrived_);
    return arrived_;
  }

 private:
  const Process& process_;
  const std::shared_ptr<End> end_;
  Bytes arrived_;
  std::optional<History::Tap> tap_;
};

class SimulatedNetwork final : public detail::Network {
 public:
  SimulatedNetwork(Core& core, const Process& process) : core_(core), process_(process) {}

  std::unique_ptr<detail::Socket> connect(const detail::HostAndPort& address, std::size_t /*choice*/,
                                          detail::Signal& ready) override {
    require_alive(process_, Errc::refused);
    auto end = core_.servers->wires().connect(process_.number(), address.host + ":" + address.port);
    return std::make_unique<SimulatedSocket>(process_, std::move(end), ready, core_.servers->history());
  }

 private:
  Core& core_;
  const Process& process_;
};

class SteppedFabric final : public Fabric {
 public:
  SteppedFabric(Core& core, Process& process, std::shared_ptr<detail::Pool> pool,
                std::unique_ptr<Fabric> fabric)
      : core_(core), process_(process), pool_(std::move(pool)), fabric_(std::move(fabric)) {}
  ~SteppedFabric() override {
    if (!process_.alive()) fabric_->shut();
  }

  void load(Address address, std::span<std::byte> into) override {
    wait([&] { fabric_->load(address, into); });
  }
  void store(Address address, std::span<const std::byte> bytes) override {
    if (step(Step::store, address, bytes.size())) fabric_->store(address, bytes);
  }
  void discard(Address address, std::uint64_t size) override {
    if (step(Step::store, address, kLineBytes)) fabric_->discard(address, size);
  }
  void reserve(Address address, std::size_t size) override {
    if (process_.alive()) fabric_->reserve(address, size);
  }
  void flush(Address address, std::size_t size) override { fabric_->flush(address, size); }
  void invalidate(Address address, std::size_t size) override {
    if (step(Step::read, address, size)) fabric_->invalidate(address, size);
  }
  void fence() override { fabric_->fence(); }
  void dispatch() override {
    if (process_.alive()) fabric_->dispatch();
  }
  void complete() override {
    wait([&] { fabric_->complete(); });
  }
  void secure(Address line) override { fabric_->secure(line); }
  detail::LateLine read_later(Address line) override {
    if (!step(Step::read, line, kLineBytes)) require_alive(process_, Errc::revoked);
    return [this, late = fabric_->read_later(line)] {
      detail::Line found;
      wait([&] { found = late(); });
      return found;
    };
  }
  void set_deadline(Time deadline) override {
    core_.scheduler.current().pool_deadline = deadline;
    fabric_->set_deadline(deadline);
  }
  Time deadline() const override { return fabric_->deadline(); }
  detail::Stripes followed() override { return fabric_->followed(); }
  void follow(detail::Stripes stripes) override { fabric_->follow(stripes); }
  void catch_up(Address address) override {
    if (process_.alive()) fabric_->catch_up(address);
  }
  bool heartbeat_unanswered() const override { return fabric_->heartbeat_unanswered(); }
  bool write_unanswered(std::uint32_t stripe) const override { return fabric_->write_unanswered(stripe); }
  void expedite() override { fabric_->expedite(); }
  void shut() override { fabric_->shut(); }
  std::string trouble() const override { return fabric_->trouble(); }
  std::shared_ptr<detail::BatchStream> own_stream(std::uint32_t stripe, detail::StreamKind kind) override {
    return std::make_shared<SteppedStream>(*this, stripe, fabric_->own_stream(stripe, kind));
  }

 private:
  static constexpr std::size_t kLineBytes = detail::kLineBytes;

  // Each access is a step. A process that dies at one has sent nothing of the batch.
  class SteppedStream final : public detail::BatchStream {
   public:
    SteppedStream(SteppedFabric& owner, std::uint32_t stripe, std::shared_ptr<BatchStream> stream)
        : BatchStream(stripe), owner_(owner), stream_(std::move(stream)) {}

    detail::BatchTicket post(detail::AccessBatch& batch,
                             std::span<const detail::BatchTicket> after) override {
      for (const detail::AccessBatch::Item& item : batch.items())
        owner_.step(item.writes ? Step::store : Step::read, item.address, item.size);
      require_alive(owner_.process_, Errc::revoked);
      return stream_->post(batch, after);
    }
    detail::WaitEnd reserve(const detail::AccessBatch& batch, const detail::WaitPolicy& policy) override {
      require_alive(owner_.process_, Errc::revoked);
      return stream_->reserve(batch, policy);
    }
    detail::StartName server_term() const override { return stream_->server_term(); }

   private:
    SteppedFabric& owner_;
    const std::shared_ptr<BatchStream> stream_;
  };

  // False if the process is dead.
  bool step(Step::Kind kind, Address address, std::size_t size) {
    const detail::LineRange lines(address, size);
    core_.scheduler.current().accesses += (lines.end - lines.first) / kLineBytes;
    process_.spend(kAccessTime);
    process_.step({kind, lines.first});
    if (kind == Step::read) core_.scheduler.current().requested_at = core_.scheduler.now();
    return process_.alive();
  }

  template <class Call>
  void wait(Call call) {
    process_.spend(kAccessTime);
    require_alive(process_, Errc::revoked);
    const Result<> in_time = detail::attempt([&] { core_.maybe_time_out(); });
    // If an invalidation of this fabric owes a timeout, the client gives its own, from a load of nothing.
    if (!in_time) fabric_->load(0, {});
    in_time.value();
    call();
    require_alive(process_, Errc::revoked);
  }

  Core& core_;
  Process& process_;
  const std::shared_ptr<detail::Pool> pool_;  // As with shared memory, a test need not keep it.
  const std::unique_ptr<Fabric> fabric_;
};

class SteppedPool final : public detail::Pool, public std::enable_shared_from_this<SteppedPool> {
 public:
  SteppedPool(Core& core, Process& process) : core_(core), process_(process), network_(core, process) {
    call([&] { pool_ = detail::word::open_pool(process.platform(), network_, core.servers->url(), {}); });
  }

  const detail::PoolSpec& spec() const override { return pool_->spec(); }
  detail::Costs costs() const override { return pool_->costs(); }
  Time recovered_at() const override { return pool_->recovered_at(); }
  void note_crowd(int factor) override { pool_->note_crowd(factor); }
  void note_quiet(bool quiet) override { pool_->note_quiet(quiet); }
  std::uint64_t start_name() const override {
    return pool_->start_name() + (core_.options.wild_starts ? process_.number() : 0);
  }
  bool silent_for(std::uint32_t stripe, Duration length) const override {
    return pool_->silent_for(stripe, length);
  }
  Duration answering_for(std::uint32_t stripe) override { return pool_->answering_for(stripe); }

  bool has_standby_steward(std::uint32_t stripe) const override { return pool_->has_standby_steward(stripe); }
  bool has_office_seats(std::uint32_t stripe) const override {
    return core_.options.office_seats && pool_->has_office_seats(stripe);
  }
  std::unique_ptr<Fabric> attach(Seat seat, Life life) override {
    spec().require_seats(seat);
    call([&] { process_.attached({seat, life}); });
    return seat < core_.options.foreign_seats || lacks(seat) ? nullptr : stepped(pool_->attach(seat, life));
  }
  std::unique_ptr<Fabric> observe() override { return stepped(pool_->observe()); }
  std::unique_ptr<Fabric> administer() override { return stepped(pool_->administer()); }

  detail::AddressRange next_written(detail::AddressRange within) override {
    call([&] { within = pool_->next_written(within); });
    return within;
  }
  void revoke(Seat seat, Revocation revocation) override {
    call([&] { pool_->revoke(seat, revocation); });
  }
  void post_revocation(Seat seat, Revocation revocation) override {
    call([&] { pool_->post_revocation(seat, revocation); });
  }
  void read_revocations(Seat first, std::span<Revocation> into) override {
    call([&] { pool_->read_revocations(first, into); });
  }
  void read_revocations_on(std::uint32_t stripe, Seat first, std::span<Revocation> into) override {
    call([&] { pool_->read_revocations_on(stripe, first, into); });
  }
  std::string revocation_obstacle(Seat seat) override { return pool_->revocation_obstacle(seat); }

  detail::word::WordPool& served() { return dynamic_cast<detail::word::WordPool&>(*pool_); }

 private:
  std::unique_ptr<Fabric> stepped(std::unique_ptr<Fabric> fabric) {
    return std::make_unique<SteppedFabric>(core_, process_, shared_from_this(), std::move(fabric));
  }

  template <class Call>
  void call(Call call) {
    ++core_.scheduler.current().accesses;
    process_.spend(kAccessTime);
    process_.step({Step::control, 0});
    require_alive(process_, Errc::unavailable);
    const Result<> result = detail::attempt(call);
    require_alive(process_, Errc::unavailable);
    result.value();
  }

  Core& core_;
  Process& process_;
  SimulatedNetwork network_;
  std::shared_ptr<detail::Pool> pool_;
};

}  // namespace

std::shared_ptr<detail::Pool> open_served_pool(Core& core, Process& process) {
  return std::make_shared<SteppedPool>(core, process);
}

void expect_leader(detail::Pool& pool, std::uint32_t stripe, const std::string& address) {
  dynamic_cast<SteppedPool&>(pool).served().expect_leader(stripe, address);
}

}  // namespace fablock::sim
