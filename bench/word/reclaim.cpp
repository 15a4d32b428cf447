// How long it takes, over slow links, to reclaim the domains of peers that were cut off holding them.
#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "bench/word/remote_peer.hpp"
#include "bench/word/stopwatch.hpp"
#include "server/server.hpp"
#include "tests/support/temporary.hpp"

namespace fablock::bench {
namespace {

using namespace detail;
using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
using Peers = std::vector<std::unique_ptr<RemotePeer>>;

struct Settings {
  FormatOptions format{.dead_after = 500ms};
  std::uint32_t victims = 1;
  std::uint32_t survivors = 1;
  std::uint32_t busy = 0;
  double rate = 0;
  double zipf = 0.5;
  unsigned gap_ms = 0;
  unsigned round_trip_us = 2000;
  unsigned rounds = 3;
  bool memory = false;
  bool rejoin = false;
  bool stripe_out = false;

  std::uint32_t held() const { return format.domains - busy; }
};

constexpr std::uint32_t kOutStripe = 1;

// In order of seat. The victims are the first, since those would be the first to sweep.
Peers join(const std::string& url, const Settings& settings) {
  Peers peers(settings.victims + settings.survivors);
  for (auto& peer : peers) peer = std::make_unique<RemotePeer>(url);
  std::ranges::sort(peers, {}, [](const auto& peer) { return peer->identity().seat; });
  return peers;
}

std::vector<Victim> deal_domains(const Peers& peers, const Settings& settings) {
  std::vector<Victim> victims(settings.victims);
  std::vector<std::jthread> takers;
  for (std::uint64_t i = 0; i < victims.size(); ++i) {
    victims[i].identity = peers[i]->identity();
    takers.emplace_back([&, i] {
      const auto first = [&](std::uint64_t victim) { return victim * settings.held() / victims.size(); };
      for (std::uint32_t number = first(i); number < first(i + 1); ++number) {
        peers[i]->hold(number);
        const DomainIndex index = number + 1;
        const bool timed = !settings.stripe_out || index % settings.format.stripes != kOutStripe;
        if (timed) victims[i].held.push_back(index);
      }
    });
  }
  takers.clear();
  return victims;
}

void start_traffic(const Peers& peers, const Settings& settings) {
  Traffic traffic{.first = settings.held(), .end = settings.format.domains, .zipf = settings.zipf};
  traffic.rate_per_worker = settings.rate / static_cast<double>(peers.size() * traffic.workers);
  for (const auto& peer : peers) {
    peer->set_round_trip(std::chrono::microseconds(settings.round_trip_us));
    peer->start_working(traffic);
  }
  std::this_thread::sleep_for(1s);  // For the peers to measure their links.
}

// A stripe can go out only once every revocation is complete, since none completes without it.
void play_stripe_out(const Peers& peers, Stopwatch& stopwatch, std::vector<Victim>& victims) {
  const Time back = Clock::now() + 1s;
  for (const auto& peer : peers) peer->cut_off_from(kOutStripe);
  for (; Clock::now() < back; std::this_thread::sleep_for(1ms)) stopwatch.look(victims);
  for (const auto& peer : peers) peer->heal();
}

void play_faults(const Peers& peers, const Settings& settings, Stopwatch& stopwatch,
                 std::vector<Victim>& victims) {
  const std::jthread cutter([&] {
    for (std::uint32_t i = 0; i < settings.victims; ++i) {
      peers[i]->cut_off();
      victims[i].cut = Clock::now();
      std::this_thread::sleep_for(std::chrono::milliseconds(settings.gap_ms));
    }
  });
  std::vector<bool> healed(victims.size());
  const auto watch_until = [&](auto&& done) {
    for (; !std::ranges::all_of(victims, done); std::this_thread::sleep_for(1ms)) {
      stopwatch.look(victims);
      for (std::size_t i = 0; settings.rejoin && i < victims.size(); ++i) {
        if (victims[i].revoked && !healed[i]) peers[i]->heal();
        healed[i] = victims[i].revoked.has_value();
      }
    }
  };
  watch_until([](const Victim& victim) { return victim.revoked.has_value(); });
  if (settings.stripe_out) play_stripe_out(peers, stopwatch, victims);
  watch_until([](const Victim& victim) { return victim.reclaimed && victim.swept; });
}

using Moment = std::optional<Time> Victim::*;

std::string median_and_worst(const std::vector<Victim>& victims, Moment start, Moment end) {
  std::vector<std::chrono::duration<double, std::milli>> times;
  times.reserve(victims.size());
  for (const Victim& victim : victims) times.emplace_back(*(victim.*end) - *(victim.*start));
  std::ranges::sort(times);
  return fmt::format("{:.0f}/{:.0f}", times[times.size() / 2].count(), times.back().count());
}

void measure(const std::string& url, const Settings& settings) {
  const Peers peers = join(url, settings);
  std::vector<Victim> victims = deal_domains(peers, settings);
  Stopwatch stopwatch(url);
  start_traffic(peers, settings);
  play_faults(peers, settings, stopwatch, victims);
  fmt::print("median/worst ms: {} from cut to revoked, then {} to all reclaimed and {} to marked as swept\n",
             median_and_worst(victims, &Victim::cut, &Victim::revoked),
             median_and_worst(victims, &Victim::revoked, &Victim::reclaimed),
             median_and_worst(victims, &Victim::revoked, &Victim::swept));
  std::fflush(stdout);
  for (const auto& peer : peers) peer->stop_working();
}

void run(const Settings& settings) {
  const test::TemporaryRegion region(settings.format);
  {
    const Table table = region.open();
    for (std::uint32_t number = 0; number < settings.format.domains; ++number)
      table.domain(std::to_string(number)).value();
  }
  const word::LocalServers servers({.region = region.path(), .memory = settings.memory, .threads = 4});
  for (unsigned round = 0; round < settings.rounds; ++round) measure(servers.url(), settings);
}

void check(const Settings& settings) {
  if (settings.victims + settings.survivors > settings.format.peers)
    throw CLI::ValidationError(text("the region has only ", settings.format.peers, " seats"));
  if (settings.busy >= settings.format.domains || (settings.rate > 0 && settings.busy == 0))
    throw CLI::ValidationError("--rate needs some --busy domains, and the victims need the rest");
  if (settings.stripe_out && settings.format.stripes <= kOutStripe)
    throw CLI::ValidationError("--stripe-out needs two --servers");
}

}  // namespace
}  // namespace fablock::bench

int main(int count, char** arguments) {
  fablock::bench::Settings settings;
  CLI::App app("Times the reclaim of cut-off peers' domains over slow links", "fablock-reclaim");
  app.option_defaults()->always_capture_default();
  app.add_option("--domains", settings.format.domains, "The victims hold all that are not busy");
  app.add_option("--busy", settings.busy, "Domains that every peer keeps locking");
  app.add_option("--zipf", settings.zipf, "Their popularity");
  app.add_option("--rate", settings.rate, "Locks of busy domains a second, in all");
  app.add_option("--servers", settings.format.stripes, "Stripes");
  app.add_option("--victims", settings.victims, "Peers that are cut off")->check(CLI::Range(1, 63));
  app.add_option("--survivors", settings.survivors, "Other peers")->check(CLI::Range(1, 63));
  app.add_option("--gap-ms", settings.gap_ms, "Between one victim's cut and the next");
  app.add_option("--round-trip-us", settings.round_trip_us, "Between peers and servers");
  app.add_option("--rounds", settings.rounds, "Measurements");
  app.add_flag("--memory", settings.memory, "Skip the disk");
  app.add_flag("--rejoin", settings.rejoin, "Heal each victim's links once it is revoked");
  app.add_flag("--stripe-out", settings.stripe_out,
               "Cut stripe 1 off for a second after the last revocation, and time the others' domains");
  app.callback([&] { fablock::bench::check(settings); });
  CLI11_PARSE(app, count, arguments);
  fablock::bench::run(settings);
}
