#include "server/io/bundle.hpp"

#include <asio/post.hpp>

#include "server/io/sockets.hpp"

namespace fablock::detail::server {
namespace {

using Kind = BundleHead::Kind;

// Mirrors report ten times a second, and give a link up after two seconds of silence.
constexpr std::chrono::seconds kLongSilence{1};
// More is an entry or a copy, which neither waits for company nor makes other stripes wait.
constexpr std::size_t kFewBytes = 8 << 10;

}  // namespace

std::optional<Error> BundledLink::ending() const {
  const std::lock_guard lock(ending_mutex_);
  return ending_;
}

void BundledLink::send(View head, View body) {
  head_.clear();
  word::put(head_, BundleHead{number_, 0, Kind::message});
  word::put_bytes(head_, head);
  bundle_->channel_->send(head_, body);
}

// All links share the room, so that copies of many stripes queue no more ahead of a heartbeat than one does.
std::size_t BundledLink::unsent_bytes() const {
  const std::size_t bytes = bundle_->channel_->unsent_bytes();
  if (bytes > kFewBytes) has_seen_backlog_ = true;
  return bytes;
}

// A thread that goes from stripe to stripe writes once it has been to all that were due.
void BundledLink::flush_here() {
  const std::shared_ptr<Channel>& channel = bundle_->channel_;
  for (asio::io_context* const context : {ticks_, &bundle_->context_}) {
    if (context != nullptr && context->get_executor().running_in_this_thread() &&
        channel->unsent_bytes() <= kFewBytes)
      return asio::post(*context, [channel] { channel->flush_here(); });
  }
  channel->flush_here();
}

void BundledLink::flush() { bundle_->channel_->flush(); }

void BundledLink::close() { bundle_->close(number_); }

void Bundle::begin(const Step& ended) {
  const std::weak_ptr<Bundle> weak = weak_from_this();
  const auto drained = [weak] {
    if (const std::shared_ptr<Bundle> self = weak.lock()) self->note_drained();
  };
  const auto broke = [weak, ended](const Error& why) {
    if (const std::shared_ptr<Bundle> self = weak.lock()) self->end(why);
    ended();
  };
  channel_->redirect({[](Precedence) {}, drained, broke});
  channel_->serve_first();
  channel_->divert(weak, Sockets::kMaxMirrorMessageBytes);
}

std::shared_ptr<BundledLink> Bundle::open(std::uint32_t stripe, PortHandle port) {
  const std::lock_guard lock(mutex_);
  const bool is_silent = last_number_ != 0 && heard_.load() + kLongSilence < std::chrono::steady_clock::now();
  if (has_ended_ || is_silent) return nullptr;
  send({++last_number_, static_cast<std::uint16_t>(stripe), Kind::open});
  return links_[last_number_] =
             std::make_shared<BundledLink>(shared_from_this(), last_number_, std::move(port));
}

void Bundle::close(std::uint32_t number) {
  if (const std::lock_guard lock(mutex_); links_.erase(number) == 0) return;
  send({number, 0, Kind::close});
  channel_->flush();
}

void Bundle::tell(const Link& link, bool may_run_here) {
  Port::Visit attend = [link](Sockets& sockets) { sockets.attend(link); };
  may_run_here ? link->port_->dispatch(std::move(attend)) : link->port_->post(std::move(attend));
}

void Bundle::take(View message, Intent allowed) {
  if (allowed != Intent::write) fail(Errc::refused, "a user who may only read cannot be a mirror");
  word::Reader reader(message);
  const auto head = reader.take<BundleHead>();
  const std::lock_guard lock(mutex_);
  if (head.kind == Kind::open) {
    if (switchboard_ == nullptr || head.link <= std::exchange(last_number_, head.link))
      word::Reader::malformed("a link cannot be opened");
    PortHandle port =
        head.stripe < word::kMaxStripes && !has_ended_ ? switchboard_->find(head.stripe) : nullptr;
    has_refused_ |= !port;
    if (!port) return send({head.link, head.stripe, Kind::absent});
    links_[head.link] = std::make_shared<BundledLink>(shared_from_this(), head.link, std::move(port));
    return;
  }
  const auto found = links_.find(head.link);
  if (found == links_.end()) return;  // This end has closed it.
  const Link link = found->second;
  auto arrival = std::ranges::find(arrived_, link, &Arrival::link);
  if (arrival == arrived_.end()) arrival = arrived_.insert(arrival, {link});
  arrival->bytes += message.size();
  if (head.kind == Kind::message) return link->push(reader.rest());
  const std::lock_guard links_lock(link->ending_mutex_);
  link->ending_ = head.kind == Kind::absent ? Error(Errc::not_found, "its machine does not have the stripe")
                                            : broken(asio::error::eof);
  links_.erase(found);
}

// This thread runs the cores that have little to do, once it has woken the others.
void Bundle::end_of_packet() {
  heard_ = std::chrono::steady_clock::now();
  if (std::exchange(has_refused_, false)) channel_->flush();
  std::ranges::sort(arrived_, std::greater(), &Arrival::bytes);
  for (const auto& [link, bytes] : arrived_) tell(link, bytes <= kFewBytes || arrived_.size() == 1);
  arrived_.clear();
}

void Bundle::note_drained() {
  const std::lock_guard lock(mutex_);
  for (const auto& [number, link] : links_) {
    if (!link->has_seen_backlog_.exchange(false)) continue;
    link->set_drained();
    tell(link);
  }
}

void Bundle::end(const Error& why) {
  std::unique_lock lock(mutex_);
  has_ended_ = true;
  const auto ended = std::exchange(links_, {});
  lock.unlock();
  channel_->close();
  for (const auto& [number, link] : ended) {
    if (const std::lock_guard links_lock(link->ending_mutex_); !link->ending_) link->ending_ = why;
    tell(link);
  }
}

std::shared_ptr<BundledLink> Bundles::open(const std::string& address, std::uint32_t stripe,
                                           const PortHandle& port) {
  const std::lock_guard lock(mutex_);
  std::shared_ptr<Bundle>& bundle = latest_[address];
  if (std::shared_ptr<BundledLink> link = bundle ? bundle->open(stripe, port) : nullptr) return link;

  asio::io_context& context = threads_.next_for_mirrors();
  const auto channel = std::make_shared<Channel>(tcp::socket(context), nullptr, context, word::Side::client,
                                                 secret_, Channel::Events{});
  bundle = std::make_shared<Bundle>(channel, context, nullptr);
  std::erase_if(all_, [](const std::weak_ptr<Bundle>& its) { return its.expired(); });
  all_.push_back(bundle);
  channel->send(word::message(word::Verb::bundle), {});
  std::shared_ptr<BundledLink> link = bundle->open(stripe, port);
  bundle->begin();
  if (const Result<> begun = attempt([&] { channel->connect(context, address, screen_); }); !begun)
    bundle->end(begun.error());
  return link;
}

void Bundles::drop_removed_keys() {
  const std::lock_guard lock(mutex_);
  for (const std::weak_ptr<Bundle>& weak : all_) {
    if (const std::shared_ptr<Bundle> bundle = weak.lock(); bundle && bundle->has_lost_its_key(secret_))
      bundle->end({Errc::unavailable, "its key has been removed"});
  }
}

}  // namespace fablock::detail::server
