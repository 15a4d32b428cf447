// A simulated office, with stewards that stand alone, and plain senders.
#pragma once

#include "column/frame.hpp"
#include "fabric/batch_stream.hpp"
#include "lock/office/candidacy.hpp"
#include "sim/net/servers.hpp"
#include "steward/steward.hpp"
#include "tests/steward/plain_sender.hpp"

namespace fablock::test {

using detail::RunVerdict;

// Where the second row of a column starts, if its first is one of these tests' short words.
inline Position after_one_word(const detail::DomainEntry& column) {
  return column.origin + column.framing.row_units(sizeof(std::uint64_t));
}

// A process that takes the office whenever it can, and serves.
class TestSteward {
 public:
  TestSteward(sim::Process& its_process, const detail::OfficeMap& map)
      : process(its_process), task_(process.async([this, map] { work(map); })) {}

  bool serves() const { return steward_ != nullptr; }
  const detail::StewardCounts& counts() const { return steward_->counts(); }

  sim::Process& process;

 private:
  void work(const detail::OfficeMap& map) {
    const std::shared_ptr<detail::Pool> pool = process.pool();
    const std::unique_ptr<detail::Fabric> observer = pool->observe();
    detail::Candidacy candidacy(process.platform(), *pool, *observer, map, detail::Rank::standalone);
    for (detail::Duration pause = 100us;;
         process.sleep_for(pause = std::min<detail::Duration>(2 * pause, 5ms))) {
      const Result<> ended = detail::attempt([&] {
        const std::unique_ptr<detail::Stewardship> held = candidacy.try_take();
        if (!held) return;
        pause = 100us;
        detail::Steward steward(held->term());
        steward_ = &steward;
        steward.run({});
      });
      steward_ = nullptr;
      process.stop_if_dead();
      if (!ended && !ended.is(Errc::revoked) && !ended.is(Errc::unavailable))
        ADD_FAILURE() << ended.error().what();
    }
  }

  const detail::Steward* steward_ = nullptr;
  sim::Task<void> task_;
};

class StewardScene {
 public:
  // Its peers are slow to be found silent, so that only a test revokes one.
  static FormatOptions table() { return {.peers = 4, .domains = 8, .size = 256 << 20, .dead_after = 2s}; }
  static FormatOptions small_table() { return {.peers = 4, .domains = 4, .size = 2 << 20, .dead_after = 2s}; }
  static sim::WorldOptions through_mirrors(std::uint64_t seed = 1) {
    return {.seed = seed, .servers = sim::ServerOptions{.mirrors = 3}};
  }

  explicit StewardScene(const sim::WorldOptions& options = {}, const FormatOptions& format = table())
      : world(options),
        map(format_and_map(format)),
        owner{process_of_owner_, process_of_owner_.open().value()} {}
  ~StewardScene() { world.shut_down(); }

  detail::DomainEntry column(std::string_view name, std::uint64_t size = 16 * kPage) {
    std::ignore = owner.column(name, size);
    return columns_[std::string(name)] = detail::find_domain(world.memory(), world.layout(), name).value();
  }
  void remove(const std::string& name) {
    owner.table.remove(name).value();
    columns_.erase(name);
  }
  // The first sender shares its host's cache with the stewards.
  PlainSender& add_sender(detail::Epoch floor = 0) {
    PlainSender& sender = senders.emplace_back(world.start_process(1 + senders.size()), map, floor);
    sender.on_verdict = [this](const TestRun& run) { expect_in_record(run); };
    return sender;
  }
  TestSteward& add_steward() { return stewards.emplace_back(world.start_process(1), map); }
  TestSteward& start_steward() {
    TestSteward& steward = add_steward();
    EXPECT_TRUE(world.run_until([&] { return steward.serves(); }));
    return steward;
  }
  // Whichever life has the office's own seat, or may be about to.
  void revoke_steward() {
    world.revoke(map.own_seat(), world.revoked_through(map.own_seat()) + detail::kLifeStep);
  }
  void crash(TestSteward& steward, sim::Fate fate = sim::Fate::any) {
    steward.process.kill(fate);
    revoke_steward();
  }

  bool all_decided() const { return std::ranges::all_of(senders, &PlainSender::done); }
  [[nodiscard]] bool decide_all() {
    return world.run_until([&] { return all_decided(); }, 3s);
  }
  RunVerdict verdict_of(const TestRun& run) {
    EXPECT_TRUE(world.run_until([&] { return run.done(); }, 3s));
    return run.verdict();
  }

  detail::Record record(const detail::DomainEntry& column) {
    return detail::read_record(world.memory(), world.layout(), column.index);
  }
  Texts rows(std::string_view name) const { return rows_unlocked(owner.column(name)); }
  void overwrite(detail::Address address, std::size_t size, std::byte with = {}) {
    world.memory().store(address, std::vector(size, with));
    world.memory().flush(address, size);
    world.memory().complete();
  }

  // Each column has exactly the runs that are said to be committed, where that is said, in their senders'
  // order.
  void expect_true_verdicts() {
    for (const auto& [name, entry] : columns_) {
      std::map<Position, std::pair<std::uint64_t, std::string>> said, found;
      for (const PlainSender& sender : senders) {
        Position end = 0;
        for (const TestRun& run : sender.runs) {
          if (run.header.index != entry.index || !run.done() || run.verdict().kind != RunVerdict::committed)
            continue;
          EXPECT_GE(run.verdict().position, end) << "out of order in " << name;
          end = run.verdict().position;
          for (const std::string& row : run.rows) {
            EXPECT_TRUE(said.try_emplace(end, run.verdict().epoch, row).second);
            end += entry.framing.row_units(row.size());
          }
        }
      }
      const Column column = owner.column(name);
      std::uint64_t epoch = 0;
      for (Rows rows = column.read().value(); !rows.rows.empty();
           rows = column.read({.from = rows.next}).value()) {
        for (std::size_t i = 0; i < rows.rows.size(); ++i) {
          EXPECT_GE(rows.rows[i].epoch, std::exchange(epoch, rows.rows[i].epoch));
          found[rows.rows[i].position] = {epoch, as_text(rows[i])};
        }
      }
      EXPECT_EQ(found, said) << "in " << name;
    }
  }
  void expect_all_committed() {
    ASSERT_TRUE(decide_all());
    for (const PlainSender& sender : senders) {
      for (const TestRun& run : sender.runs) EXPECT_EQ(run.verdict().kind, RunVerdict::committed);
    }
    expect_true_verdicts();
  }

  sim::World world;
  const detail::OfficeMap map;

 private:
  sim::Process& process_of_owner_ = world.start_process(0);

 public:
  Peer owner;  // It makes the columns, and reads them.
  std::deque<PlainSender> senders;
  std::deque<TestSteward> stewards;

 private:
  detail::OfficeMap format_and_map(const FormatOptions& format) {
    world.format(format);
    detail::OfficeSpaces spaces(world.layout());
    return offices_on(spaces, world.memory(), world.start_process().pool()->costs(), 0).at(0);
  }

  // J3.
  void expect_in_record(const TestRun& run) {
    if (run.verdict().kind != RunVerdict::committed) return;
    EXPECT_GT(tail_of(detail::read_record(world.memory(), world.layout(), run.header.index).cargo),
              run.verdict().position);
  }

  std::map<std::string, detail::DomainEntry> columns_;
};

// For tests that run on memory, and through three mirrors.
class OnEachBackEnd : public testing::TestWithParam<bool> {
 protected:
  static sim::WorldOptions options(std::uint64_t seed = 1) {
    return GetParam() ? StewardScene::through_mirrors(seed) : sim::WorldOptions{.seed = seed};
  }

 public:
  static std::string name(const testing::TestParamInfo<bool>& info) {
    return info.param ? "mirrors" : "memory";
  }
};

}  // namespace fablock::test
