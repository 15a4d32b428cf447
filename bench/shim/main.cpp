// What the shim's accesses take in a real process, beside what the serial profile charges for them.
#include <fmt/core.h>

#include <algorithm>

#include "fabric/access.hpp"
#include "fabric/locate.hpp"
#include "tests/support/temporary.hpp"

namespace fablock::bench {
namespace {

using namespace detail;

constexpr PoolSpec kSpec{.seats = 1, .stripe_bytes = 1 << 28, .table_bytes = 1 << 20};
constexpr int kRounds = 31;
constexpr int kCallsInARound = 2000;

// The best round, since a busy machine only adds.
void time_access(std::string_view name, std::size_t charge_ns, const std::function<void()>& access) {
  Duration best = Duration::max();
  for (int round = 0; round < kRounds; ++round) {
    const Time start = Time::clock::now();
    for (int call = 0; call < kCallsInARound; ++call) access();
    best = std::min(best, (Time::clock::now() - start) / kCallsInARound);
  }
  fmt::print("{:<24} charged {:>6} ns, takes {:>6} ns\n", name, charge_ns, best.count());
}

void run() {
  const test::TemporaryFolder folder("/dev/shm");
  create_pool(folder.file("pool"), kSpec, false, [](Pool&) {});
  const auto pool = open_pool(folder.file("pool"), {});
  const auto attachment = pool->attach(0, 1);
  Fabric& fabric = *attachment;

  time_access("write a table line", 600, [&] { write_word(fabric, 0, 1); });
  time_access("read a table line", 600, [&] { read_word(fabric, 0); });
  // Data moves on through memory that is in no cache, as a column's does.
  Address next = 0;
  const auto advance = [&](std::size_t size) {
    next = next + 2 * size > kSpec.size() - kSpec.table_bytes ? 0 : next + size;
    return kSpec.table_bytes + next;
  };
  for (const std::size_t size : {65536, 4096, 512, 128}) {
    std::vector<std::byte> bytes(size);
    const std::size_t charge = 600 + 30 * (size / kLineBytes - 1);
    time_access(fmt::format("write {} bytes", size), charge, [&] {
      const Address address = advance(size);
      fabric.store(address, bytes);
      fabric.flush(address, size);
      fabric.fence();
    });
    time_access(fmt::format("read {} bytes", size), charge, [&] {
      const Address address = advance(size);
      fabric.invalidate(address, size);
      fabric.fence();
      fabric.load(address, bytes);
    });
  }
}

}  // namespace
}  // namespace fablock::bench

int main() {
  const auto done = fablock::detail::attempt(fablock::bench::run);
  if (!done) std::puts(done.error().what());
  return done ? 0 : 1;
}
