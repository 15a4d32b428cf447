// One connection to a Valkey or Redis server, through hiredis. Any failure throws.
#pragma once

#include <hiredis/hiredis.h>
#include <poll.h>

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "settings.hpp"

namespace fablock::bench::valkey {

struct Free {
  void operator()(redisReply* reply) const { freeReplyObject(reply); }
  void operator()(redisContext* context) const { redisFree(context); }
};
using Reply = std::unique_ptr<redisReply, Free>;

class Connection {
 public:
  // It waits for the server to come up. `address` is HOST:PORT.
  Connection(std::string address, const std::string& password, Duration patience);

  // Adds a command to the pipeline.
  void add(std::span<const std::string_view> words);
  void add(std::initializer_list<std::string_view> words) { add(std::span(words)); }
  // Sends what it can and takes what has come, as poll() allows. Neither waits.
  pollfd interest() const;
  void exchange(short ready);
  // Null if the next has not come yet.
  Reply take();

  Reply wait();
  Reply call(std::initializer_list<std::string_view> words) { return add(words), wait(); }

 private:
  void check(int status) const;

  std::string address_;
  Duration patience_;
  std::unique_ptr<redisContext, Free> context_;
  bool unsent_ = false;
  std::string command_;
};

}  // namespace fablock::bench::valkey
