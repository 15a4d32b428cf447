#include "tests/fabric/rig.hpp"

#include <deque>
#include <random>

#include "fabric/locate.hpp"
#include "platform/system.hpp"
#include "server/mirror/servers.hpp"
#include "sim/world.hpp"
#include "tests/server/interleaver.hpp"
#include "tests/support/temporary.hpp"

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

 private:
  std::string region() override {
    if (!servers_) {
      servers_.emplace(word::ServerOptions{.region = FileRig::region(), .memory = true});
      if (interleave_) interleaver_.emplace(servers_->url());
    }
    return interleaver_ ? interleaver_->url() : servers_->url();
  }

  bool interleave_;
  std::optional<word::LocalServers> servers_;
  std::optional<Interleaver> interleaver_;
};

class MirroredRig : public FileRig {
 public:
  MirroredRig() : FileRig(Backend::shim) {}

 private:
  std::string region() override {
    if (ports_) return ports_->url();
    const std::string& url = ports_.emplace(word::count_stripes(FileRig::region())).url();
    for (mirror::Number number = 0; number < mirror::kMirrors; ++number) {
      const word::ServerOptions options{
          .region = mirror::local_file(FileRig::region(), number), .listen = "", .memory = true};
      mirror::await_file(options, {url, number}, [] { return false; });
      mirrors_.emplace_back(options, mirror::Place{url, number});
    }
    return url;
  }

  std::optional<mirror::LocalPorts> ports_;
  std::deque<mirror::MirrorServers> mirrors_;
};

class SimulatedRig : public Rig {
 public:
  void make_pool(const PoolSpec& spec) override { world_.make_pool(timed(spec)); }
  void format(const FormatOptions& options) override { world_.format(timed(options)); }

  Site new_site() override {
    sim::Process& process = world_.start_process();
    return {process.platform(), [&process] { return process.pool(); }, [&process] { return process.open(); }};
  }

 private:
  // Simulated threads interleave only where time passes.
  template <class Options>
  static Options timed(Options options) {
    options.profile = Profile::serial;
    return options;
  }

  sim::World world_;
};

}  // namespace

std::vector<std::string> rig_names() {
  return {"mapped", "direct", "simulated", "served", "served_interleaved", "served_mirrored"};
}

std::unique_ptr<Rig> make_rig(const std::string& name) {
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
