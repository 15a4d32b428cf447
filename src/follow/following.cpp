#include "follow/following.hpp"

#include "column/scan.hpp"
#include "fabric/locate.hpp"
#include "platform/system.hpp"

namespace fablock {
namespace detail {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPatienceForOneLook = 250ms;
// Only one answer can be waited for. The others, and other threads, are seen to this often.
constexpr Duration kAmongSeveralLooks = 500us, kBesideOneLook = 16ms;

// A packet and a wake-up cost more than the rows that they bring, at both ends. So a busy follower looks at
// all its stripes together, on a beat that slows as their news grows, and takes their answers in bunches.
constexpr Duration kSlowestBeat = 12ms, kQuickestBeat = kSlowestBeat / 16;
constexpr double kBytesOfNewsForTheSlowestBeat = 360'000;  // In a second.
constexpr int kBunchesInABeat = 3;

// Each is half of the next, so that the looks stay together when the load changes.
Duration beat_for(double bytes_of_news_in_a_second) {
  const auto fitting = bytes_of_news_in_a_second / kBytesOfNewsForTheSlowestBeat * kSlowestBeat;
  Duration beat = kSlowestBeat;
  while (beat >= kQuickestBeat && beat > fitting) beat /= 2;
  return beat >= kQuickestBeat ? beat : Duration{};
}

// A domain of plain bytes would pass for a column that has had no row.
void require_no_plain_bytes(const Onlooker& onlooker, std::span<const std::shared_ptr<Followed>> domains) {
  const auto address_of = [&](std::size_t i) {
    return delivery_line(onlooker.layout, domains[i]->entry().index);
  };
  onlooker.read_lines(domains.size(), address_of, [&](std::size_t i, const Line& line) {
    const DomainEntry& entry = domains[i]->entry();
    const auto blank = attempt([&] { return decode_blank_start(onlooker.layout, entry, line); });
    if (!entry.dataset && blank && blank->value_or(0) != 0) column_bounds(domains[i]->ring());
  });
}

// If a head cannot be read, the first read of that column says why.
void start_columns_at_heads(const Onlooker& onlooker, std::span<Following::Start> starts) {
  std::vector<Following::Start*> open;
  for (Following::Start& start : starts) {
    if (!start.next && !start.entry.dataset) open.push_back(&start);
  }
  const auto address_of = [&](std::size_t i) { return head_line(onlooker.layout, open[i]->entry.index); };
  onlooker.read_lines(open.size(), address_of, [&](std::size_t i, const Line& line) {
    const auto head = attempt([&] { return decode_head(onlooker.layout, open[i]->entry, line); });
    open[i]->next = head ? *head : open[i]->entry.origin;
  });
}

std::shared_ptr<Pool> open_pool_by(Platform& platform, Time deadline, const std::string& region,
                                   const OpenOptions& options) {
  Interruption* const outer = Interruption::current();
  const Interruption in_time(
      [&] { return platform.now() >= deadline || (outer != nullptr && outer->poll(platform.now())); });
  return open_pool(region, options, Intent::read);
}

// Empty if there is none.
std::vector<Update> take_an_error(std::vector<Update>& news) {
  const auto failed =
      std::ranges::find_if(news, [](const Update& update) { return update.error.has_value(); });
  if (failed == news.end()) return {};
  std::vector<Update> alone{*failed};
  news.erase(failed);
  return alone;
}

}  // namespace

Follower Following::open(Platform& platform, const std::shared_ptr<Pool>& pool,
                         std::span<const Cursor> cursors, Deadline deadline) {
  const Time until = deadline.from(platform.now());
  // A thread's deadline counts for every fabric of a pool, and the follower's own is yet to be made.
  const std::unique_ptr<Fabric> any = pool->observe();
  const ScopedDeadline bounded(*any, until);
  std::shared_ptr<Following> following = Maker(platform).own(new Following(platform, pool));
  following->add(cursors, until);
  return Follower(std::move(following));
}

Following::Following(Platform& platform, std::shared_ptr<Pool> pool)
    : maker(platform), onlooker_(platform, std::move(pool)), changed_(platform) {}

Following::~Following() {
  closing_ = true;
  changed_.raise();
  background_.reset();
}

void Following::add(std::span<const Cursor> cursors, Deadline deadline) {
  const Time until = deadline.from(onlooker_.platform.now());
  std::vector<std::string_view> names;
  for (const Cursor& cursor : cursors) check_name(names.emplace_back(cursor.name));
  const std::vector<std::optional<DomainEntry>> entries = find_all(names, until);
  std::vector<Start> starts;
  for (std::size_t i = 0; i < cursors.size(); ++i)
    starts.push_back({found(entries[i], names[i]), cursors[i].next});
  add(starts, until);
}

std::vector<std::optional<DomainEntry>> Following::find_all(std::span<const std::string_view> names,
                                                            Time until) const {
  const ScopedDeadline bounded(*onlooker_.fabric, until);
  return onlooker_.find_all(names);
}

const DomainEntry& Following::found(const std::optional<DomainEntry>& entry, std::string_view name) {
  if (!entry) fail(Errc::not_found, "there is no domain named '", name, "'");
  return *entry;
}

void Following::add(std::vector<Start>& starts, Time until) {
  const ScopedDeadline bounded(*onlooker_.fabric, until);
  start_columns_at_heads(onlooker_, starts);
  std::vector<std::shared_ptr<Followed>> added(starts.size());
  const auto make = [&](std::size_t i) {
    added[i] = std::make_shared<Followed>(onlooker_, starts[i].entry, starts[i].next.value_or(0));
    if (!starts[i].next) starts[i].next = added[i]->next = added[i]->first_row_kept(until);
  };
  std::vector<std::size_t> datasets;  // Their schemas have to be read.
  for (std::size_t i = 0; i < starts.size(); ++i) starts[i].entry.dataset ? datasets.push_back(i) : make(i);
  onlooker_.for_each(datasets.size(), [&](std::size_t i) { make(datasets[i]); });
  require_no_plain_bytes(onlooker_, added);

  const std::scoped_lock lock(looking_, giving_);
  for (const std::shared_ptr<Followed>& domain : added) {
    forget(domain->entry().name);
    followed_.emplace(domain->entry().name, domain);
    const std::uint32_t stripe = onlooker_.layout.stripe_of(domain->entry().index);
    stripes_.try_emplace(stripe, onlooker_, stripe).first->second.add(domain);
  }
  changed_.raise();
}

void Following::remove(std::string_view name) {
  const std::scoped_lock lock(looking_, giving_);
  if (!forget(name)) fail(Errc::not_found, "'", name, "' is not being followed");
  changed_.raise();  // The background may be waiting for that name's news to be taken.
}

bool Following::forget(std::string_view name) {
  const auto found = followed_.find(name);
  if (found == followed_.end()) return false;
  bool had_news = false;
  for (std::vector<Update>& news : ready_)
    had_news |= std::erase_if(news, [&](const Update& update) { return update.name == name; }) != 0;
  ready_.remove_if([](const std::vector<Update>& news) { return news.empty(); });
  if (beacon_ && !has_something()) beacon_->put_out();
  const bool had_ended = std::exchange(found->second->ended, true);
  followed_.erase(found);
  return had_news || !had_ended;
}

std::vector<Update> Following::read(Deadline deadline, Errors errors) {
  Platform& platform = onlooker_.platform;
  const Time start = platform.now(), until = deadline.from(start);
  for (;;) {
    const std::uint32_t ticket = changed_.ticket();
    const bool expired = platform.expired(until);
    const Pause pause = has_background_ ? Pause{} : step(expired ? start : Time::min());
    if (std::vector<Update> news = take(errors); !news.empty()) return news;
    // An interrupted call has expired before its time, and is owed no look.
    if (expired && platform.now() < until) fail(Errc::timeout, "the follower has no news yet");
    const Time last = std::max(until, start + kPatienceForOneLook);
    if (expired && (pause.up_to_date || platform.expired(last))) return {};
    wait(pause, ticket, expired ? last : until);
  }
}

Following::Pause Following::step(Time asked_at) {
  const std::scoped_lock looking(looking_);
  if (const std::scoped_lock giving(giving_); has_something()) return {};
  std::list<std::vector<Update>> found(1);  // Handing this over needs no memory.
  std::vector<Update>& news = found.front();
  Pause pause;
  std::exception_ptr failure;
  try {
    const NoCancel no_cancel;
    double bytes_of_news = 0;
    for (const auto& [number, stripe] : stripes_) bytes_of_news += stripe.bytes_of_news_in_a_second();
    const Duration beat = beat_for(bytes_of_news), bunch = beat / kBunchesInABeat;
    const bool takes_bunches = bunch > kAmongSeveralLooks && stripes_.size() > 1 && asked_at == Time::min();
    const Time now = onlooker_.platform.now();
    for (auto& [number, stripe] : stripes_) {
      stripe.advance(news, asked_at, beat);
      pause.up_to_date &= stripe.is_up_to(asked_at);
      if (!stripe.look()) {
        pause.until = std::min(pause.until, stripe.due_at());
      } else if (takes_bunches && !stripe.has_backlog()) {
        pause.until = std::min(pause.until, now - now.time_since_epoch() % bunch + bunch);
      } else {
        pause.looks.push_back(*stripe.look());
      }
    }
    require_not_replaced(*onlooker_.pool);
  } catch (const std::exception&) {  // A lack of memory too: the cursors have passed what is in `news`.
    failure = std::current_exception();
  }
  if (!failure && news.empty()) return pause;

  const std::scoped_lock giving(giving_);
  if (!news.empty()) ready_.splice(ready_.end(), found);
  failure_ = std::move(failure);
  if (beacon_) beacon_->light();
  changed_.raise();
  return {};
}

void Following::wait(const Pause& pause, std::uint32_t ticket, Time deadline) const {
  const Time until = std::min(pause.until, deadline);
  if (pause.looks.empty()) return changed_.wait(ticket, until);
  const Duration longest = pause.looks.size() > 1 ? kAmongSeveralLooks : kBesideOneLook;
  // The next step reports a failure.
  std::ignore = attempt([&] {
    return pause.looks.front().wait({.deadline = std::min(until, onlooker_.platform.now() + longest)});
  });
}

std::vector<Update> Following::take(Errors errors) {
  const std::scoped_lock lock(giving_);
  if (!has_something()) return {};
  std::vector<Update> news;
  if (!ready_.empty()) {
    if (errors == Errors::alone) news = take_an_error(ready_.front());
    if (news.empty()) news.swap(ready_.front());
    if (ready_.front().empty()) ready_.pop_front();
  }
  const std::exception_ptr failure = news.empty() ? std::exchange(failure_, nullptr) : nullptr;
  if (beacon_ && !has_something()) beacon_->put_out();
  changed_.raise();
  if (failure) std::rethrow_exception(failure);
  return news;
}

void Following::put_back(std::vector<Update> news) {
  if (news.empty()) return;
  const std::scoped_lock lock(giving_);
  ready_.push_front(std::move(news));
  if (beacon_) beacon_->light();
  changed_.raise();
}

int Following::descriptor() {
  const std::scoped_lock lock(giving_);
  if (!beacon_) beacon_.emplace();
  if (has_something()) beacon_->light();
  if (!background_)
    background_ = onlooker_.platform.start_thread("fablock-follow", [this] { look_in_the_background(); });
  has_background_ = true;
  return beacon_->descriptor();
}

void Following::look_in_the_background() {
  for (std::uint32_t ticket = changed_.ticket(); !closing_; ticket = changed_.ticket())
    wait(step(Time::min()), ticket, kNever);
}

}  // namespace detail

using namespace detail;

Result<Follower> Follower::open(const Table& table, std::span<const Cursor> cursors, Deadline deadline) {
  Peer& peer = Access::peer(table);
  return peer.call([&] {
    // With kNever, a reader with no seat would give up on a silent server.
    const Time until = std::min(deadline.from(peer.platform().now()), kFarOff);
    return Following::open(peer.platform(), peer.shared_pool(), cursors, until);
  });
}

Result<Follower> Follower::open(const std::string& region, std::span<const Cursor> cursors,
                                const OpenOptions& options, Deadline deadline) {
  return attempt_call([&] {
    Platform& platform = system_platform();
    const Time until = deadline.from(platform.now());
    return Following::open(platform, open_pool_by(platform, until, region, options), cursors, until);
  });
}

Result<> Follower::add(std::span<const Cursor> cursors, Deadline deadline) const {
  return following_->maker.call([&] { following_->add(cursors, deadline); });
}

Result<> Follower::remove(std::string_view name) const {
  return following_->maker.call([&] { following_->remove(name); });
}

Result<std::vector<Update>> Follower::read(Deadline deadline) const {
  return following_->maker.call([&] { return following_->read(deadline); });
}

Result<int> Follower::descriptor() const {
  return following_->maker.call([&] { return following_->descriptor(); });
}

}  // namespace fablock
