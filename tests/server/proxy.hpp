// A network between clients and one server on loopback, which can be slowed, cut and healed.
#pragma once

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <list>

#include "platform/platform.hpp"

namespace fablock::test {

class Proxy {
 public:
  enum Direction : unsigned { kToServer = 1, kToClient = 2, kBoth = 3 };

  // `server` is HOST:PORT.
  explicit Proxy(const std::string& server, detail::Duration round_trip = {});
  ~Proxy();

  const std::string& address() const { return address_; }
  std::string url() const { return "tcp://" + address_; }

  // All of these have taken effect when they return. What a cut holds back arrives once it heals.
  void cut(Direction directions);
  // Cuts the connections that there are, and no later one.
  void forget();
  void heal();
  void set_round_trip(detail::Duration round_trip);
  // Closes every connection, losing what was held back. A cut ends too.
  void reset();
  // Whether a cut is holding anything back.
  bool holding();
  // All that clients have sent.
  std::string overheard();

 private:
  struct Flow;

  void accept();
  void read(const std::shared_ptr<Flow>& flow);
  void forward(const std::shared_ptr<Flow>& flow);
  void on_loop(const std::function<void()>& step);

  asio::io_context io_{1};
  asio::ip::tcp::endpoint server_;
  asio::ip::tcp::acceptor acceptor_;
  std::string address_;
  detail::Duration delay_;
  unsigned cut_ = 0;
  std::list<std::shared_ptr<Flow>> flows_;
  std::string overheard_;
  std::unique_ptr<detail::Activity> thread_;
};

}  // namespace fablock::test
