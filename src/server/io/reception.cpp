#include "server/io/reception.hpp"

#include <fcntl.h>

#include "server/io/sockets.hpp"
#include "wire/url.hpp"

namespace fablock::detail::server {
namespace {

using namespace std::chrono_literals;
using word::Verb;

constexpr Duration kPatrolEvery = 250ms;
constexpr Duration kStrangersLeastStay = 250ms;
constexpr Duration kReadKeysEvery = 1s;
constexpr Duration kAcceptRetry = 10ms;
constexpr std::size_t kCallersInATurn = 32;

Duration processor_time_of_thread() {
  timespec time{};
  clock_gettime(CLOCK_THREAD_CPUTIME_ID, &time);
  return std::chrono::seconds(time.tv_sec) + std::chrono::nanoseconds(time.tv_nsec);
}

bool has_verb(View message, Verb verb) { return !message.empty() && static_cast<Verb>(message[0]) == verb; }

// Empty if the message is too short, or the number is no stripe's.
std::optional<std::uint32_t> stripe_at(View message, std::size_t offset) {
  if (message.size() < offset + sizeof(std::uint32_t)) return std::nullopt;
  const auto stripe = word::Reader(message.subspan(offset)).take<std::uint32_t>();
  return stripe < word::kMaxStripes ? std::optional(stripe) : std::nullopt;
}

}  // namespace

tcp::endpoint resolve(const std::string& address) {
  const auto [host, port] = word::split_address(address);
  asio::io_context context;
  std::error_code code;
  const auto results = tcp::resolver(context).resolve(host, port, tcp::resolver::numeric_service, code);
  if (code) fail(Errc::unavailable, "cannot find the host ", host, ": ", code.message());
  for (const auto& result : results) {
    if (result.endpoint().address().is_v4()) return result;
  }
  return *results.begin();
}

Reception::Reception(const word::Secret& secret, Channel::Screen screen, unsigned client_threads,
                     unsigned mirror_threads)
    : secret_(secret), screen_(std::move(screen)), threads_(client_threads, mirror_threads) {
  threads_.start();
}

Reception::~Reception() {
  threads_.stop();
  for (const auto& [id, caller] : callers_) {
    caller.channel->close_here();
    // A link that was opened as its stripe stopped has nobody to close it, and it keeps its bundle.
    if (caller.bundle) caller.bundle->end(broken(asio::error::eof));
  }
}

tcp::endpoint Reception::bind(const tcp::endpoint& address, std::optional<std::uint32_t> stripe) try {
  tcp::acceptor acceptor(threads_.reception(), address);
  fcntl(acceptor.native_handle(), F_SETFD, FD_CLOEXEC);
  acceptor.non_blocking(true);
  tcp::endpoint bound = acceptor.local_endpoint();
  Door& added = doors_.emplace_back(Door{std::move(acceptor), {stripe, {bound.port()}}});
  for (Door& other : doors_) {
    if (&other == &added || other.acceptor.local_endpoint().address() != bound.address()) continue;
    added.entrance.ports.push_back(other.entrance.ports.front());
    other.entrance.ports.push_back(bound.port());
  }
  return bound;
} catch (const std::system_error& error) {
  fail(Errc::system, "cannot listen on ", address, ": ", error.code().message());
}

void Reception::open_door(int door) {
  const auto take_in = [this](std::shared_ptr<const StewardDoor::Call> call, View attach) {
    const std::optional<std::uint32_t> stripe =
        stripe_at(attach, sizeof(Verb) + offsetof(word::Attach, stripe));
    PortHandle port = switchboard_.find(stripe.value_or(0));
    if (!port) port = switchboard_.find_any(Switchboard::kDesk);
    if (port) port->post([call = std::move(call)](Sockets& sockets) { sockets.adopt(*call); });
  };
  steward_door_.emplace(threads_.reception(), door, take_in);
}

void Reception::open() {
  post([this] {
    for (Door& door : doors_) accept(door);
    patrol();
    if (secret_ && !secret_.path().empty()) keep_following_keys(0);
  });
  if (threads_.count_for_clients() > 1)
    asio::post(threads_.for_clients(0), [this] { keep_sampling(now(), {}); });
}

void Reception::post_after(Duration pause, Step step) {
  auto timer = std::make_unique<asio::steady_timer>(threads_.reception(), pause);
  asio::steady_timer& waiting = *timer;
  waiting.async_wait([timer = std::move(timer), step = std::move(step)](const std::error_code&) { step(); });
}

void Reception::keep_sampling(Time last, Duration worked) {
  sample_timer_.expires_at(last + ThreadCount::kSampleEvery);
  sample_timer_.async_wait([this, last, worked](const std::error_code& cancelled) {
    if (cancelled) return;
    const Time time = now();
    const Duration worked_now = processor_time_of_thread();
    const unsigned before = thread_count_.in_use();
    thread_count_.note_sample(time - sample_timer_.expiry(), 1.0 * (worked_now - worked) / (time - last));
    if (const unsigned count = thread_count_.in_use(); count != before) spread_over(count);
    keep_sampling(time, worked_now);
  });
}

void Reception::spread_over(unsigned threads) {
  post([this, threads] {
    threads_in_use_ = 1;
    while (threads_in_use_ < threads && can_take_sockets(threads_.for_clients(threads_in_use_)))
      ++threads_in_use_;
    for (const auto& [id, caller] : callers_) {
      if (!caller.bundle) caller.channel->move_to(threads_.scattered(id, threads_in_use_));
    }
    switchboard_.post_to_all([count = threads_in_use_](Sockets& sockets) { sockets.spread_over(count); });
  });
}

void Reception::accept(Door& door) {
  door.acceptor.async_accept(next_context(), [this, &door](const std::error_code& code, tcp::socket socket) {
    if (!code) {
      take_in(door, std::move(socket));
      take_in_those_waiting(door);
      return accept_once_there_is_room(door);
    }
    // The usual cause is a lack of descriptors.
    drop_strangers(now() - kPatrolEvery);
    if (code.value() == EMFILE || code.value() == ENFILE) {
      switchboard_.post_to_all(&Sockets::note_shortage);
      close_if([](const Caller& caller) { return caller.trunk && !caller.trunk->has_lanes(); });
    }
    post_after(kAcceptRetry, [this, &door] { accept(door); });
  });
}

// A caller that was dropped in its handshake would only call again, so each gets some time.
bool Reception::has_room_for_a_stranger() const {
  return strangers_.size() < kMaxStrangers || strangers_.begin()->second + kStrangersLeastStay <= now();
}

void Reception::take_in_those_waiting(Door& door) {
  for (std::size_t taken = 1; taken < kCallersInATurn && strangers_.size() < kMaxStrangers; ++taken) {
    std::error_code none_waits;
    tcp::socket socket = door.acceptor.accept(next_context(), none_waits);
    if (none_waits) return;
    take_in(door, std::move(socket));
  }
}

void Reception::accept_once_there_is_room(Door& door) {
  if (has_room_for_a_stranger()) return accept(door);
  post_after(kAcceptRetry, [this, &door] { accept_once_there_is_room(door); });
}

// Lanes wait here, as connections do in the kernel's queue.
void Reception::line_up(const WaitingLane& waiting) {
  if (waiting_lanes_.size() >= OldTrunk::kMaxLanes)
    return asio::post(waiting.lane->thread(), [lane = waiting.lane] { lane->close(); });
  waiting_lanes_.push_back(waiting);
  if (waiting_lanes_.size() == 1) take_in_lanes();
}

void Reception::take_in_lanes() {
  for (; !waiting_lanes_.empty() && has_room_for_a_stranger(); waiting_lanes_.pop_front()) {
    const auto& [lane, door] = waiting_lanes_.front();
    take_in(*door, tcp::socket(lane->thread()), lane);
  }
  if (!waiting_lanes_.empty()) post_after(kAcceptRetry, [this] { take_in_lanes(); });
}

void Reception::take_in(const Door& door, tcp::socket socket, std::shared_ptr<OldLane> lane) {
  if (strangers_.size() >= kMaxStrangers) close(strangers_.begin()->first);
  const ConnectionId id = ++last_id_;
  const auto drained = [this, id] {
    if (const auto found = callers_.find(id); found != callers_.end() && found->second.trunk)
      found->second.trunk->note_drained();
  };
  Channel::Events events{.arrived = [this, id](Precedence) { post([this, id] { hear(id); }); },
                         .drained = [this, drained] { post(drained); },
                         .broke = [this, id](const Error&) { post([this, id] { close(id); }); }};
  const auto channel =
      std::make_shared<Channel>(std::move(socket), std::move(lane), threads_.for_handshake(id),
                                word::Side::server, secret_, std::move(events));
  callers_[id] = {channel, &door};
  strangers_[id] = now();
  channel->accept(screen_, threads_.for_clients(id), [this, &door](const std::shared_ptr<OldLane>& opened) {
    post([this, opened, &door] { line_up({opened, &door}); });
  });
}

void Reception::hear(ConnectionId id) {
  const auto found = callers_.find(id);
  if (found == callers_.end()) return;
  Caller& caller = found->second;
  const std::optional<View> message = caller.channel->take_message();
  if (!message) return;
  caller.messages.emplace_back(message->begin(), message->end());
  if (caller.messages.size() == 1 && word::is_trunk_hello(*message)) return begin_trunk(id, caller);
  if (caller.messages.size() == 1 && has_verb(*message, Verb::bundle) &&
      switchboard_.find(Switchboard::kDesk))
    return begin_bundle(id, caller);
  // A mirror names its stripe in its second message.
  if (caller.messages.size() == 1 && has_verb(*message, Verb::mirror) &&
      switchboard_.find(Switchboard::kDesk))
    return caller.channel->let_in(Sockets::kMaxMirrorMessageBytes);

  const PortHandle port = port_for(caller);
  if (!port) return close(id);
  port->post([channel = caller.channel, messages = std::move(caller.messages)](Sockets& sockets) {
    sockets.take_over(channel, messages);
  });
  callers_.erase(found);
  strangers_.erase(id);
}

void Reception::begin_trunk(ConnectionId id, Caller& caller) {
  strangers_.erase(id);
  caller.trunk = std::make_shared<Trunk>(caller.channel, switchboard_, caller.door->entrance);
  caller.trunk->begin();
}

void Reception::begin_bundle(ConnectionId id, Caller& caller) {
  strangers_.erase(id);
  asio::io_context& context = threads_.next_for_mirrors();
  caller.channel->move_to(context);
  caller.bundle = std::make_shared<Bundle>(caller.channel, context, &switchboard_);
  caller.bundle->begin([this, id] { post([this, id] { close(id); }); });
}

// A lone server's stripe refuses those that have come to the wrong address, and so does a mirror that has an
// address to itself, if the caller is a mirror.
PortHandle Reception::port_for(const Caller& caller) const {
  const View first = caller.messages.front();
  const std::optional<std::uint32_t> own = caller.door->entrance.stripe;
  const PortHandle desk = switchboard_.find(Switchboard::kDesk);
  const auto find = [this](std::optional<std::uint32_t> stripe) {
    return stripe ? switchboard_.find(*stripe) : nullptr;
  };
  PortHandle port;
  if (desk && has_verb(first, Verb::attach)) {
    port = find(stripe_at(first, sizeof(Verb) + offsetof(word::Attach, stripe)));
  } else if (desk && has_verb(first, Verb::mirror)) {
    port = find(stripe_at(caller.messages.back(), word::kStripeInReport));
    if (!port) port = find(own);
  } else if (!desk || !has_verb(first, Verb::machine)) {
    port = switchboard_.find_any(own);
  }
  return port ? port : desk;
}

void Reception::close(ConnectionId id) {
  const auto taken = callers_.extract(id);
  strangers_.erase(id);
  if (!taken) return;
  taken.mapped().channel->close();
  if (taken.mapped().trunk) taken.mapped().trunk->end();
  if (taken.mapped().bundle) taken.mapped().bundle->end(broken(asio::error::eof));
}

void Reception::close_if(const std::function<bool(const Caller&)>& is_unwanted) {
  std::vector<ConnectionId> unwanted;
  for (const auto& [id, caller] : callers_) {
    if (is_unwanted(caller)) unwanted.push_back(id);
  }
  for (const ConnectionId id : unwanted) close(id);
}

void Reception::patrol() {
  drop_strangers(now() - kStrangerTimeout);
  post_after(kPatrolEvery, [this] { patrol(); });
}

void Reception::drop_strangers(Time arrived_before) {
  while (!strangers_.empty() && strangers_.begin()->second < arrived_before) close(strangers_.begin()->first);
}

// The file is read on another thread, since its disk may stall. A handshake may have seen a change first.
void Reception::keep_following_keys(std::uint64_t changes) {
  post_after(kReadKeysEvery, [this, changes] {
    asio::post(threads_.for_handshake(), [this, changes] {
      secret_.read_again();
      post([this, changes, latest = secret_.changes()] {
        if (latest != changes) {
          close_if([this](const Caller& caller) { return caller.channel->has_lost_its_key(secret_); });
          bundles_.drop_removed_keys();
          switchboard_.post_to_all(&Sockets::drop_removed_keys);
        }
        keep_following_keys(latest);
      });
    });
  });
}

}  // namespace fablock::detail::server
