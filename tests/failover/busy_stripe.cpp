#include "tests/failover/busy_stripe.hpp"

#include "region/header.hpp"
#include "sim/net/client.hpp"
#include "steward/standby.hpp"
#include "tests/column/scene.hpp"

namespace fablock::test {
namespace {

using detail::Duration;

constexpr Duration kTimeToExecute = 5ms;

}  // namespace

BusyStripe::BusyStripe(const Load& load)
    : world({.seed = load.seed, .servers = load.servers}),
      held_back_(load.held_back),
      columns_(load.columns) {
  world.format({.peers = load.senders + 2, .domains = columns_, .size = 4ULL << 30, .dead_after = 500ms});
  for (std::uint32_t mirror = 0; mirror < hosts_.size(); ++mirror) {
    server(mirror).on_lead = [&host = hosts_.at(mirror)](std::uint64_t term) {
      host.lead = term;
      std::exchange(host.lead_changed, {}).request_stop();
    };
    start_steward(mirror);
  }
  {
    const Table table = world.start_process().open().value();
    for (std::uint32_t column = 0; column < columns_; ++column)
      table.domain(std::to_string(column), (256 << 20) / columns_).value();
  }
  while (senders_.size() < load.senders) {
    Sender& sender = senders_.emplace_back(Sender{world.start_process()});
    sender.process.spawn("sender", [this, &sender, load] { send(sender, load.between_rows); });
  }
  world.run_until([&] { return joined_ == load.senders; }, 60s);
  world.run_for(800ms);
  longest_ = {};
  world.on_revoked([this](detail::Seat, const detail::Revocation&) { ++peers_revoked; });
  world.on_steward_revoked([this](detail::Seat, const detail::Revocation&) { ++stewards_revoked; });
}

BusyStripe::~BusyStripe() {
  sending_ = false;
  world.run_for(50ms);
  world.shut_down();
}

void BusyStripe::send(Sender& sender, Duration between_rows) {
  const Table table = sender.process.open().value();
  std::vector<Column> columns;
  while (columns.size() < columns_) columns.emplace_back(table.find(std::to_string(columns.size())).value());
  const Receipts receipts(table);
  std::vector<TaggedReceipt> taken;
  for (++joined_; sending_; sender.process.sleep_for(between_rows)) {
    if (held_back_) continue;
    const std::uint64_t row = sender.sent++;
    sender.waiting[row] = world.now();
    const std::string contents = detail::text(sender.process.number(), ":", row);
    columns[row % columns_].submit(bytes(contents), {.receipts = &receipts, .tag = row}).value();
    receipts.take(taken).value();
    for (const auto& [tag, receipt] : std::exchange(taken, {})) {
      if (receipt) longest_ = std::max(longest_, world.now() - sender.waiting.extract(tag).mapped());
    }
  }
  flush(table).value();
}

void BusyStripe::start_steward(std::uint32_t mirror) {
  sim::Process& process = world.start_process();
  hosts_.at(mirror).steward = &process;
  world.servers().wires().put_together(process.number(), server(mirror).machine());
  process.spawn("steward", [this, &process, mirror] { stand_by(process, mirror); });
}

// As StewardService does.
void BusyStripe::stand_by(sim::Process& process, std::uint32_t mirror) {
  process.sleep_for(kTimeToExecute);
  const std::shared_ptr<detail::Pool> pool = process.pool();
  const detail::Layout layout = read_layout(*pool->observe(), pool->spec());
  for (const Host& host = hosts_.at(mirror);; process.sleep_for(200us)) {
    const std::uint64_t lead = host.lead;
    if (lead == 0) continue;
    const std::stop_token stop = host.lead_changed.get_token();
    sim::expect_leader(*pool, 0, server(mirror).address());
    detail::OfficeSpaces spaces(layout);
    const auto leads = [&] {
      return process.alive() && host.lead == lead && std::ranges::max(hosts_, {}, &Host::lead).lead == lead;
    };
    detail::Standby{process.platform(),
                    *pool,
                    offices_on(spaces, *pool->observe(), pool->costs(), 0).at(0),
                    detail::Rank::beside_leader,
                    [&](const auto& serve) { serve(*pool); },
                    leads}
        .run(stop);
    while (!stop.stop_requested()) process.sleep_for(200us);
  }
}

void BusyStripe::destroy(std::uint32_t mirror) {
  server(mirror).cut_off_for(1h);
  steward(mirror).cut_off_for(1h);
  server(mirror).cut_power();
  steward(mirror).kill();
}

void BusyStripe::stop(std::uint32_t mirror) {
  server(mirror).stop_on_purpose();
  world.run_until([&] { return !server(mirror).running(); });
  steward(mirror).kill();
  hosts_.at(mirror).lead = 0;
}

void BusyStripe::start(std::uint32_t mirror) {
  server(mirror).start();
  start_steward(mirror);
}

std::int64_t BusyStripe::longest_wait_after(Duration length) {
  world.run_for(length);
  for (const Sender& sender : senders_) {
    if (sender.process.alive() && !sender.waiting.empty())
      longest_ = std::max(longest_, world.now() - sender.waiting.begin()->second);
  }
  return std::exchange(longest_, {}) / 1ms;
}

std::uint64_t BusyStripe::calls_of_senders() {
  std::uint64_t all = 0;
  for (const Sender& sender : senders_) all += world.servers().wires().calls(sender.process.number());
  return all;
}

bool BusyStripe::has_every_row() {
  sending_ = false;
  world.run_for(200ms);
  const Table reader = world.start_process().open().value();
  for (std::uint32_t column = 0; column < columns_; ++column) {
    std::map<std::uint32_t, std::uint64_t> found;
    for (const std::string& row : rows_unlocked(Column(reader.find(std::to_string(column)).value()))) {
      const auto process = static_cast<std::uint32_t>(std::stoul(row));
      if (row != detail::text(process, ":", column + columns_ * found[process]++)) return false;
    }
    for (const Sender& sender : senders_) {
      if (sender.process.alive() && column + columns_ * found[sender.process.number()] < sender.sent)
        return false;
    }
  }
  return true;
}

}  // namespace fablock::test
