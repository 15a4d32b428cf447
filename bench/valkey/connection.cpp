#include "valkey/connection.hpp"

#include <fcntl.h>
#include <fmt/compile.h>

#include <thread>

#include "platform/fail.hpp"

namespace fablock::bench::valkey {

using Clock = std::chrono::steady_clock;

Connection::Connection(std::string address, const std::string& password, Duration patience)
    : address_(std::move(address)), patience_(patience) {
  const std::size_t colon = address_.rfind(':');
  if (colon == std::string::npos) detail::fail(Errc::invalid_argument, address_, " is not HOST:PORT");
  for (const Time give_up = Clock::now() + patience;;
       std::this_thread::sleep_for(std::chrono::milliseconds(50))) {
    context_.reset(redisConnect(address_.substr(0, colon).c_str(), std::stoi(address_.substr(colon + 1))));
    if (context_->err == 0 || Clock::now() > give_up) break;
  }
  check(context_->err == 0 ? REDIS_OK : REDIS_ERR);
  fcntl(context_->fd, F_SETFL, O_NONBLOCK);
  context_->flags &= ~REDIS_BLOCK;
  if (!password.empty()) call({"AUTH", password});
}

// Encoded here, since hiredis would allocate and format each command twice.
void Connection::add(std::span<const std::string_view> words) {
  command_.clear();
  fmt::format_to(std::back_inserter(command_), FMT_COMPILE("*{}\r\n"), words.size());
  for (const std::string_view word : words) {
    fmt::format_to(std::back_inserter(command_), FMT_COMPILE("${}\r\n"), word.size());
    command_.append(word).append("\r\n");
  }
  check(redisAppendFormattedCommand(context_.get(), command_.data(), command_.size()));
  unsent_ = true;
}

pollfd Connection::interest() const {
  return {context_->fd, static_cast<short>(unsent_ ? POLLIN | POLLOUT : POLLIN), 0};
}

void Connection::exchange(short ready) {
  if ((ready & POLLOUT) != 0) {
    int done = 0;
    check(redisBufferWrite(context_.get(), &done));
    unsent_ = done == 0;
  }
  if ((ready & ~POLLOUT) != 0) check(redisBufferRead(context_.get()));
}

Reply Connection::take() {
  void* taken = nullptr;
  check(redisGetReplyFromReader(context_.get(), &taken));
  Reply reply(static_cast<redisReply*>(taken));
  if (reply && reply->type == REDIS_REPLY_ERROR) detail::fail(Errc::refused, address_, ": ", reply->str);
  return reply;
}

Reply Connection::wait() {
  for (;;) {
    if (Reply reply = take()) return reply;
    pollfd watched = interest();
    if (poll(&watched, 1, static_cast<int>(patience_ / std::chrono::milliseconds(1))) == 0) {
      detail::fail(Errc::timeout, address_, " does not answer");
    }
    exchange(watched.revents);
  }
}

void Connection::check(int status) const {
  if (status != REDIS_OK) detail::fail(Errc::unavailable, address_, ": ", context_->errstr);
}

}  // namespace fablock::bench::valkey
