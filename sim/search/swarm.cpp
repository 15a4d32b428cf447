// Each seed draws its own settings, mix of calls and mix of faults. Leaving some kinds out of a run lets the
// rest reach states that they would otherwise keep each other from.
#include "sim/search/search.hpp"
#include "sim/search/stage.hpp"

namespace fablock::sim {
namespace {

using namespace std::chrono_literals;

constexpr Duration kLongestHiccup = 20us;

template <class T>
T one_of(Chance& chance, std::initializer_list<T> choices) {
  return std::data(choices)[chance.below(choices.size())];
}

bool is_of_offers(std::string_view mix) { return mix == "offers" || mix == "mailboxes"; }

// The mix to which `growth` adds its own call.
std::string base_of_growth(std::uint64_t seed) { return seed % 2 == 0 ? "stewards" : "retention"; }

// The mix to which `sources` adds its own calls.
std::string base_of_sources(std::uint64_t seed) {
  constexpr std::array kBases{"stewards",  "offers",   "datasets", "stewards",
                              "mailboxes", "capacity", "datasets"};
  return kBases.at(seed % kBases.size());
}

// The mix to which `readers` adds shared holds.
std::string base_of_readers(std::uint64_t seed) {
  constexpr std::array kBases{"locks",   "all",    "stewards", "raw",     "capacity",  "stewards", "helpers",
                              "network", "direct", "leaders",  "servers", "retention", "offers",   "quotas"};
  return seed % 40 == 0 ? "outages" : kBases.at(seed % kBases.size());
}

Setting draw_base_setting(Chance& chance, const Trial& trial, std::uint32_t peers) {
  Setting setting{
      .world = {.seed = trial.seed, .timeline_events = trial.timeline_events}, .format = {}, .peers = peers};
  setting.world.wild_starts = trial.seed % 3 == 0;
  setting.world.cache_lines = one_of<std::size_t>(chance, {16, 1024, 1024});
  setting.world.hazard_one_in = one_of(chance, {16U, 16U, 4U, 2U});
  setting.world.stall_one_in = one_of(chance, {1700U, 100U, 20U});
  setting.world.longest_revocation = one_of<Duration>(chance, {1us, 50us, 1ms});
  setting.format.peers = std::min(kMaxPeers, peers + one_of(chance, {0U, 0U, 1U, 3U}));
  // A beat may have to read every seat, and must still be on time.
  setting.format.dead_after = std::max(one_of(chance, {2ms, 2ms, 8ms, 50ms}), std::min(peers / 2, 50U) * 1ms);
  setting.format.profile = one_of(chance, {Profile::serial, Profile::serial, Profile::overlapped});
  if (chance.one_in(trial.scenario == "network" || trial.scenario == "mailboxes" || trial.scenario == "names"
                        ? 1
                        : 3)) {
    setting.remote = one_of(chance, {Remote::all, Remote::all, Remote::odd, Remote::even});
    if (chance.one_in(2)) {
      setting.remote = Remote::all;
      setting.world.servers = {.round_trip = one_of<Duration>(chance, {2us, 8us, 50us}),
                               .mirrors = one_of(chance, {1U, 1U, 3U}),
                               .sync_time = one_of<Duration>(chance, {2us, 20us}),
                               .judged = true};
    }
  }
  if (chance.one_in(6)) setting.world.longest_yield = one_of<Duration>(chance, {20us, 20us, 2ms});
  setting.format.stripes = one_of(chance, {1U, 1U, 2U, 3U});
  setting.world.idle_revoke_one_in = one_of(chance, {0U, 0U, 2U});
  setting.peers_per_host = one_of(chance, {1U, 2U, 2U, 4U});
  setting.plain_domains = one_of(chance, {1U, 2U, 4U, std::min(2 * peers, 64U)});
  setting.world.office_seats = trial.scenario != "mailboxes";
  if (is_of_offers(trial.scenario) || trial.scenario == "leaders" || trial.scenario == "helpers") {
    setting.plain_domains = 1;
    setting.columns = one_of(chance, {1U, 1U, 2U, 4U});
    setting.patient = is_of_offers(trial.scenario) && chance.one_in(3);  // A cancelled row gives up too.
  }
  if (trial.scenario == "servers" || (trial.scenario == "stewards" && chance.one_in(8))) {
    setting.remote = Remote::all;
    setting.format.dead_after = one_of(chance, {100ms, 200ms});
    setting.world.servers = {.round_trip = one_of<Duration>(chance, {50us, 500us, 2ms}),
                             .mirrors = one_of(chance, {1U, 3U, 3U, 3U}),
                             .sync_time = one_of<Duration>(chance, {20us, 500us}),
                             .judged = true};
    setting.columns = one_of(chance, {0U, 1U, 2U});
  }
  if (trial.scenario == "stewards") {
    setting.plain_domains = 1;
    setting.columns = one_of(chance, {1U, 2U, 4U, 8U});
    setting.offices = true;
    setting.stewards = one_of(chance, {0U, 1U, 3U});
  }
  if (trial.scenario == "retention") {
    setting.retention = true;
    setting.sources = one_of(chance, {0U, 0U, 1U, 3U});
    setting.plain_domains = 1;
    setting.columns = one_of(chance, {1U, 2U, 2U, 4U});
    setting.offices = chance.one_in(2);
    setting.stewards = setting.offices ? one_of(chance, {0U, 1U, 3U}) : 0;
  }
  if (trial.scenario == "names") setting.passing_names = one_of(chance, {4U, 12U, 40U});
  if (trial.scenario == "raw") setting.registers = one_of(chance, {1U, 2U, 3U, 5U});
  if (trial.scenario == "all") {
    setting.columns = one_of(chance, {0U, 1U, 2U, 4U});
    setting.passing_names = one_of(chance, {0U, 0U, 1U, 3U});
  }
  if (trial.scenario == "capacity") {
    setting.plain_domains = one_of(chance, {1U, 2U});
    setting.columns = one_of(chance, {1U, 2U, 3U});
    setting.passing_names = one_of(chance, {0U, 2U});
  }
  if (trial.scenario == "datasets") {
    setting.plain_domains = 1;
    setting.dataset = true;
  }
  // The costs of a region decide where its mailboxes lie, so its peers must agree on them.
  if ((setting.columns != 0 || setting.dataset) && setting.remote != Remote::none)
    setting.remote = Remote::all;
  return setting;
}

// On `direct` an office has no seat, so only senders serve, and they exclude each other by their flags alone.
Setting draw_direct_setting(Chance& chance, Trial trial, std::uint32_t peers) {
  trial.scenario = "stewards";
  Setting setting = draw_base_setting(chance, trial, peers);
  setting.format.backend = Backend::direct;
  setting.world.office_seats = false;
  setting.world.servers.reset();
  setting.remote = Remote::none;
  setting.stewards = 0;
  return setting;
}

Setting draw_setting_of_outages(Chance& chance, Trial trial, std::uint32_t peers) {
  trial.scenario = "leaders";
  Setting setting = draw_base_setting(chance, trial, peers);
  setting.outages = true;
  setting.remote = Remote::all;
  setting.format.stripes = 3;
  setting.format.dead_after = 200ms;
  setting.world.servers = {.round_trip = 50us, .sync_time = 20us};
  setting.plain_domains = one_of(chance, {1U, 2U, 3U});
  setting.offices = chance.one_in(2);
  return setting;
}

// The mix to which `quotas` adds its resizes.
std::string base_of_quotas(std::uint64_t seed) {
  constexpr std::array kBases{"locks", "stewards", "all", "stewards", "leaders", "capacity"};
  return kBases.at(seed % kBases.size());
}

Setting draw_setting_of_quotas(Chance& chance, Trial trial, std::uint32_t peers) {
  trial.scenario = base_of_quotas(trial.seed);
  Setting setting = draw_base_setting(chance, trial, peers);
  setting.remote = Remote::all;
  setting.world.for_servers = true;
  if (!setting.world.servers) setting.world.servers = {.round_trip = 8us, .sync_time = 2us};
  setting.format.dead_after = std::max(setting.format.dead_after, 8ms);
  return setting;
}

Setting draw_setting(Chance& chance, Trial trial, std::uint32_t peers) {
  if (trial.scenario == "quotas") return draw_setting_of_quotas(chance, trial, peers);
  if (trial.scenario == "readers") {
    trial.scenario = base_of_readers(trial.seed);
    Setting setting = draw_setting(chance, trial, peers);
    setting.readers = true;
    return setting;
  }
  if (trial.scenario == "outages") return draw_setting_of_outages(chance, trial, peers);
  if (trial.scenario == "growth") trial.scenario = base_of_growth(trial.seed);
  if (trial.scenario == "direct") return draw_direct_setting(chance, trial, peers);
  if (trial.scenario != "sources") return draw_base_setting(chance, trial, peers);
  trial.scenario = base_of_sources(trial.seed);
  Setting setting = draw_base_setting(chance, trial, peers);
  setting.sources = one_of(chance, {1U, 3U, 12U});
  setting.patient = false;  // That rule cannot see rows that end with no visit.
  setting.offices |= setting.dataset && chance.one_in(2);
  return setting;
}

// An act is there once for each unit of its weight.
Script draw_acts(Chance& chance, const Setting& setting, unsigned threads, bool mostly_rows) {
  Script acts{&Client::lock};
  const auto maybe = [&](std::initializer_list<Act> candidates, std::size_t weight) {
    for (const Act act : candidates)
      acts.insert(acts.end(), one_of<std::size_t>(chance, {0, 1, 4}) * weight, act);
  };
  maybe({&Client::lock, &Client::lock_briefly, &Client::try_lock, &Client::lock_several},
        mostly_rows ? 1 : 40);
  maybe({&Client::lock_for_long, &Client::lock_and_throw}, 2);
  // With more threads, one could wait for a new seat while its handles keep the old one taken.
  if (threads == 1 && chance.one_in(2)) acts.push_back(&Client::leave);
  if (setting.passing_names != 0)
    maybe({&Client::create, &Client::remove, &Client::use_old_handle, &Client::list}, 10);
  if (setting.columns != 0) {
    if (mostly_rows)
      acts.insert(acts.end(), 40, one_of<Act>(chance, {&Client::submit, &Client::submit, &Client::append}));
    maybe({&Client::append, &Client::submit}, 40);
    maybe({&Client::append_several, &Client::append_under_lock}, mostly_rows ? 2 : 40);
    maybe({&Client::truncate, &Client::read_unlocked, &Client::collect}, mostly_rows ? 4 : 10);
    maybe({&Client::submit_several, &Client::flush, &Client::hold_column}, 2);
  }
  if (setting.registers != 0) {
    acts.insert(acts.end(), acts.size(), &Client::transact);
    maybe({&Client::peek, &Client::scribble}, acts.size() / 2);
  }
  return acts;
}

Script draw_acts_of_names(Chance& chance) {
  Script acts(8, &Client::create_fresh);
  for (const Act act : {&Client::create, &Client::remove, &Client::use_old_handle})
    acts.insert(acts.end(), one_of<std::size_t>(chance, {0, 1, 8}), act);
  return acts;
}

// A leader's other threads outlast its act, so it must not leave its seat under them.
Script draw_acts(Chance& chance, const Setting& setting, unsigned threads, const std::string& mix) {
  if (mix == "readers") {
    Script acts = draw_acts(chance, setting, threads, base_of_readers(setting.world.seed));
    const std::size_t weight = 1 + acts.size() / 8;
    const auto maybe = [&](bool applies, Act act) {
      acts.insert(acts.end(), applies ? one_of<std::size_t>(chance, {1, weight, 8 * weight}) : 0, act);
    };
    for (const Act act :
         {&Client::share, &Client::share_briefly, &Client::try_to_share, &Client::share_for_long})
      maybe(act == &Client::share || chance.one_in(2), act);
    maybe(setting.columns != 0 && !setting.outages, &Client::share_column);
    maybe(setting.registers != 0, &Client::share_register);
    maybe(setting.passing_names != 0, &Client::share_passing);
    return acts;
  }
  if (mix == "growth") {
    Script acts = draw_acts(chance, setting, threads, base_of_growth(setting.world.seed));
    acts.insert(acts.end(), 1 + acts.size() / 24, &Client::grow_column);
    return acts;
  }
  if (mix == "sources") {
    Script acts = draw_acts(chance, setting, threads, base_of_sources(setting.world.seed));
    const std::size_t others = acts.size();
    acts.insert(acts.end(), one_of<std::size_t>(chance, {others / 8, others, 8 * others}),
                &Client::feed_source);
    for (const Act act : {&Client::list_sources, &Client::remove_source})
      acts.insert(acts.end(), one_of<std::size_t>(chance, {0, 1, 1 + others / 16}), act);
    return acts;
  }
  if (mix == "quotas") {
    Script acts = draw_acts(chance, setting, threads, base_of_quotas(setting.world.seed));
    acts.insert(acts.end(), 1 + acts.size() / 32, &Client::resize);
    return acts;
  }
  if (mix == "outages") {
    Script acts{&Client::lock, &Client::lock_briefly, &Client::lock_for_long};
    for (const Act act :
         {&Client::lead, &Client::lead_helpers, &Client::lock_several, &Client::append_several})
      acts.insert(acts.end(), one_of<std::size_t>(chance, {0, 1, 2}), act);
    return acts;
  }
  if (mix == "names") return draw_acts_of_names(chance);
  if (mix == "capacity") {
    Script acts = draw_acts(chance, setting, threads, false);
    for (const Act act : {&Client::grow_plain, &Client::grow_column})
      acts.insert(acts.end(), 1 + acts.size() / 24, act);
    acts.insert(acts.end(), 1 + acts.size() / 64, &Client::back_up);
    return acts;
  }
  if (mix == "datasets") {
    Script acts = draw_acts(chance, setting, threads, true);
    acts.insert(acts.end(), 60, one_of<Act>(chance, {&Client::submit_samples, &Client::append_samples}));
    for (const Act act : {&Client::append_samples, &Client::submit_samples})
      acts.insert(acts.end(), one_of<std::size_t>(chance, {0, 20, 200}), act);
    for (const Act act : {&Client::read_samples, &Client::drop_samples, &Client::collect_samples,
                          &Client::wait_for_samples, &Client::hold_dataset, &Client::grow_dataset})
      acts.insert(acts.end(), one_of<std::size_t>(chance, {0, 2, 16}), act);
    return acts;
  }
  if (mix == "retention") {
    Script acts = draw_acts(chance, setting, threads, true);
    for (const Act act : {&Client::change_limit, &Client::find_by_time, &Client::overfill_dataset,
                          &Client::hold_snapshot, &Client::idle})
      acts.insert(acts.end(), one_of<std::size_t>(chance, {0, 1, 8}), act);
    acts.insert(acts.end(), chance.one_in(4) ? 1 : 0, &Client::back_up);
    acts.insert(acts.end(), std::size_t{8} * setting.sources, &Client::feed_source);
    acts.insert(acts.end(), setting.sources, &Client::list_sources);
    return acts;
  }
  if (mix == "stewards" || mix == "direct")
    return draw_acts(chance, setting, threads,
                     one_of<std::string>(chance, {"offers", "offers", "leaders", "helpers"}));
  if (mix != "leaders" && mix != "helpers") return draw_acts(chance, setting, threads, is_of_offers(mix));
  Script acts = draw_acts(chance, setting, threads + 1, true);
  acts.insert(acts.end(), one_of<std::size_t>(chance, {20, 200}),
              mix == "leaders" ? &Client::lead : &Client::lead_helpers);
  acts.insert(acts.end(), one_of<std::size_t>(chance, {0, 5, 50}), &Client::lock_until_stopped);
  return acts;
}

std::vector<Fault> draw_faults(Chance& chance) {
  std::vector<Fault> faults;
  while (faults.empty()) {
    for (std::uint64_t kind = 0; kind < kFaultKinds; ++kind) {
      if (chance.one_in(2)) faults.push_back(static_cast<Fault>(kind));
    }
  }
  return faults;
}

class Swarm {
 public:
  Swarm(const Trial& trial, Tally& tally)
      : chance_(~trial.seed),
        calls_left_(trial.numbers.at(1)),
        stage_(draw_setting(chance_, trial, static_cast<std::uint32_t>(trial.numbers.at(0))), tally),
        threads_(one_of(chance_, {1U, 1U, 2U, 3U})),
        acts_(draw_acts(chance_, stage_.setting, threads_, trial.scenario)),
        faults_(draw_faults(chance_)),
        longest_rest_(one_of<Duration>(chance_, {0us, 4us, 20us, 100us}) * stage_.setting.peers),
        hiccup_odds_(one_of(chance_, {0U, 0U, 3U, 12U})),
        wavering_odds_(stage_.setting.remote == Remote::even ? one_of(chance_, {0U, 8U, 200U}) : 0),
        server_fault_odds_(stage_.setting.format.dead_after >= 100ms ? 1 + chance_.below(2) : 8),
        calls_per_fault_(stage_.setting.outages
                             ? 10
                             : one_of(chance_, {10U, 50U, 250U}) *
                                   (trial.scenario == "locks" || trial.scenario == "network" ? 5 : 1)) {
    stage_.world.on_step([this](Process& process, const Step& step) { on_step(process, step); });
    stage_.world.on_mark(
        [this](Process& process, std::string_view branch, std::uint64_t) { on_mark(process, branch); });
  }
  ~Swarm() { stage_.world.shut_down(); }

  std::string run() {
    if (stage_.setting.readers && stage_.setting.outages) calls_left_ /= 8;  // Each outage lasts for seconds.
    stage_.world.time_out_late_calls(one_of(chance_, {0U, 0U, 4U, 30U}));
    for (std::uint32_t peer = 0; peer < stage_.setting.peers; ++peer) put_to_work(stage_.client(peer));
    aim_ = Aim::at_write;  // Somewhere in the first joins.
    steps_to_wait_ = chance_.below(100 * std::uint64_t{stage_.setting.peers});
    for (Time last_call = stage_.world.now(); calls_left_ > 0 && !stage_.checker.failed();) {
      const std::uint64_t before = calls_left_;
      stage_.world.run_for(chance_.between(0us, stage_.setting.format.dead_after / 1ms * 250us));
      restart_the_dead();
      if (calls_left_ != before) last_call = stage_.world.now();
      if (stage_.setting.outages) last_call = std::max(last_call, stage_.faults_until());
      if (stage_.world.now() - last_call > 2s) stage_.checker.fail("no progress: no call has ended for 2 s");
    }
    calls_left_ = 0;
    aim_ = Aim::nowhere;
    return stage_.finish();
  }

 private:
  enum class Aim : std::uint8_t { nowhere, at_any_step, at_write, at_mark };

  void put_to_work(Client& client) {
    for (unsigned thread = 0; thread < threads_; ++thread) {
      stage_.start(client, [this, &client] {
        if (stage_.setting.retention && calls_left_ > 0) client.set_all_limits();
        while (calls_left_ > 0) {
          client.process().sleep_for(chance_.between(1ns, longest_rest_ + 1ns));
          (client.*acts_[chance_.below(acts_.size())])();
          if (calls_left_ > 0 && --calls_left_ > 0 && chance_.one_in(calls_per_fault_)) take_aim();
        }
      });
    }
  }

  void restart_the_dead() {
    for (std::uint32_t peer = 0; peer < stage_.setting.peers; ++peer) {
      if (!stage_.client(peer).process().alive() && chance_.one_in(2)) put_to_work(stage_.restart(peer));
    }
    if (stage_.setting.stewards != 0 && chance_.one_in(4)) stage_.restart_dead_stewards();
  }

  void take_aim() {
    aim_ = one_of(chance_, {Aim::at_any_step, Aim::at_write, Aim::at_write, Aim::at_mark});
    steps_to_wait_ = chance_.below(40);
  }

  // Waiters make most of the steps, so most faults wait for a write.
  void on_step(Process& process, const Step& step) {
    if (process.number() == Timeline::kNoProcess) return;  // An operator's.
    const bool counts = aim_ == Aim::at_any_step || (aim_ == Aim::at_write && step.kind != Step::read);
    if (counts && steps_to_wait_-- == 0) strike(process);
    // Costs steer no safety, so a peer may change paths at any step.
    if (calls_left_ > 0 && chance_.one_in(wavering_odds_)) {
      process.state_latency(process.stated_latency() ? std::nullopt : std::optional(kRemote));
    }
    // A thread loses its core for a few of the others' accesses, most often between a store and its flush.
    if (calls_left_ > 0 && chance_.one_in(step.kind == Step::write ? hiccup_odds_ : 4 * hiccup_odds_)) {
      process.spend(Duration(chance_.below(kLongestHiccup.count()) >> chance_.below(4)));
    }
  }

  // Rare branches get the most attention: a mark is taken with odds against it of the times that it was
  // before.
  void on_mark(Process& process, std::string_view branch) {
    if (aim_ != Aim::at_mark || !chance_.one_in(1 + marks_taken_[branch])) return;
    marks_taken_[branch] = 2 * marks_taken_[branch] + 1;
    aim_ = Aim::nowhere;
    const auto soon = [this, &process] {
      if (calls_left_ > 0) strike(process);
    };
    process.at_step(chance_.below(12), soon, stage_.world.scheduler().current().name);
  }

  void strike(Process& process) {
    aim_ = chance_.one_in(2) ? Aim::at_mark : Aim::nowhere;  // At the recovery.
    if (stage_.setting.outages && !chance_.one_in(4)) return stage_.plan_an_outage();
    if (stage_.setting.world.servers && chance_.one_in(server_fault_odds_)) return stage_.strike_a_server();
    stage_.inject(process, faults_[chance_.below(faults_.size())]);
  }

  Chance chance_;
  std::uint64_t calls_left_;
  Stage stage_;
  const unsigned threads_;
  const Script acts_;
  const std::vector<Fault> faults_;
  const Duration longest_rest_;
  const std::uint64_t hiccup_odds_;
  const std::uint64_t wavering_odds_;
  const std::uint64_t server_fault_odds_;
  const unsigned calls_per_fault_;
  Aim aim_ = Aim::nowhere;
  std::uint64_t steps_to_wait_ = 0;
  std::map<std::string_view, std::uint64_t> marks_taken_;
};

}  // namespace

void run_swarm(const Trial& trial, Tally& tally) {
  if (!kMixes.contains(trial.scenario)) {
    throw std::invalid_argument("there is no mix named '" + trial.scenario + "'");
  }
  if (trial.numbers.size() != 2 || trial.numbers[0] == 0 || trial.numbers[0] > kMaxPeers) {
    throw std::invalid_argument("a swarm's name needs its peers and its calls");
  }
  judge(trial, [&] { return Swarm(trial, tally).run(); });
}

void search_swarms(Workers& workers, const SwarmOptions& options) {
  workers.for_each(options.runs, [&](std::uint64_t index, Tally& tally) {
    const std::uint64_t seed = options.first_seed + index;
    Chance chance(seed);
    const std::uint32_t peers =
        options.peers != 0 ? options.peers : one_of(chance, {2U, 2U, 3U, 3U, 4U, 5U, 8U, 16U});
    run_swarm({"swarm", options.mix, seed, {peers, options.calls}}, tally);
  });
}

}  // namespace fablock::sim
