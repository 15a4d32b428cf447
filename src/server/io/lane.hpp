// One client's connection, where a trunk carries it.
#pragma once

#include "server/io/carried_pipe.hpp"
#include "wire/pieces.hpp"

namespace fablock::detail::server {

class Trunk;

class Lane final : public CarriedPipe {
 public:
  Lane(std::weak_ptr<Trunk> trunk, word::LaneNumber number) : trunk_(std::move(trunk)), number_(number) {}

  // These are for its trunk, on any thread. The first fails if the client has no credit.
  void receive(View message);
  void end() { ended_ = true; }
  // False if it had too little queued to be waiting for that.
  bool note_drained();

  // These are for the core. The first tells the client that it has been taken in.
  void begin(ConnectionId id);
  bool has_ended() const { return ended_; }
  bool is_served_first() const { return served_first_; }

  std::optional<View> take_message() override;
  void serve_first() override { served_first_ = true; }
  void send(View head, View body) override;
  std::size_t unsent_bytes() const override;
  void flush_here() override;
  void flush() override;
  void close() override;

 private:
  void send_piece(word::Piece::Kind kind, View body = {});

  const std::weak_ptr<Trunk> trunk_;
  const word::LaneNumber number_;
  std::atomic<bool> ended_{false}, served_first_{false};
  std::atomic<std::size_t> uncredited_{0};
  std::atomic<std::size_t> queued_{0};  // Since its trunk was last seen to have sent everything.

  // Only for the core.
  bool took_a_parcel_ = false;
  std::size_t taken_ = 0;  // Since the last credit.
  Bytes head_;
};

}  // namespace fablock::detail::server
