// Makes a fixed number of calls through the word client, for bench/word/count-instructions.
#include <CLI/CLI.hpp>
#include <map>

#include "fablock/column.hpp"
#include "fabric/access.hpp"
#include "fabric/batch_stream.hpp"
#include "fabric/locate.hpp"

namespace fablock::bench {
namespace {

using namespace detail;

constexpr std::size_t kRanges = 1000;  // Of a pass: half are written, and half read.

struct Attached {
  explicit Attached(const std::string& url) : pool(open_pool(url, {})) {}

  Address place(std::size_t range) const { return pool->spec().size() / 2 + range * 4160; }
  static std::size_t size(std::size_t range) { return 8 + range % 25 * 8; }

  const std::shared_ptr<Pool> pool;
  const Seat seat = pool->spec().seats - 1;
  const std::unique_ptr<Fabric> fabric = pool->attach(seat, pool->revoked_through(seat) + 1);
  std::array<std::byte, 200> bytes{};
};

void write_and_read(const std::string& url, std::size_t count) {
  const Attached peer(url);
  for (std::size_t call = 0; call < count; ++call) {
    write_word(*peer.fabric, peer.place(0), call);
    read_word(*peer.fabric, peer.place(0));
  }
}

void pass_by_single_accesses(const std::string& url, std::size_t count) {
  Attached peer(url);
  Fabric& fabric = *peer.fabric;
  for (std::size_t pass = 0; pass < count; ++pass) {
    for (std::size_t range = 0; range < kRanges / 2; ++range) {
      fabric.store(peer.place(range), std::span(peer.bytes).first(peer.size(range)));
      fabric.flush(peer.place(range), peer.size(range));
    }
    fabric.fence();
    for (std::size_t range = kRanges / 2; range < kRanges; ++range)
      fabric.invalidate(peer.place(range), peer.size(range));
    fabric.complete();
    for (std::size_t range = kRanges / 2; range < kRanges; ++range)
      fabric.load(peer.place(range), std::span(peer.bytes).first(peer.size(range)));
  }
}

void pass_by_batches(const std::string& url, std::size_t count) {
  constexpr std::size_t kInFlight = 16;
  Attached peer(url);
  const std::shared_ptr<BatchStream> stream = open_stream(*peer.fabric, 0);
  struct Pass {
    AccessBatch batch;
    BatchTicket ticket{};
    std::vector<ReadSlot> reads{};
  };
  std::vector<Pass> passes;
  while (passes.size() < kInFlight) passes.push_back({AccessBatch(peer.pool->spec(), 0)});
  for (std::size_t number = 0; number < count + kInFlight; ++number) {
    auto& [batch, ticket, reads] = passes[number % kInFlight];
    std::ignore = ticket.wait({});
    for (const ReadSlot& read : reads) std::ranges::copy(batch.result(read), peer.bytes.begin());
    batch.clear();
    reads.clear();
    if (number >= count) continue;
    for (std::size_t range = 0; range < kRanges / 2; ++range)
      batch.write(peer.place(range), std::span(peer.bytes).first(peer.size(range)));
    batch.fence();
    for (std::size_t range = kRanges / 2; range < kRanges; ++range)
      reads.push_back(batch.read(peer.place(range), peer.size(range)));
    ticket = stream->post(batch);
  }
}

void lock_and_unlock(const std::string& url, std::size_t count) {
  const Domain domain = Table::open(url).value().domain("locked").value();
  for (std::size_t call = 0; call < count; ++call) domain.lock().value().unlock().value();
}

void append(const std::string& url, std::size_t count) {
  const Column column(Table::open(url).value().domain("appended").value());
  const std::array<std::byte, 64> row{};
  for (std::size_t call = 0; call < count; ++call) column.append(row).value();
}

}  // namespace
}  // namespace fablock::bench

int main(int count, char** arguments) try {
  using namespace fablock::bench;
  const std::map<std::string, void (*)(const std::string&, std::size_t)> kinds{
      {"write-and-read", write_and_read},
      {"pass", pass_by_single_accesses},
      {"pass-batch", pass_by_batches},
      {"lock", lock_and_unlock},
      {"append", append}};
  std::string url, kind;
  std::size_t calls = 0;
  CLI::App app("Makes calls through a word server, whose region it spoils", "fablock-client-calls");
  app.add_option("url", url)->required();
  app.add_option("kind", kind)->required()->check(CLI::IsMember(kinds));
  app.add_option("calls", calls)->required();
  CLI11_PARSE(app, count, arguments);
  kinds.at(kind)(url, calls);
} catch (const std::exception& error) {
  std::cerr << "fablock-client-calls: " << error.what() << '\n';
  return 1;
}
