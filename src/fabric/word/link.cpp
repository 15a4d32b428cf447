#include "fabric/word/link.hpp"

#include <algorithm>
#include <asio/post.hpp>

#include "platform/system.hpp"

namespace fablock::detail::word {
namespace {

using namespace std::chrono_literals;

constexpr std::size_t kMaxInFlight = 64;
constexpr std::size_t kUsualRunBytes = 1000;
constexpr std::size_t kMaxBacklogBytes = 16 << 20;
// Well under any sensible dead_after, so that after a restart all peers beat again at about the same time.
constexpr Duration kReconnectEvery = 10ms;
// A batch that has had no answer for this many round trips no longer holds back the next.
constexpr int kOverdueRoundTrips = 2;

Time now() { return system_platform().now(); }

std::size_t weight(const Exchange& exchange) { return exchange.request.size() + exchange.read_bytes; }

bool is_run(const Exchange& exchange) { return Reader(exchange.request).take<Verb>() == Verb::run; }

Bytes empty_run() {
  Bytes run;
  run.reserve(kUsualRunBytes);
  put(run, Verb::run);
  return run;
}

bool any_writes(const std::deque<Ticket>& queue) {
  return std::ranges::any_of(queue, [](const Ticket& ticket) { return ticket->writes; });
}

void fail_all(const std::deque<Ticket>& queue, const Error& error) {
  for (const Ticket& ticket : queue) {
    ticket->error = error;
    ticket->finish();
  }
}

}  // namespace

Link::Link(Remote& remote, const Attach& attach, std::function<void(const Error&)> on_end)
    : remote_(remote),
      attach_(attach),
      on_end_(std::move(on_end)),
      context_(remote.loop(attach.urgent != 0).context),
      alarm_(context_),
      retry_(context_) {}

const Ticket& Link::enqueue(Bytes request) {
  if (ended_) throw Error(*ended_);
  backlog_bytes_ += request.size();
  queued_.push_back(std::make_shared<Exchange>());
  queued_.back()->request = std::move(request);
  return queued_.back();
}

Place Link::add(const std::optional<Access>& access) {
  const std::size_t added = access ? kAccessHeadBytes + access->size : 0;
  const std::lock_guard lock(mutex_);
  const bool fits = !queued_.empty() && weight(*queued_.back()) + added <= kMaxRunBytes;
  const Ticket& run = fits ? queued_.back() : enqueue(empty_run());
  Place place{run, run->read_bytes};
  if (!access) return place;
  put_access(run->request, *access);
  backlog_bytes_ += added;
  if (access->written != nullptr) {
    run->writes = true;
    fetched_.forget(access->address, access->size);
  } else {
    run->read_bytes += access->size;
    fetched_.remember(access->address, access->size, place);
  }
  return place;
}

std::optional<Fetched::Piece> Link::find(Address address) {
  const std::lock_guard lock(mutex_);
  return fetched_.find(address);
}

void Link::forget(Address address, std::size_t size) {
  const std::lock_guard lock(mutex_);
  fetched_.forget(address, size);
}

Ticket Link::call(Bytes request, std::function<void(const Exchange&)> then) {
  Lock lock(mutex_);
  Ticket ticket = enqueue(std::move(request));
  ticket->then = std::move(then);
  lock.unlock();
  send();
  return ticket;
}

void Link::send() {
  Lock lock(mutex_);
  if (queued_.empty()) return;
  wanted_ = true;
  if (silent_since_.load() == kNever) silent_since_ = now();
  transmit(std::move(lock));
}

void Link::send_stray_writes() {
  const Lock lock(mutex_, std::try_to_lock);
  if (!lock || wanted_ || !any_writes(queued_)) return;
  asio::post(context_, [self = shared_from_this()] { self->send(); });
}

bool Link::wait(Exchange& exchange, Time deadline) {
  if (deadline != kNever) deadline = std::max(deadline, now() - silence() + remote_.patience());
  const bool finished = exchange.wait_until(deadline);
  if (exchange.waiters == 0 && exchange.returning > 0) transmit();  // The thinking time has begun.
  return finished;
}

Link::Queue Link::take_all() {
  const std::lock_guard lock(mutex_);
  Queue all = std::exchange(in_flight_, {});
  all.insert(all.end(), queued_.begin(), queued_.end());
  queued_.clear();
  backlog_bytes_ = 0;
  wanted_ = false;
  silent_since_ = kNever;
  return all;
}

void Link::end(const Error& error) {
  {
    const std::lock_guard lock(mutex_);
    if (ended_) return;
    ended_ = error;
  }
  asio::post(context_, [self = shared_from_this(), error] {
    fail_all(self->take_all(), error);
    self->retry_.cancel();
    self->alarm_.close();
    if (self->channel_) self->channel_->close(error);
  });
}

bool Link::overfull() const { return backlog_bytes_ > kMaxBacklogBytes; }

bool Link::has_unanswered_writes() const {
  const std::lock_guard lock(mutex_);
  return any_writes(queued_) || any_writes(in_flight_);
}

Welcome Link::welcome() const {
  const std::lock_guard lock(mutex_);
  return welcome_;
}

Duration Link::silence() const {
  const Time since = silent_since_;
  return since == kNever ? 0ns : now() - since;
}

std::string Link::trouble() const {
  const std::lock_guard lock(mutex_);
  return text("the word server at ", remote_.endpoint(attach_.stripe).name, " does not answer",
              trouble_.empty() ? "" : ": ", trouble_);
}

// A long batch leaves a run at a time, so that the server can start and other threads can get at the queue.
void Link::transmit(Lock lock) {
  for (; wanted_ && !ended_ && in_flight_.size() < kMaxInFlight; lock.lock()) {
    if (!attached_) return connect_soon();
    const Time time = now();
    if (const Time due = next_departure(); time < due) return alarm_.set(due);
    Exchange& leaving = *in_flight_.emplace_back(std::move(queued_.front()));
    queued_.pop_front();
    leaving.sent = time;
    channel_->send(leaving.request);
    wanted_ = !queued_.empty();
    earliest_ = wanted_ || attach_.urgent != 0 ? time : time + kOverdueRoundTrips * remote_.round_trip();
    gathering_.reset();
    alarm_.set(kNever);
    const std::shared_ptr<Channel> channel = channel_;
    lock.unlock();
    channel->flush();
  }
}

// A thread that just misses a batch loses a whole round trip, so the batch waits for those that will be back.
Time Link::next_departure() const {
  if (!gathering_) return earliest_;
  if (gathering_->returning == 0) return {};
  if (gathering_->waiters > 0) return earliest_;
  return std::min(gathering_->last_woken.load() + kThinkingTime, earliest_);
}

void Link::connect_soon() {
  if (std::exchange(connecting_, true)) return;
  asio::post(context_, [self = shared_from_this(), time = earliest_] {
    self->retry_.expires_at(time);
    self->retry_.async_wait([self](const std::error_code& cancelled) {
      if (!cancelled) self->connect();
    });
  });
}

void Link::connect() {
  if (const std::lock_guard lock(mutex_); ended_) return;
  const std::vector<tcp::endpoint>& found = remote_.endpoint(attach_.stripe).found;
  const tcp::endpoint& address = found[attempts_++ % found.size()];
  const auto socket = std::make_shared<tcp::socket>(context_);
  std::error_code failure;
  if (attach_.urgent == 0) failure = alarm_.open([self = shared_from_this()] { self->transmit(); });
  if (!failure) socket->open(address.protocol(), failure);
  if (failure) return on_close({Errc::unavailable, reason_for(failure)});
  configure(*socket);
  socket->async_connect(address, [this, self = shared_from_this(), socket](const std::error_code& code) {
    if (code) return on_close({Errc::unavailable, reason_for(code)});
    if (const std::lock_guard lock(mutex_); ended_) return;
    channel_ = std::make_shared<Channel>(std::move(*socket), Side::client, remote_.secret());
    channel_->start(self);
  });
}

void Link::on_greeting() {
  greeted_ = now();
  channel_->send(message(Verb::attach, remote_.introduce(attach_)));
}

void Link::on_message(View message) {
  Reader reply(message);
  const auto status = reply.take<Status>();
  const auto position = reply.take<std::uint64_t>();
  if (status != Status::ok) throw error_of(status, reply.rest());
  if (attached_) return answered(position, reply.rest());
  welcomed(reply);
}

void Link::welcomed(Reader reply) {
  const auto welcome = reply.take<Welcome>();
  remote_.saw(attach_.stripe, welcome.now);
  remote_.measured(now() - greeted_);
  Lock lock(mutex_);
  attached_ = true;
  welcome_ = welcome;
  trouble_.clear();
  transmit(std::move(lock));
}

void Link::answered(std::uint64_t position, View answer) {
  std::unique_lock lock(mutex_);
  if (in_flight_.empty()) fail(Errc::refused, "an answer came for no request");
  const Ticket ticket = in_flight_.front();
  const bool run = is_run(*ticket);
  if (run && answer.size() != ticket->read_bytes) fail(Errc::refused, "an answer has the wrong size");
  in_flight_.pop_front();
  backlog_bytes_ -= weight(*ticket);
  const Time time = now();
  silent_since_ = in_flight_.empty() && !wanted_ ? kNever : time;
  gathering_ = ticket;
  transmit(std::move(lock));

  remote_.saw(attach_.stripe, {welcome_.now.start, welcome_.now.start_id, position});
  if (run) remote_.measured(time - ticket->sent);
  ticket->reply.assign(answer.begin(), answer.end());
  ticket->finish();
}

void Link::on_close(const Error& error) {
  const std::string& server = remote_.endpoint(attach_.stripe).name;
  Lock lock(mutex_);
  connecting_ = attached_ = false;
  channel_.reset();
  gathering_.reset();
  earliest_ = now() + kReconnectEvery;
  if (ended_) return;
  if (error.code() != Errc::unavailable) {
    lock.unlock();
    return give_up({error.code(), text("word server ", server, ": ", error.what())});
  }
  if (any_writes(in_flight_)) {
    lock.unlock();
    system_platform().mark("word.write_in_doubt", attach_.seat);
    return give_up(
        {Errc::unavailable, text("a write to word server ", server, " is in doubt: ", error.what())});
  }
  trouble_ = error.what();
  wanted_ |= !in_flight_.empty();
  queued_.insert(queued_.begin(), in_flight_.begin(), in_flight_.end());
  in_flight_.clear();
  transmit(std::move(lock));
  system_platform().mark("word.reconnect", attach_.seat);
}

void Link::give_up(const Error& error) {
  if (on_end_) return on_end_(error);
  fail_all(take_all(), error);
}

}  // namespace fablock::detail::word
