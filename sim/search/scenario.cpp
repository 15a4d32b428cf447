#include "sim/search/scenario.hpp"

namespace fablock::sim {
namespace {

using C = Client;

// A peer that has joined and opened its domains.
Part seated(Script during, Script before = {}) {
  before.insert(before.begin(), &C::join);
  return {std::move(before), std::move(during)};
}

// Takes the first domain often enough for a lock to favour it.
const Script kRegular(10, &C::lock);

std::vector<Scenario> scenarios_of_locks() {
  return {
      {"join", {{{}, {&C::join, &C::lock}}, {{}, {&C::join, &C::lock}}, seated({&C::lock})}},
      {"leave", {seated({&C::lock, &C::leave}), seated({&C::lock_for_long}), seated({&C::lock, &C::idle})}},
      {"bequeath", {seated({&C::lock}), seated({&C::linger, &C::let_go, &C::leave}, {&C::keep}), seated({})}},
      {"create", {seated({&C::create}), seated({&C::create}), seated({&C::create})}, 1, 0, 1},
      {"remove",
       {seated({&C::remove, &C::create}, {&C::create}),
        seated({&C::use_old_handle, &C::create}, {&C::create})},
       1,
       0,
       1},
      {"lock", {seated({&C::lock}), seated({}), seated({})}},
      {"relock", {seated({&C::lock, &C::lock}, kRegular), seated({&C::lock}), seated({&C::try_lock})}},
      {"challenge", {seated({&C::lock}), seated({&C::lock, &C::lock}, kRegular), seated({&C::lock})}},
      {"contend", {seated({&C::lock, &C::lock}), seated({&C::lock, &C::lock}), seated({&C::lock, &C::lock})}},
      {"timeout",
       {seated({&C::lock_briefly, &C::try_lock, &C::lock_briefly}),
        seated({&C::let_go, &C::lock}, {&C::keep}), seated({&C::lock})}},
      {"unlock",
       {seated({&C::linger, &C::let_go}, {&C::keep}), seated({&C::lock}), seated({&C::lock_briefly})}},
      {"lock_all", {seated({&C::lock_several}), seated({&C::lock_several}), seated({&C::lock})}, 3},
      {"repair", {seated({&C::lock}), seated({&C::lock}), seated({&C::die}, {&C::keep})}},
      {"sweep", {seated({&C::idle}), seated({&C::idle}), seated({&C::die}, {&C::keep_all})}, 3},
      {"drop_by", {seated({&C::die_and_drop_by}, {&C::keep_all})}, 8},
      {"damage", {seated({&C::idle}), seated({&C::die}, {&C::keep, &C::damage})}},
  };
}

std::vector<Scenario> scenarios_of_rows_and_readers() {
  return {
      {"append", {seated({&C::append, &C::append}), seated({&C::append}), seated({&C::read_unlocked})}, 1, 1},
      // Appends and submits meet a holder.
      {"serve",
       {seated({&C::append, &C::append}), seated({&C::linger, &C::submit, &C::submit, &C::collect}),
        seated({&C::hold_column, &C::append})},
       1,
       1},
      {"offer",
       {seated({&C::linger, &C::submit, &C::submit, &C::append}), seated({&C::append, &C::append}),
        seated({&C::hold_column, &C::append, &C::truncate})},
       1,
       1},
      {"lead",
       {seated({&C::lead}), seated({&C::linger, &C::lock_until_stopped, &C::lead}),
        seated({&C::hold_column})},
       1,
       2},
      {"append_all",
       {seated({&C::append_several}), seated({&C::append, &C::read_unlocked}), seated({&C::append_several})},
       1,
       3},
      {"draft",
       {seated({&C::append_under_lock, &C::append_under_lock}), seated({&C::append_under_lock, &C::append})},
       1,
       2},
      {"grow_plain",
       {seated({&C::grow_plain}, {&C::lock}), seated({&C::lock, &C::lock}), seated({&C::lock})},
       2},
      {"back_up",
       {seated({&C::back_up}, {&C::lock, &C::append}), seated({&C::append_several, &C::lock, &C::truncate}),
        seated({&C::linger, &C::append_several, &C::grow_column})},
       1,
       2},
      {"grow_column",
       {seated({&C::grow_column}, {&C::append, &C::append_several}), seated({&C::submit, &C::append}),
        seated({&C::read_unlocked, &C::append_several})},
       1,
       2},
      {.name = "transact",
       .parts = {seated({&C::transact}, {&C::transact}), seated({&C::peek, &C::transact, &C::peek}),
                 seated({&C::peek, &C::scribble, &C::peek})},
       .registers = 3},
      {"share",
       {seated({&C::share, &C::share}), seated({&C::share, &C::lock}),
        seated({&C::linger, &C::try_to_share})}},
      {"outwait",
       {seated({&C::lock, &C::share}),
        seated({&C::linger, &C::linger, &C::let_go, &C::share}, {&C::keep_shared}),
        seated({&C::share_briefly, &C::lock_briefly})}},
      {"dead_reader", {seated({&C::lock}), seated({&C::share}), seated({&C::die}, {&C::keep_shared})}},
      {"truncate",
       {seated({&C::truncate, &C::append}, {&C::append, &C::append}),
        seated({&C::read_unlocked, &C::append})},
       1,
       1},
  };
}

}  // namespace

const std::vector<Scenario>& step_scenarios() {
  static const std::vector<Scenario> scenarios = [] {
    std::vector<Scenario> all = scenarios_of_locks();
    std::ranges::move(scenarios_of_rows_and_readers(), std::back_inserter(all));
    return all;
  }();
  return scenarios;
}

const std::vector<Scenario>& order_scenarios() {
  static const std::vector<Scenario> scenarios{
      {"two_lock", {seated({&C::lock}), seated({&C::lock})}},
      {"two_return", {seated({&C::let_go, &C::lock}, {&C::keep}), seated({&C::lock})}},
      {"two_timeout", {seated({&C::let_go}, {&C::keep}), seated({&C::ask_and_give_up, &C::try_lock})}},
      {"two_regular", {seated({&C::lock}, kRegular), seated({&C::lock})}},
      {"two_read", {seated({&C::append}), seated({&C::read_unlocked})}, 1, 1},
      {.name = "two_peek", .parts = {seated({&C::transact}), seated({&C::peek})}, .registers = 1},
      {"two_share", {seated({&C::share}, {&C::share}), seated({&C::lock})}},
      {"two_open", {seated({&C::share}), seated({&C::lock}, kRegular)}},
      {"three_share", {seated({&C::share}), seated({&C::lock}), seated({&C::let_go}, {&C::keep_shared})}},
      {"three_lock", {seated({&C::lock}), seated({&C::lock}), seated({&C::lock})}},
      {"three_queue", {seated({&C::let_go}, {&C::keep}), seated({&C::lock}), seated({&C::ask_and_give_up})}},
      {"three_withdraw", {seated({&C::ask_and_give_up}), seated({&C::lock}), seated({&C::ask_and_give_up})}},
      {"three_regular", {seated({&C::lock}, kRegular), seated({&C::lock}), seated({&C::try_lock})}},
      {"three_repair", {seated({&C::lock}), seated({&C::lock}), seated({}, {&C::keep, &C::die})}},
  };
  return scenarios;
}

const Scenario& find_scenario(const std::vector<Scenario>& scenarios, const std::string& name) {
  const auto found = std::ranges::find(scenarios, name, &Scenario::name);
  if (found == scenarios.end()) throw std::invalid_argument("there is no scenario named '" + name + "'");
  return *found;
}

// The seed's low bits choose shared caches, cheap batches, the remote peers and stripes.
Setting Scenario::setting(const Trial& trial) const {
  const auto peers = static_cast<std::uint32_t>(parts.size());
  const auto remote = static_cast<Remote>(trial.seed / 4 % 4);
  return {.world = {.seed = trial.seed,
                    .cache_lines = 512,  // In a small one, conflicts would write dirty lines back early.
                    .hazard_one_in = 8,
                    .longest_revocation = std::chrono::microseconds(2),
                    .timeline_events = trial.timeline_events},
          .format = {.peers = peers,
                     .dead_after = std::chrono::milliseconds(1),
                     .profile = (trial.seed & 2U) != 0 ? Profile::overlapped : Profile::serial,
                     .stripes = (trial.seed & 16U) != 0 ? 2U : 1U},
          .peers = peers,
          .peers_per_host = 1 + static_cast<std::uint32_t>(trial.seed % 2),
          .remote = columns != 0 && remote != Remote::none ? Remote::all : remote,
          .plain_domains = plain_domains,
          .columns = columns,
          .passing_names = passing_names,
          .registers = registers};
}

bool Scenario::prepare(Stage& stage) const {
  for (std::uint32_t peer = 0; peer < parts.size(); ++peer) {
    stage.start(stage.client(peer), parts[peer].before);
    if (!stage.await_threads()) return false;
  }
  return true;
}

SpinDetector::SpinDetector(World& world) : world_(world) {
  world.on_landing([this](const Landing& landing) {
    if (landing.line == detail::Layout::seat(landing.seat).beat()) return;
    ++changes_;
    looks_.clear();
  });
}

bool SpinDetector::spinning(const Step& step) {
  return ++looks_[{&world_.scheduler().current(), step.address + step.kind}] > 2;
}

}  // namespace fablock::sim
