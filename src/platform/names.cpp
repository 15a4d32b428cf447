#include "platform/names.hpp"

#include <netdb.h>

#include <algorithm>
#include <asio/post.hpp>
#include <cstring>
#include <map>
#include <mutex>
#include <thread>

#include "platform/fail.hpp"
#include "platform/system.hpp"

namespace fablock::detail {
namespace {

using Name = std::pair<std::string, std::string>;  // A host and a port.
using Waiter = std::function<void(Endpoints)>;

// Not through Asio, whose error categories are destroyed while the process exits.
Endpoints endpoints_of(const Name& name) {
  addrinfo wanted{};
  wanted.ai_flags = AI_NUMERICSERV;
  wanted.ai_socktype = SOCK_STREAM;
  addrinfo* list = nullptr;
  if (getaddrinfo(name.first.c_str(), name.second.c_str(), &wanted, &list) != 0) return {};
  const std::unique_ptr<addrinfo, void (*)(addrinfo*)> owner(list, freeaddrinfo);
  Endpoints found;
  for (const addrinfo* one = list; one != nullptr; one = one->ai_next)
    std::memcpy(found.emplace_back().data(), one->ai_addr, one->ai_addrlen);
  std::ranges::stable_sort(found, {}, [](const auto& one) { return one.address().is_v6(); });
  return found;
}

// What a context shares with the threads, which may outlast it.
class LookUps : public std::enable_shared_from_this<LookUps> {
 public:
  explicit LookUps(asio::io_context& context) : context_(context) {}

  void add(const Name& name, Waiter waiter) {
    const std::lock_guard lock(mutex_);
    if (!waiters_.contains(name)) start(name);
    waiters_[name].push_back(std::move(waiter));
  }

  void drop_all() {
    const std::lock_guard lock(mutex_);
    waiters_.clear();
  }

 private:
  void start(const Name& name) {
    const sigset_t signals = block_signals();
    const Result<> started = attempt([&] {
      std::thread([self = shared_from_this(), name] { self->finish(name, endpoints_of(name)); }).detach();
    });
    pthread_sigmask(SIG_SETMASK, &signals, nullptr);
    if (!started) fail(Errc::unavailable, "cannot look ", name.first, " up: ", started.error().what());
  }

  void finish(const Name& name, const Endpoints& found) {
    const std::lock_guard lock(mutex_);
    const auto waiting = waiters_.extract(name);
    if (!waiting) return;
    for (Waiter& waiter : waiting.mapped())
      asio::post(context_, [waiter = std::exchange(waiter, {}), found] { waiter(found); });
  }

  asio::io_context& context_;  // It is there while anybody waits.
  std::mutex mutex_;
  std::map<Name, std::vector<Waiter>> waiters_;
};

class NameService : public asio::io_context::service {
 public:
  static inline asio::io_context::id id;

  explicit NameService(asio::io_context& context)
      : service(context), look_ups(std::make_shared<LookUps>(context)) {}

  const std::shared_ptr<LookUps> look_ups;

 private:
  void shutdown() override { look_ups->drop_all(); }
};

}  // namespace

void look_up(asio::io_context& context, const std::string& host, const std::string& port, Waiter then) {
  std::error_code named;
  const asio::ip::address number = asio::ip::make_address(host, named);
  if (!named) {
    const Endpoints only{{number, static_cast<std::uint16_t>(std::stoi(port))}};
    return void(asio::post(context, [then = std::move(then), only] { then(only); }));
  }
  asio::use_service<NameService>(context).look_ups->add({host, port}, std::move(then));
}

}  // namespace fablock::detail
