#include "server/io/channel.hpp"

#include <poll.h>

#include <asio/post.hpp>

#include "platform/dial.hpp"
#include "wire/url.hpp"

namespace fablock::detail::server {
namespace {

constexpr std::size_t kSmallReadBytes = 4 << 10, kLargeReadBytes = 256 << 10;
constexpr std::size_t kMaxInboxBytes = 256 << 10;
// A sender that has queued this much may be waiting to hear that it has gone.
constexpr std::size_t kBacklogBytes = 64 << 10;

}  // namespace

tcp::socket::executor_type Channel::own_thread() const {
  const std::lock_guard lock(thread_mutex_);
  return own_thread_;
}

// A step that was posted before a move follows it.
void Channel::on_own_thread(void (Channel::*step)()) {
  const tcp::socket::executor_type thread = own_thread();
  asio::post(thread, [self = shared_from_this(), step, thread] {
    self->own_thread() == thread ? (*self.*step)() : self->on_own_thread(step);
  });
}

// The socket must have no operation under way.
bool Channel::move_if_asked() {
  if (destination_ == nullptr || awaiting_room_ || lane_ || !can_take_sockets(*destination_)) return false;
  const std::lock_guard wire_lock(wire_mutex_);
  std::error_code code;
  const tcp protocol = socket_.local_endpoint(code).protocol();
  tcp::socket moved(*destination_.exchange(nullptr));
  if (code || moved.assign(protocol, socket_.native_handle(), code)) return false;
  socket_.release();
  socket_ = std::move(moved);
  const std::lock_guard lock(thread_mutex_);
  own_thread_ = socket_.get_executor();
  return true;
}

void Channel::accept(Screen screen, asio::io_context& for_trunk, OldTrunk::OnLane lane_opened) {
  lane_opened_ = std::move(lane_opened);
  screen_ = std::move(screen);
  if (!lane_) for_trunk_ = &for_trunk;
  on_own_thread(&Channel::begin);
}

void Channel::connect(asio::io_context& context, const std::string& address, Screen screen) {
  callee_screen_ = std::move(screen);
  const auto [host, port] = word::split_address(address);
  look_up(context, host, port, [self = shared_from_this(), host = host](const Endpoints& found) {
    if (self->closed_) return;
    if (found.empty()) return self->end({Errc::unavailable, "cannot find the host " + host});
    dial(self->socket_, found,
         [self](const std::error_code& code) { code ? self->end(broken(code)) : self->begin(); });
  });
}

void Channel::begin() {
  if (closed_) return;
  if (!lane_) configure(socket_);
  input_.resize(kSmallReadBytes);
  {
    const std::lock_guard lock(wire_mutex_);
    open_ = true;
  }
  write();
  read();
}

void Channel::read() {
  if (move_if_asked()) return on_own_thread(&Channel::read);
  auto then = [self = shared_from_this()](const std::error_code& code, std::size_t size) {
    code ? self->end(broken(code)) : self->receive(size);
  };
  if (lane_) return lane_->read(input_, std::move(then));
  socket_.async_read_some(asio::buffer(input_.data(), input_.size()), std::move(then));
}

void Channel::become_first_lane(View first_bytes) {
  if (closed_) return;
  {
    const std::lock_guard lock(wire_mutex_);
    lane_ = std::make_shared<OldTrunk>(std::move(socket_), lane_opened_)->accept(first_bytes);
  }
  read();
}

void Channel::screen_callee() {
  if (callee_screen_(socket_) != Intent::write)
    fail(Errc::refused, "its user may only read the region's file");
  const std::lock_guard lock(wire_mutex_);
  callee_screen_ = {};
}

void Channel::receive(std::size_t size) {
  asio::io_context* const for_trunk = std::exchange(for_trunk_, nullptr);
  if (for_trunk != nullptr && static_cast<char>(input_[0]) == kOldTrunkMagic[0]) {
    move_to(*for_trunk);
    move_if_asked();
    return asio::post(own_thread(), std::bind_front(&Channel::become_first_lane, shared_from_this(),
                                                    View(input_).first(size)));
  }
  if (callee_screen_) {
    if (const Result<> passed = attempt([this] { screen_callee(); }); !passed) return end(passed.error());
    flush();
  }
  if (!framing_.shaking_hands()) return go_on(decrypt(size));
  asio::post(handshakes_, [self = shared_from_this(), size] {
    Result<bool> has_output = self->abandoned() ? broken(asio::error::eof) : self->decrypt(size);
    asio::post(self->socket_.get_executor(), [self, has_output] { self->go_on(has_output); });
  });
}

// A server that answered calls which were given up would never reach those that are not.
bool Channel::abandoned() {
  const std::lock_guard lock(wire_mutex_);
  if (lane_) return lane_->has_ended();
  pollfd caller{socket_.native_handle(), POLLRDHUP, 0};
  return !open_ || (screen_ && poll(&caller, 1, 0) > 0);
}

Result<bool> Channel::decrypt(std::size_t size) {
  return attempt([&] {
    const std::lock_guard lock(wire_mutex_);
    framing_.receive(View(input_).first(size));
    const std::size_t most = keeps_buffers() ? kLargeReadBytes : word::kRestingBufferBytes;
    if (size == input_.size() && !screen_) input_.resize(std::min(4 * size, most));
    return !framing_.output().empty();
  });
}

void Channel::go_on(const Result<bool>& has_output) {
  if (!has_output) return end(has_output.error());
  if (*has_output) write();  // The handshake's.
  parse();
}

std::shared_ptr<Channel::Taker> Channel::taker() const {
  const std::lock_guard lock(mutex_);
  return taker_.lock();
}

void Channel::feed(Taker& taker) {
  const Result<> parsed = attempt([&] {
    const std::lock_guard wire_lock(wire_mutex_);
    framing_.set_limit(max_message_bytes_);
    while (const std::optional<View> message = framing_.take_message()) taker.take(*message, allowed_);
    if (!keeps_buffers()) framing_.shrink();
  });
  taker.end_of_packet();
  parsed ? read() : end({Errc::unavailable, parsed.error().what()});
}

void Channel::parse() {
  if (const std::shared_ptr<Taker> found = taker()) return feed(*found);
  std::optional<Precedence> arrived;
  bool stalled = false;
  const Result<> parsed = attempt([&] {
    const std::lock_guard wire_lock(wire_mutex_);
    std::unique_lock lock(mutex_);
    if (max_message_bytes_ != 0) framing_.set_limit(max_message_bytes_);
    while (const std::optional<View> message = framing_.take_message()) {
      if (screen_) {
        lock.unlock();
        allowed_ = std::exchange(screen_, {})(lane_ ? *lane_->socket() : socket_);
        if (const std::optional<word::Key> key = framing_.key(); key && key->read_only)
          allowed_ = Intent::read;
        if (lane_) lane_->vouch_for_trunk();
        lock.lock();
      }
      allowed_ == Intent::write ? inbox_.push(*message) : inbox_.push(as_readers(*message));
      arrived = std::min(arrived.value_or(Precedence::parcels), precedence_of(*message, served_first_));
      stalled = stalled_ = max_message_bytes_ == 0 || inbox_.bytes() >= kMaxInboxBytes;
      if (stalled) break;
    }
    if (!keeps_buffers()) framing_.shrink();
  });
  if (arrived) events_.load()->arrived(*arrived);
  if (!parsed) return end(parsed.error());
  if (!stalled) read();
}

std::optional<View> Channel::take_message() {
  if (taking_.bytes() == 0) {
    const std::lock_guard lock(mutex_);
    taking_.refill_from(inbox_);
    if (!keeps_buffers()) inbox_.shrink();
    if (max_message_bytes_ != 0 && std::exchange(stalled_, false)) on_own_thread(&Channel::parse);
  }
  return taking_.pop();
}

void Channel::let_in(std::size_t max_message_bytes) {
  const std::lock_guard lock(mutex_);
  max_message_bytes_ = max_message_bytes;
  if (std::exchange(stalled_, false)) on_own_thread(&Channel::parse);
}

bool Channel::has_lost_its_key(const word::Secret& secret) {
  std::unique_lock lock(wire_mutex_);
  const std::optional<word::Key> key = framing_.key();
  lock.unlock();
  return key && secret.find(key->name()) != key;
}

void Channel::divert(std::weak_ptr<Taker> taker, std::size_t max_message_bytes) {
  {
    const std::lock_guard lock(mutex_);
    taker_ = std::move(taker);
  }
  let_in(max_message_bytes);
}

void Channel::send(View head, View body) {
  const std::lock_guard lock(mutex_);
  outbox_.push(head, body);
  backlogged_ |= outbox_.bytes() + framed_bytes_ >= kBacklogBytes;
}

std::size_t Channel::unsent_bytes() const {
  const std::lock_guard lock(mutex_);
  return outbox_.bytes() + framed_bytes_;
}

void Channel::flush_here() {
  if (const Result<bool> done = write_some(); !done || !*done) flush();
}

void Channel::flush() { on_own_thread(&Channel::write); }

void Channel::write() {
  if (awaiting_room_) return;
  const Result<bool> done = write_some();
  if (!done) return end(done.error());
  if (*done) return;
  awaiting_room_ = true;
  const auto then = [self = shared_from_this()](const auto&... /*failure*/) {
    self->awaiting_room_ = false;
    self->write();
  };
  lane_ ? lane_->await_room(then) : socket_.async_wait(tcp::socket::wait_write, then);
}

std::size_t Channel::put_on_wire(View bytes) {
  // A channel that is paused has no read under way to tell it.
  if (lane_ && lane_->has_ended()) throw broken(asio::error::eof);
  if (lane_) return lane_->send(bytes);
  const ssize_t size =
      ::send(socket_.native_handle(), bytes.data(), bytes.size(), MSG_NOSIGNAL | MSG_DONTWAIT);
  if (size < 0 && errno != EAGAIN) throw broken({errno, std::system_category()});
  return std::max<ssize_t>(size, 0);
}

Result<bool> Channel::write_some() {
  bool drained = false;
  Result<bool> done = attempt([&] {
    const std::lock_guard wire_lock(wire_mutex_);
    std::unique_lock lock(mutex_);
    if (!callee_screen_) sending_.refill_from(outbox_);
    framed_bytes_ += sending_.bytes();
    lock.unlock();
    framing_.send_framed(sending_.pop_all());
    const View output = open_ ? framing_.output() : View();
    const std::size_t size = output.empty() ? 0 : put_on_wire(output);
    if (size > 0) framing_.sent(size);
    if (!keeps_buffers()) sending_.shrink(), framing_.shrink();
    lock.lock();
    framed_bytes_ = framing_.unsent_bytes();
    drained = framed_bytes_ == 0 && backlogged_;
    backlogged_ = framed_bytes_ > 0;
    return size == output.size();
  });
  if (drained) events_.load()->drained();
  return done;
}

// Any error but a refusal is a passing one, after which the client tries again.
void Channel::end(const Error& error) {
  if (error.code() == Errc::refused) send(word::refusal(error), {});
  close_here();
  std::unique_lock lock(mutex_);
  broken_by_ = error;
  const Events* const events = events_;
  lock.unlock();
  events->broke(error);
}

void Channel::redirect(Events events) {
  later_events_ = std::move(events);
  std::unique_lock lock(mutex_);
  events_ = &later_events_;
  const std::optional<Error> earlier = broken_by_;
  lock.unlock();
  if (earlier) later_events_.broke(*earlier);
}

void Channel::close() { on_own_thread(&Channel::close_here); }

void Channel::close_here() {
  std::ignore = write_some();
  const std::lock_guard lock(wire_mutex_);
  open_ = false;
  closed_ = true;
  std::error_code ignored;
  socket_.close(ignored);
  if (lane_) lane_->close();
}

}  // namespace fablock::detail::server
