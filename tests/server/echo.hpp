// Servers that give each message back, and callers of theirs, for tests of what lies between the two.
#pragma once

#include <gtest/gtest.h>

#include <random>
#include <set>

#include "fabric/word/dialler.hpp"
#include "platform/system.hpp"
#include "server/io/sockets.hpp"

namespace fablock::test {

namespace server = detail::server;
namespace word = detail::word;

inline word::Secret echos_secret() { return word::Tls::derive_key("the secret of an echo"); }

// What the stripes of one process share.
class EchoProcess {
 public:
  explicit EchoProcess(const word::Secret& secret = echos_secret())
      : reception(secret, std::bind_front(&EchoProcess::screen, this), 2) {}

  void open() {
    if (!std::exchange(is_open_, true)) reception.open();
  }
  // The TCP connections that it has ever let in at that address.
  std::size_t connections(const server::tcp::endpoint& address) {
    const std::lock_guard lock(mutex_);
    return callers_[address].size();
  }

 private:
  detail::Intent screen(const server::tcp::socket& socket) {
    std::error_code gone;
    const std::lock_guard lock(mutex_);
    callers_[socket.local_endpoint(gone)].insert(socket.remote_endpoint(gone));
    return detail::Intent::write;
  }

  std::mutex mutex_;
  std::map<server::tcp::endpoint, std::set<server::tcp::endpoint>> callers_;
  bool is_open_ = false;

 public:
  server::Reception reception;
};

// One stripe. Its replies have that for their position. It ends a connection that sends a single byte.
class Echo : public server::Network::Handler {
 public:
  explicit Echo(const word::Secret& secret = echos_secret(), const std::string& address = "127.0.0.1:0")
      : Echo(std::make_shared<EchoProcess>(secret), 0, address) {}
  Echo(std::shared_ptr<EchoProcess> process, std::uint32_t stripe, const std::string& address = "127.0.0.1:0")
      : process_(std::move(process)),
        stripe_(stripe),
        address_(process_->reception.bind(server::resolve(address), stripe)),
        sockets_(loop_, process_->reception, stripe) {}
  ~Echo() override { stop(); }

  void start() { sockets_.listen(*this), loop_.start(), process_->open(); }
  void stop() { loop_.stop(); }

  std::string address() const { return detail::text(address_); }
  std::string url() const { return "tcp://" + address(); }
  std::size_t connections() { return process_->connections(address_); }

  std::atomic<std::size_t> clients = 0;  // They have been heard, and have not gone.
  std::atomic<bool> pauses_newcomers = false;

 private:
  void on_message(server::ConnectionId connection, word::View message) override {
    if (heard_.insert(connection).second && pauses_newcomers) sockets_.set_paused(connection, true);
    clients = heard_.size();
    sockets_.send(connection, word::message(word::Status::ok, std::uint64_t{stripe_}), message);
    if (message.size() != 1) return;
    sockets_.close(connection);
    on_closed(connection, {Errc::refused, ""});
  }
  void on_closed(server::ConnectionId connection, const Error& /*why*/) override {
    heard_.erase(connection);
    clients = heard_.size();
  }

  const std::shared_ptr<EchoProcess> process_;
  const std::uint32_t stripe_;
  const server::tcp::endpoint address_;
  std::set<server::ConnectionId> heard_;
  server::ThreadedLoop loop_;
  server::Sockets sockets_;
};

// What one process has for its calls.
struct Host {
  explicit Host(const std::string& first_address, const word::Secret& secret = echos_secret())
      : dialler(detail::system_platform(), detail::system_network(), secret, users, first_address) {}

  word::ServerUsers users;
  word::Dialler dialler;
};

inline void in_task(const std::function<void()>& body) { detail::system_platform().start_task(body); }

inline word::Bytes attach_to(std::uint32_t stripe) {
  word::Attach attach;
  attach.stripe = stripe;
  return word::message(word::Verb::attach, attach);
}

// One connection, which begins with an attach. Only for a task.
class Caller {
 public:
  Caller(Host& host, const std::string& address, word::Route route, std::uint32_t stripe = 0)
      : Caller(
            [&](detail::Signal& ready) {
              return host.dialler.connect({address, 0}, route, ready);
            },
            stripe) {}
  explicit Caller(const std::function<std::unique_ptr<word::Connection>(detail::Signal&)>& connect,
                  std::uint32_t stripe = 0)
      : stripe_(stripe), connection_(connect(ready_)) {
    send(attach_to(stripe));
  }

  bool is_relayed() const { return connection_->is_relayed(); }

  void send(word::Bytes message) {
    connection_->send(sent_.emplace_back(std::move(message)));
    connection_->flush();
  }
  void send(std::size_t size) {
    word::Bytes message(size);
    std::ranges::generate(message, [] { return static_cast<std::byte>(random_()); });
    send(std::move(message));
  }
  // It fails if the connection does.
  void expect_echoes() {
    for (; !sent_.empty(); sent_.pop_front()) {
      const word::Reply reply = next_reply();
      EXPECT_EQ(reply.position, stripe_);
      EXPECT_TRUE(std::ranges::equal(reply.rest, sent_.front()));
    }
  }
  void forget_one() { sent_.pop_front(); }
  void exchange() { send(100), expect_echoes(); }

  word::Reply next_reply() {
    for (std::uint32_t ticket = ready_.ticket();; ticket = ready_.ticket()) {
      if (const std::optional<word::Reply> reply = connection_->receive()) return *reply;
      connection_->flush();
      ready_.wait(ticket, detail::kNever);
    }
  }

 private:
  static inline std::minstd_rand random_;

  const std::uint32_t stripe_;
  detail::Signal ready_{detail::system_platform()};
  const std::unique_ptr<word::Connection> connection_;
  std::deque<word::Bytes> sent_;
};

}  // namespace fablock::test
