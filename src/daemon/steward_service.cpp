#include "daemon/steward_service.hpp"

#include "daemon/peer_steward.hpp"
#include "fabric/locate.hpp"
#include "fabric/word/client.hpp"
#include "fabric/word/word_pool.hpp"
#include "platform/system.hpp"
#include "region/header.hpp"

namespace fablock::detail {
namespace {

using namespace std::chrono_literals;

constexpr Duration kShortestPause = 10ms, kLongestPause = 1s;
// Mirrors that are starting, and a restore, keep it out for a while. That is no news.
constexpr Duration kReportAfter = 10s;
// It takes longer only if a server is out of reach.
constexpr Duration kTimeToClose = 1s;

// A file is opened only to be read, so that it can still be restored or served.
std::shared_ptr<Pool> open_to_watch(const StewardServiceOptions& options, Platform& platform,
                                    Network& network) {
  if (!word::is_remote(options.region)) return open_pool(options.region, options.open, Intent::read);
  return word::open_pool(platform, network, options.region, options.secret);
}

}  // namespace

struct StewardService::OpenRegion {
  OpenRegion(const StewardServiceOptions& options, Platform& platform, Network& network)
      : pool(open_to_watch(options, platform, network)),
        served(dynamic_cast<word::WordPool*>(pool.get())),
        layout(read_layout(*pool->observe(), pool->spec())) {
    if (pool->spec().backend == Backend::direct) table = Table::open(options.region, options.open).value();
  }

  // The offices that are being served share one mapping of a file, since each takes its size in addresses.
  std::shared_ptr<Pool> to_write(const StewardServiceOptions& options) const {
    if (served != nullptr) return pool;
    const std::lock_guard lock(mutex);
    std::shared_ptr<Pool> shared = writable.lock();
    if (!shared) writable = shared = open_pool(options.region, options.open);
    return shared;
  }

  const std::shared_ptr<Pool> pool;
  word::WordPool* const served;
  const Layout layout;
  std::optional<Table> table;  // Only where offices have no seats.
  mutable std::mutex mutex;
  mutable std::weak_ptr<Pool> writable;
};

StewardService::StewardService(StewardServiceOptions options)
    : options_(std::move(options)), network_(options_.beside, options_.door) {
  for (std::uint32_t stripe = 0; stripe < leads_.size() && options_.beside.empty(); ++stripe)
    leads_[stripe] = options_.stripe.value_or(stripe) == stripe ? kAlwaysLeading : kNotLeading;
  keeper_ = platform_.start_thread("fablock-offices", [this] {
    keep();
    for (const std::unique_ptr<Worker>& worker : workers_) {
      if (worker) worker->activity.reset();
    }
    std::unique_lock lock(mutex_);
    auto closed = std::exchange(workers_, {});
    lock.unlock();
    closed = {};
    ended_ = true;
    changed_.raise();
  });
}

StewardService::~StewardService() { stop(Time::min()); }

void StewardService::check(const StewardServiceOptions& options) {
  const std::uint32_t stripes =
      (word::is_remote(options.region) ? open_to_watch(options, system_platform(), system_network())
                                       : open_pool(options.region, options.open))
          ->spec()
          .stripes;
  if (options.stripe >= stripes)
    fail(Errc::invalid_argument, "the region has no stripe ", *options.stripe, ": its last is ", stripes - 1);
}

void StewardService::set_lead(std::uint32_t stripe, std::uint64_t term) {
  const std::lock_guard lock(mutex_);
  if (leads_.at(stripe).exchange(term) == term) return;
  if (workers_[stripe]) workers_[stripe]->stop.request_stop();
  changed_.raise();
}

void StewardService::stop(Time deadline) {
  {
    const std::lock_guard lock(mutex_);
    stopping_ = true;
    for (const std::unique_ptr<Worker>& worker : workers_) {
      if (worker) worker->stop.request_stop();
    }
  }
  changed_.raise();
  await([&] { return serving_ == 0; }, deadline);
  await([&] { return ended_.load(); }, std::min(deadline, platform_.now() + kTimeToClose));
  if (ended_) keeper_.reset();
}

void StewardService::keep() {
  Time troubled_since = platform_.now();
  std::string said;
  StewardServiceOptions located = options_;
  for (Duration pause = kShortestPause; !stopping_; pause = std::min(2 * pause, kLongestPause)) {
    Time opened = kNever;
    const Result<> worked = attempt([&] {
      const auto region = std::make_shared<const OpenRegion>(located, platform_, network_);
      if (options_.servers_region && options_.servers_region() != region->served->id())
        fail(Errc::refused, "its server's URL leads to another region");
      opened = platform_.now();
      keep_workers(region);
    });
    if (worked) return;
    const Time now = platform_.now();
    if (opened < now - kLongestPause) {
      troubled_since = now;
      pause = kShortestPause;
      said.clear();
    }
    const std::string trouble = worked.error().what();
    const bool is_news = options_.beside.empty() || now - troubled_since > kReportAfter;
    if (is_news && std::exchange(said, trouble) != trouble) options_.report("waiting, since " + trouble);
    await([&] { return stopping_.load(); }, now + pause);
    if (options_.servers_url && !stopping_)
      std::ignore = attempt([&] { located.region = options_.servers_url(); });
  }
}

// Returns when it is stopped, and fails if the region must be opened again.
void StewardService::keep_workers(const Region& region) {
  for (std::uint32_t ticket = changed_.ticket(); !stopping_; ticket = changed_.ticket()) {
    std::optional<Error> failure;
    for (std::unique_ptr<Worker>& worker : workers_) {
      std::unique_ptr<Worker> ended;
      if (const std::lock_guard lock(mutex_); worker && worker->has_ended) ended = std::move(worker);
      if (ended && ended->failure && ended->region == region) failure = ended->failure;
    }
    if (failure) throw Error(*failure);
    for (std::uint32_t stripe = 0; stripe < region->pool->spec().stripes; ++stripe)
      start_worker(region, stripe);
    changed_.wait(ticket, kNever);
  }
}

void StewardService::start_worker(const Region& region, std::uint32_t stripe) {
  const std::lock_guard lock(mutex_);
  if (workers_[stripe] || leads_[stripe] == kNotLeading || stopping_) return;
  auto worker =
      std::unique_ptr<Worker>(new Worker{region, stripe, leads_[stripe]});  // NOLINT(modernize-make-unique)
  worker->activity = start(*region, "fablock-stripe", [this, &its = *worker] {
    note_failure_of(its, [&] { work_on_stripe(its); });
    await([&] { return its.stop.stop_requested(); });
    its.has_ended = true;
    changed_.raise();
  });
  workers_[stripe] = std::move(worker);
}

// A task gets its answers with no hand-over between threads. But all tasks share one core.
std::unique_ptr<Activity> StewardService::start(const OpenRegion& region, std::string_view name,
                                                std::function<void()> body) {
  const bool is_for_all = options_.beside.empty() && !options_.stripe && region.pool->spec().stripes > 1;
  return region.served != nullptr && !is_for_all ? platform_.start_task(std::move(body))
                                                 : platform_.start_thread(name, std::move(body));
}

void StewardService::work_on_stripe(Worker& worker) {
  const OpenRegion& region = *worker.region;
  const std::uint32_t stripe = worker.stripe;
  if (const std::vector<std::string>& beside = options_.beside; !beside.empty())
    region.served->expect_leader(stripe, beside.at(beside.size() == 1 ? 0 : stripe));
  OfficeSpaces spaces(region.layout);
  const auto read_offices = [&] {
    return offices_on(spaces, *region.pool->observe(), region.pool->costs(), stripe);
  };
  Result<std::vector<OfficeMap>> offices = attempt(read_offices);
  for (; offices.is(Errc::unavailable) || offices.is(Errc::timeout); offices = attempt(read_offices)) {
    if (worker.stop.stop_requested()) return;
  }
  std::vector<std::unique_ptr<Activity>> standbys;
  note_failure_of(worker, [&] {
    for (const OfficeMap& map : offices.value()) {
      const auto work = [&] { note_failure_of(worker, [&] { work_on_office(worker, map); }); };
      standbys.push_back(start(region, "fablock-steward", work));
    }
  });
}

void StewardService::work_on_office(const Worker& worker, const OfficeMap& map) {
  const OpenRegion& region = *worker.region;
  const std::uint64_t lead = worker.lead;
  const std::stop_token stop = worker.stop.get_token();
  const auto while_serving = [&](const std::function<void()>& body) {
    ++serving_;
    const Result<> served = stopping_ ? Result<>() : attempt(body);
    --serving_;
    changed_.raise();
    served.value();
  };
  if (region.table) return while_serving([&] { serve_as_peer(*region.table, map, stop); });
  const auto with_pool = [&](const std::function<void(Pool&)>& body) {
    while_serving([&] { body(*region.to_write(options_)); });
  };
  // A server that is paused cannot say that it has lost the lead. The next leader's welcome does.
  const auto leads = [&] {
    return leads_[worker.stripe] == lead &&
           (region.served == nullptr || region.served->term(map.stripe()) <= lead);
  };
  const Rank rank = options_.beside.empty() ? Rank::standalone : Rank::beside_leader;
  Standby{platform_, *region.pool, map, rank, with_pool, leads, options_.beside.empty() ? nullptr : &machine_}
      .run(stop);
}

void StewardService::note_failure_of(Worker& worker, const std::function<void()>& body) {
  const Result<> done = attempt(body);
  if (done) return;
  if (const std::lock_guard lock(mutex_); !worker.failure) worker.failure = done.error();
  worker.stop.request_stop();
  changed_.raise();
}

void StewardService::await(const std::function<bool()>& condition, Time deadline) {
  for (std::uint32_t ticket = changed_.ticket(); !condition() && platform_.now() < deadline;
       ticket = changed_.ticket())
    changed_.wait(ticket, deadline);
}

}  // namespace fablock::detail
