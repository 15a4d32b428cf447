// One interface over every back end, so that one conformance suite tests them all.
#pragma once

#include <gmock/gmock.h>

#include "fablock/table.hpp"
#include "fabric/access.hpp"
#include "platform/fail.hpp"

namespace fablock::test {

using namespace std::chrono_literals;
using namespace detail;

inline constexpr Address kData = Address{1} << 20;
inline constexpr PoolSpec kSpec{
    .profile = Profile::free, .seats = 16, .stripe_bytes = std::uint64_t{1} << 28, .table_bytes = kData};

// A place where a peer runs: a simulated process, or its own handles in this one.
struct Site {
  Platform& platform;
  std::function<std::shared_ptr<Pool>()> pool;
  std::function<Result<Table>()> open;
};

class Rig {
 public:
  virtual ~Rig() = default;

  // A test calls one of these two, once.
  virtual void make_pool(const PoolSpec& spec) = 0;
  virtual void format(const FormatOptions& options) = 0;
  virtual Site new_site() = 0;

  // Faults of the network between the first site and the servers. Only the rigs of faulty_rig_names() have
  // them.
  enum class Cut : std::uint8_t { requests, replies };
  virtual bool has_faults() const { return false; }
  virtual void cut(std::uint32_t /*stripe*/, Cut /*what*/) {}
  virtual void heal() {}
  // Loses whatever a cut has held back, and heals.
  virtual void break_connections() {}
};

std::unique_ptr<Rig> make_rig(const std::string& name);
std::vector<std::string> rig_names();
std::vector<std::string> faulty_rig_names();

class Conformance : public testing::TestWithParam<std::string> {
 protected:
  // docs/hardware.md lists the tests that use this.
  static bool direct() { return GetParam() == "direct"; }

  // Runs `body(site, index)` for that many new sites at once.
  void together(unsigned count, const std::function<void(Site&, unsigned)>& body);

  const std::unique_ptr<Rig> rig_ = make_rig(GetParam());
};

inline std::string rig_name(const testing::TestParamInfo<std::string>& info) { return info.param; }

// Polls on the site's own clock. The limit only turns a hang into a failure.
bool await(Platform& platform, const std::function<bool()>& condition);
// Returns once the revocation is complete.
void revoke_fully(Platform& platform, Pool& pool, Seat seat, const Revocation& revocation);

// Ann and Bob, each attached from a site of their own.
class TwoAttached : public Conformance {
 protected:
  explicit TwoAttached(const PoolSpec& spec) {
    rig_->make_pool(spec);
    site_.emplace(rig_->new_site());
    pool_ = site_->pool();
    other_pool_ = rig_->new_site().pool();
    ann_ = pool_->attach(0, 1);
    bob_ = other_pool_->attach(1, 1);
  }

  void revoke(Seat seat, const Revocation& revocation) {
    revoke_fully(site_->platform, *other_pool_, seat, revocation);
  }
  void revoke_ann() { revoke(0, {1, 1, Cause::silent}); }

  std::optional<Site> site_;
  std::shared_ptr<Pool> pool_, other_pool_;
  std::unique_ptr<Fabric> ann_, bob_;
};

inline Line filled(std::uint64_t word) {
  Line line;
  line.fill(word);
  return line;
}

inline void store_line(Fabric& fabric, Address address, const Line& line) {
  fabric.store(address, std::as_bytes(std::span(line)));
}

// Bytes that differ from place to place and from seed to seed.
std::vector<std::byte> pattern(std::size_t size, unsigned seed);

MATCHER_P2(FailsWith, code, words, text("fails with ", name(code), ", saying \"", words, '"')) {
  if (arg) return false;
  *result_listener << name(arg.error().code()) << ": " << arg.error().what();
  return arg.is(code) && std::string_view(arg.error().what()).find(words) != std::string_view::npos;
}

inline auto FailsWith(Errc code) { return FailsWith(code, ""); }  // NOLINT(readability-identifier-naming)

}  // namespace fablock::test
