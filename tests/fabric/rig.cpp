#include "tests/fabric/rig.hpp"

#include <deque>
#include <random>

#include "fabric/locate.hpp"
#include "platform/system.hpp"
#include "server/mirror/servers.hpp"
#include "sim/net/servers.hpp"
#include "sim/world.hpp"
#include "tests/server/interleaver.hpp"
#include "tests/server/proxy.hpp"
#include "tests/support/child.hpp"
#include "tests/support/temporary.hpp"
#include "wire/url.hpp"

namespace fablock::test {
namespace {

namespace mirror = server::mirror;

class FileRig : public Rig {
 public:
  explicit FileRig(Backend backend) : backend_(backend) {}

  void make_pool(const PoolSpec& spec) override {
    PoolSpec chosen = spec;
    chosen.backend = backend_;
    create_pool(path_, chosen, false, [](Pool&) {});
  }

  void format(const FormatOptions& options) override {
    FormatOptions chosen = options;
    chosen.backend = backend_;
    Table::format(path_, chosen).value();
  }

  Site new_site() override {
    const std::string name = region();
    return {system_platform(), [name] { return open_pool(name, {}); }, [name] { return Table::open(name); }};
  }

 protected:
  virtual std::string region() { return path_; }

 private:
  Backend backend_;
  TemporaryFolder folder_;
  std::string path_ = folder_.file("region");
};

class ServedRig : public FileRig {
 public:
  explicit ServedRig(bool interleave) : FileRig(Backend::shim), interleave_(interleave) {}

 protected:
  std::string region() override {
    if (!servers_) {
      servers_.emplace(word::ServerOptions{.region = FileRig::region(), .memory = true});
      if (interleave_) interleaver_.emplace(servers_->url());
    }
    return interleaver_ ? interleaver_->url() : servers_->url();
  }

 private:
  bool interleave_;
  std::optional<word::LocalServers> servers_;
  std::optional<Interleaver> interleaver_;
};

class ProxiedRig : public ServedRig {
 public:
  ProxiedRig() : ServedRig(false) {}

  bool has_faults() const override { return true; }
  void cut(std::uint32_t stripe, Cut what) override {
    proxies_[stripe].cut(what == Cut::requests ? Proxy::kToServer : Proxy::kToClient);
  }
  void heal() override { std::ranges::for_each(proxies_, &Proxy::heal); }
  void break_connections() override { std::ranges::for_each(proxies_, &Proxy::reset); }

 private:
  std::string region() override {
    if (!proxies_.empty()) return ServedRig::region();
    std::string url;
    for (const std::vector<std::string>& stripe : word::parse_url(ServedRig::region()))
      url += (url.empty() ? "tcp://" : ",") + proxies_.emplace_back(stripe.front()).address();
    return url;
  }

  std::deque<Proxy> proxies_;
};

class MirroredRig : public FileRig {
 public:
  MirroredRig() : FileRig(Backend::shim) {}

 private:
  std::string region() override {
    if (ports_) return ports_->url();
    const std::uint32_t stripes = word::count_stripes(FileRig::region());
    const std::string& url = ports_.emplace(stripes).url();
    const auto note_lead = [this](std::uint32_t stripe, auto /*term*/) { led_ |= 1U << stripe; };
    for (mirror::Number number = 0; number < mirror::kMirrors; ++number) {
      const word::ServerOptions options{
          .region = mirror::local_file(FileRig::region(), number), .listen = "", .memory = true};
      mirror::await_file(options, {url, number}, [] { return false; });
      mirrors_.emplace_back(options, mirror::Place{url, number}, note_lead);
    }
    // An opener waits only seconds for a leader, and busy cores can make the founding take longer.
    if (!eventually([&] { return led_ == (1U << stripes) - 1; })) fail(Errc::unavailable, "no mirror leads");
    return url;
  }

  std::atomic<unsigned> led_ = 0;  // A bit for each stripe.
  std::optional<mirror::LocalPorts> ports_;
  std::deque<mirror::MirrorServers> mirrors_;
};

class SimulatedRig : public Rig {
 public:
  explicit SimulatedRig(const sim::WorldOptions& options = {}) : world_(options) {}

  void make_pool(const PoolSpec& spec) override { world_.make_pool(timed(spec)); }
  void format(const FormatOptions& options) override { world_.format(timed(options)); }

  Site new_site() override {
    sim::Process& process = world_.start_process();
    if (!first_) first_ = process.number();
    return {process.platform(), [&process] { return process.pool(); }, [&process] { return process.open(); }};
  }

  bool has_faults() const override { return world_.options().servers.has_value(); }
  void cut(std::uint32_t stripe, Cut what) override {
    if (!has_faults()) return;
    const sim::Machine server = world_.servers().server(stripe).machine();
    what == Cut::requests ? wires().cut(*first_, server, 1h) : wires().cut(server, *first_, 1h);
  }
  void heal() override {
    if (has_faults()) wires().heal();
  }
  void break_connections() override {
    if (has_faults()) wires().reset(*first_);
    heal();
  }

 private:
  sim::Wires& wires() { return world_.servers().wires(); }

  // Simulated threads interleave only where time passes.
  template <class Options>
  static Options timed(Options options) {
    options.profile = Profile::serial;
    return options;
  }

  sim::World world_;
  std::optional<sim::Machine> first_;
};

}  // namespace

std::vector<std::string> rig_names() {
  return {"mapped", "direct", "simulated", "served", "served_interleaved", "served_mirrored"};
}

std::vector<std::string> faulty_rig_names() { return {"served_proxied", "simulated_served"}; }

std::unique_ptr<Rig> make_rig(const std::string& name) {
  if (name == "served_proxied") return std::make_unique<ProxiedRig>();
  if (name == "simulated_served")
    return std::make_unique<SimulatedRig>(sim::WorldOptions{.servers = sim::ServerOptions{}});
  if (name == "simulated_mirrored")
    return std::make_unique<SimulatedRig>(sim::WorldOptions{.servers = sim::ServerOptions{.mirrors = 3}});
  if (name == "simulated") return std::make_unique<SimulatedRig>();
  if (name == "served_mirrored") return std::make_unique<MirroredRig>();
  if (name.starts_with("served")) return std::make_unique<ServedRig>(name == "served_interleaved");
  return std::make_unique<FileRig>(name == "direct" ? Backend::direct : Backend::shim);
}

void Conformance::together(unsigned count, const std::function<void(Site&, unsigned)>& body) {
  std::deque<Site> sites;
  std::vector<std::unique_ptr<Activity>> threads;
  for (unsigned index = 0; index < count; ++index) {
    Site& site = sites.emplace_back(rig_->new_site());
    threads.push_back(site.platform.start_thread("test", [&site, &body, index] {
      const Result<> result = attempt([&] { body(site, index); });
      EXPECT_TRUE(result) << result.error().what();
    }));
  }
}

bool await(Platform& platform, const std::function<bool()>& condition) {
  const Time deadline = platform.now() + 60s;
  while (!condition()) {
    if (platform.now() > deadline) return false;
    platform.sleep_until(platform.now() + 50us);
  }
  return true;
}

void revoke_fully(Platform& platform, Pool& pool, Seat seat, const Revocation& revocation) {
  const bool completed = await(platform, [&] {
    pool.revoke(seat, revocation);
    return pool.revoked_through(seat) >= revocation.life;
  });
  ASSERT_TRUE(completed) << pool.revocation_obstacle(seat);
}

std::vector<std::byte> pattern(std::size_t size, unsigned seed) {
  std::minstd_rand generator(seed + 1);
  std::vector<std::byte> bytes(size);
  for (std::byte& byte : bytes) byte = static_cast<std::byte>(generator() >> 8);
  return bytes;
}

}  // namespace fablock::test
