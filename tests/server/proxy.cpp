#include "tests/server/proxy.hpp"

#include <fcntl.h>

#include <algorithm>
#include <asio/post.hpp>
#include <asio/steady_timer.hpp>
#include <asio/write.hpp>
#include <deque>
#include <future>

#include "platform/fail.hpp"
#include "platform/system.hpp"
#include "wire/url.hpp"

namespace fablock::test {

using asio::ip::tcp;
using Clock = std::chrono::steady_clock;

constexpr std::size_t kMaxOverheardBytes = 1 << 20;

// One direction of one connection.
struct Proxy::Flow {
  struct Packet {
    Clock::time_point due;
    std::string bytes;  // Empty for the end of the stream.
  };

  Flow(Direction direction, std::shared_ptr<tcp::socket> from, std::shared_ptr<tcp::socket> to)
      : direction(direction), from(std::move(from)), to(std::move(to)), timer(this->from->get_executor()) {}

  Direction direction;
  std::shared_ptr<tcp::socket> from, to;
  asio::steady_timer timer;
  std::array<char, 65536> buffer{};
  std::deque<Packet> packets;
  bool cut = false;
  bool busy = false;
};

Proxy::Proxy(const std::string& server, detail::Duration round_trip)
    : acceptor_(io_, {asio::ip::address_v4::loopback(), 0}),
      address_(detail::text(acceptor_.local_endpoint())),
      delay_(round_trip / 2) {
  const auto [host, port] = detail::word::split_address(server);
  server_ = *tcp::resolver(io_).resolve(host, port).begin();
  accept();
  thread_ = detail::system_platform().start_thread("proxy", [this] { io_.run(); });
}

Proxy::~Proxy() { io_.stop(); }

void Proxy::cut(Direction directions) {
  on_loop([&] { cut_ = directions; });
}

void Proxy::forget() {
  on_loop([&] {
    for (const auto& flow : flows_) flow->cut = true;
  });
}

void Proxy::heal() {
  on_loop([&] {
    cut_ = 0;
    for (const auto& flow : flows_) {
      flow->cut = false;
      forward(flow);
    }
  });
}

void Proxy::set_round_trip(detail::Duration round_trip) {
  on_loop([&] { delay_ = round_trip / 2; });
}

void Proxy::reset() {
  on_loop([&] {
    for (const auto& flow : std::exchange(flows_, {})) flow->from->close();
    cut_ = 0;
  });
}

bool Proxy::holding() {
  bool holding = false;
  on_loop([&] {
    holding =
        std::ranges::any_of(flows_, [](const auto& flow) { return !flow->packets.empty() && !flow->busy; });
  });
  return holding;
}

std::string Proxy::overheard() {
  std::string copy;
  on_loop([&] { copy = overheard_; });
  return copy;
}

void Proxy::accept() {
  acceptor_.async_accept([this](const std::error_code& failure, tcp::socket accepted) {
    accept();
    const auto client = std::make_shared<tcp::socket>(std::move(accepted));
    const auto server = std::make_shared<tcp::socket>(io_);
    std::error_code down = failure;
    if (!down) server->connect(server_, down);
    if (down) return;
    for (const auto& socket : {client, server}) {
      socket->set_option(tcp::no_delay(true), down);
      fcntl(socket->native_handle(), F_SETFD, FD_CLOEXEC);
    }
    read(flows_.emplace_back(std::make_shared<Flow>(kToServer, client, server)));
    read(flows_.emplace_back(std::make_shared<Flow>(kToClient, server, client)));
  });
}

void Proxy::read(const std::shared_ptr<Flow>& flow) {
  flow->from->async_read_some(asio::buffer(flow->buffer),
                              [this, flow](const std::error_code& ended, std::size_t size) {
                                flow->packets.push_back({Clock::now() + delay_, {flow->buffer.data(), size}});
                                if (flow->direction == kToServer && overheard_.size() < kMaxOverheardBytes)
                                  overheard_.append(flow->buffer.data(), size);
                                forward(flow);
                                if (!ended) read(flow);
                              });
}

void Proxy::forward(const std::shared_ptr<Flow>& flow) {
  if (flow->busy || flow->packets.empty() || flow->cut || (cut_ & flow->direction) != 0) return;
  flow->busy = true;
  flow->timer.expires_at(flow->packets.front().due);
  flow->timer.async_wait([this, flow](std::error_code ignored) {
    if (flow->packets.front().bytes.empty()) {
      flow->to->shutdown(tcp::socket::shutdown_send, ignored);
      flows_.remove(flow);
      return;
    }
    asio::async_write(*flow->to, asio::buffer(flow->packets.front().bytes),
                      [this, flow](const std::error_code&, std::size_t) {
                        flow->packets.pop_front();
                        flow->busy = false;
                        forward(flow);
                      });
  });
}

void Proxy::on_loop(const std::function<void()>& step) {
  std::packaged_task<void()> task(step);
  const std::future<void> done = task.get_future();
  asio::post(io_, [task = std::move(task)]() mutable { task(); });
  done.wait();
}

}  // namespace fablock::test
