// One connection that carries messages: a TCP socket, or a lane of a relay's trunk. Its socket's thread does
// the system calls and the encryption, and any thread may make the public calls. Handshakes take far longer
// than messages and come in storms, so they are left to another thread.
#pragma once

#include <atomic>
#include <mutex>

#include "server/core/environment.hpp"
#include "server/io/local_user.hpp"
#include "server/io/old_trunk.hpp"
#include "server/io/pipe.hpp"
#include "server/io/precedence.hpp"
#include "wire/message_queue.hpp"

namespace fablock::detail::server {

class Channel final : public Pipe, public std::enable_shared_from_this<Channel> {
 public:
  // Says what the other end may do, or refuses it by throwing. It sees an incoming connection at its first
  // message, and a dialled one at its first bytes, since a socket has no owner until it is accepted.
  using Screen = std::function<Intent(tcp::socket&)>;

  // They are called with no lock held, perhaps after close().
  struct Events {
    std::function<void(Precedence)> arrived;  // There are messages to take.
    Step drained;                             // A backlog has gone.
    std::function<void(const Error&)> broke;
  };

  // Takes a channel's messages on its thread, in place of take_message().
  class Taker {
   public:
    virtual ~Taker() = default;

    // It must not flush or close the channel. If it fails, the channel breaks.
    virtual void take(View message, Intent allowed) = 0;
    // There are no more for now. No lock is held.
    virtual void end_of_packet() = 0;
  };

  // With a lane, the socket is a closed one of the same thread.
  Channel(tcp::socket socket, std::shared_ptr<OldLane> lane, asio::io_context& handshakes, word::Side side,
          const word::Secret& secret, Events events)
      : first_events_(std::move(events)),
        handshakes_(handshakes),
        socket_(std::move(socket)),
        lane_(std::move(lane)),
        framing_(side, secret) {}

  // One of these comes first. The second takes HOST:PORT, and sends no message until the screen has allowed
  // the other end to write.
  // If the caller is a relay, all of its lanes go to that context, and stay there. Each but the first
  // is given to `lane_opened`.
  void accept(Screen screen, asio::io_context& for_trunk, OldTrunk::OnLane lane_opened);
  // The context is that of its socket.
  void connect(asio::io_context& context, const std::string& address, Screen screen);

  // For its next owner, once. That hears of a break even if it came earlier.
  void redirect(Events events);
  tcp::socket::executor_type own_thread() const;

  std::optional<View> take_message() override;
  void let_in(std::size_t max_message_bytes) override;
  // In place of let_in().
  void divert(std::weak_ptr<Taker> taker, std::size_t max_message_bytes);
  // It moves when it next begins a read.
  void move_to(asio::io_context& context) override { destination_ = &context; }
  void serve_first() override { served_first_ = true; }
  bool has_lost_its_key(const word::Secret& secret) override;

  void send(View head, View body) override;
  std::size_t unsent_bytes() const override;
  void flush_here() override;
  void flush() override;
  void close() override;
  // The same, on its own thread or once that has stopped.
  void close_here();

 private:
  // Mirrors and stewards are few, and heartbeats are small. Senders may be hundreds.
  bool keeps_buffers() const { return served_first_; }
  void on_own_thread(void (Channel::*step)());
  bool move_if_asked();
  void begin();
  void read();
  void become_first_lane(View first_bytes);
  void screen_callee();
  void receive(std::size_t size);
  // Says whether there is something to send.
  Result<bool> decrypt(std::size_t size);
  void go_on(const Result<bool>& has_output);
  bool abandoned();
  void parse();
  void feed(Taker& taker);
  std::shared_ptr<Taker> taker() const;
  void write();
  std::size_t put_on_wire(View bytes);
  // What the socket takes at once. True if that was all that it has to take for now.
  Result<bool> write_some();
  void end(const Error& error);

  const Events first_events_;
  Events later_events_;
  std::atomic<const Events*> events_{&first_events_};
  asio::io_context& handshakes_;
  word::MessageQueue taking_;  // Only for take_message().
  std::atomic<bool> served_first_{false};
  std::atomic<asio::io_context*> destination_{nullptr};

  // Only for the socket's thread, or for a handshake that it waits for.
  Screen screen_;
  Intent allowed_ = Intent::write;
  Bytes input_;
  bool awaiting_room_ = false, closed_ = false;
  asio::io_context* for_trunk_ = nullptr;  // Until its first bytes have come.
  OldTrunk::OnLane lane_opened_;

  std::mutex wire_mutex_;  // For these, and held across system calls.
  tcp::socket socket_;
  std::shared_ptr<OldLane> lane_;
  word::Framing framing_;
  word::MessageQueue sending_;
  bool open_ = false;
  Screen callee_screen_;  // Until the other end has passed it. Only the socket's thread changes it.

  mutable std::mutex thread_mutex_;  // For the next. It is taken last.
  tcp::socket::executor_type own_thread_ = socket_.get_executor();

  mutable std::mutex mutex_;  // For the rest. It is taken second.
  word::MessageQueue inbox_, outbox_;
  std::size_t framed_bytes_ = 0;
  std::size_t max_message_bytes_ = 0;  // 0 until it is let in.
  std::weak_ptr<Taker> taker_;
  std::optional<Error> broken_by_;
  bool stalled_ = false, backlogged_ = false;
};

}  // namespace fablock::detail::server
