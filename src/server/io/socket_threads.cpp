#include "server/io/socket_threads.hpp"

#include <asio/post.hpp>

#include "platform/system.hpp"

namespace fablock::detail::server {

// One thread's handlers may hold a socket of another, so all of them go before any thread does.
SocketThreads::~SocketThreads() {
  stop();
  for_each([](Thread& thread, std::string_view) { thread.context.shutdown(); });
}

void SocketThreads::for_each(const std::function<void(Thread&, std::string_view)>& visit) {
  visit(reception_, "fablock-accept");
  for (Thread& thread : handshakes_) visit(thread, "fablock-tls");
  for (Thread& thread : clients_) visit(thread, "fablock-net");
  for (Thread& thread : mirrors_) visit(thread, "fablock-mirror");
}

void SocketThreads::start() {
  for_each([](Thread& thread, std::string_view name) {
    thread.activity = system_platform().start_thread(name, [&thread] { thread.context.run(); });
  });
}

void SocketThreads::stop() {
  for_each([](Thread& thread, std::string_view) {
    if (thread.activity) asio::post(thread.context, [&thread] { thread.context.stop(); });
    thread.activity.reset();
  });
}

}  // namespace fablock::detail::server
