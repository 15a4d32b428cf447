// What carries the messages of one of a Network's connections. The core's steps make these calls.
#pragma once

#include <asio/io_context.hpp>
#include <optional>

#include "server/core/environment.hpp"
#include "wire/secret.hpp"

namespace fablock::detail::server {

class Pipe {
 public:
  virtual ~Pipe() = default;

  // The sender is held up until its messages are taken, and past the first one until let_in().
  // A message lasts until the next is taken.
  virtual std::optional<View> take_message() = 0;
  virtual void let_in(std::size_t /*max_message_bytes*/) {}
  // Makes that context's thread its own, if it has a socket to itself.
  virtual void move_to(asio::io_context& /*context*/) {}
  virtual void serve_first() = 0;
  // Whether it has TLS of its own, under a key that has since been removed or been given other rights.
  virtual bool has_lost_its_key(const word::Secret& /*secret*/) { return false; }

  virtual void send(View head, View body) = 0;
  virtual std::size_t unsent_bytes() const = 0;
  // Both write what send() has queued. The first does it on the caller's thread, as far as it can.
  virtual void flush_here() = 0;
  virtual void flush() = 0;

  // What is queued still goes, if the socket takes it at once.
  virtual void close() = 0;
};

}  // namespace fablock::detail::server
