// A TCP connection that carries messages, and the thread that drives such connections.
#pragma once

#include <asio/executor_work_guard.hpp>
#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/steady_timer.hpp>
#include <mutex>

#include "fabric/word/framing.hpp"

namespace fablock::detail::word {

using asio::ip::tcp;

// A connection whose other end has not acknowledged a packet for this long is dropped. The kernel of a paused
// process still acknowledges, but only until its buffer is full: a closed window counts as silence.
inline constexpr std::chrono::milliseconds kLinkTimeout{3000};

class Loop {
 public:
  explicit Loop(std::string_view name);
  ~Loop() { stop(); }

  // Returns once no handler is running, and none will.
  void stop();

  asio::io_context context{1};

 private:
  asio::executor_work_guard<asio::io_context::executor_type> work_{context.get_executor()};
  // Makes Asio open its descriptors now. Later, a lack of them would throw on some loop's thread.
  asio::steady_timer first_user_{context};
  std::unique_ptr<Activity> thread_;
};

// In place of code.message(), for a loop's thread. That may still run while the process exits, when Asio's
// error categories have been destroyed.
std::string reason_for(const std::error_code& code);

// Sets the options that every connection has.
void configure(tcp::socket& socket);

// Only its loop's thread may use a channel, except where it says otherwise.
class Channel : public std::enable_shared_from_this<Channel> {
 public:
  class Listener {
   public:
    virtual ~Listener() = default;

    virtual void on_greeting() {}
    // While this is false the channel reads nothing. pump() makes it ask again.
    virtual bool wants_message() { return true; }
    // An Error thrown here closes the channel.
    virtual void on_message(View message) = 0;
    // The last call. It may still send(). The code is Errc::unavailable if the connection broke.
    virtual void on_close(const Error& error) = 0;
  };

  Channel(tcp::socket socket, Side side, const Secret& secret)
      : socket_(std::move(socket)), framing_(side, secret), output_(framing_.greeting()) {}

  void start(std::weak_ptr<Listener> listener);
  // Queues a message for the next pump() or flush(). Any thread may call these three.
  void send(View message);
  // Writes what is queued, and leaves to the loop whatever the socket does not take at once.
  void flush();
  std::size_t unsent_bytes() const;
  // Delivers what has arrived, writes what is queued and reads on.
  void pump();
  void close(const Error& error);

  // From on_message(): all later calls come from that loop.
  void move_to(Loop& loop) { destination_ = &loop; }
  asio::any_io_executor executor() { return socket_.get_executor(); }

 private:
  void deliver(Listener& listener);
  void write();
  std::error_code write_some();
  void read();
  void move();
  void broke(const std::error_code& code);

  tcp::socket socket_;
  Framing framing_;
  std::weak_ptr<Listener> listener_;
  Loop* destination_ = nullptr;
  bool reading_ = false;
  bool awaiting_room_ = false;

  mutable std::mutex writing_;  // For these, the outgoing half of the framing, and closing the socket.
  Bytes output_;
  bool closed_ = false;
};

}  // namespace fablock::detail::word
