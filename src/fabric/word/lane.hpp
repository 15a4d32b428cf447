// A connection that is a lane of a trunk. Its first message must be an attach.
#pragma once

#include "fabric/word/connection.hpp"
#include "fabric/word/trunk.hpp"
#include "wire/message_queue.hpp"

namespace fablock::detail::word {

class Lane final : public Connection, private Trunk::Rider {
 public:
  struct Setup {
    std::string address{};  // The server's, unless the trunk was made to that.
    bool is_relayed = false;
    const ServerUsers* users = nullptr;  // As for a SocketConnection.
    // These two run on its loop: when a server has taken it, and when it has left its trunk.
    std::function<void()> on_taken = [] {};
    std::function<void(const Lane&)> on_gone;
  };

  Lane(Platform& platform, Trunk& trunk, Signal& ready, Setup setup);
  ~Lane() override;

  bool was_taken() const { return was_taken_; }
  bool has_ended() const { return end_.has_value(); }

  void send(View head, View tail = {}) override;
  void flush() override;
  bool is_broken() const override { return is_short_of_memory_; }
  std::optional<Reply> receive() override;
  bool heard() override { return std::exchange(heard_, false); }
  std::optional<uid_t> servers_user() const override { return servers_user_; }
  bool is_relayed() const override { return setup_.is_relayed; }

 private:
  void pass_on(View head, View tail);
  void take_opening(View news);

  void on_piece(const Piece& piece) override;
  void on_progress() override;
  void on_end(const Error& why) override;

  Platform& platform_;
  Trunk& trunk_;
  Signal& ready_;
  const Setup setup_;
  const LaneNumber number_;
  std::atomic<std::size_t> uncredited_{0};

  // For whoever sends.
  MessageQueue held_;  // They wait for credit.
  bool is_opened_ = false, has_sent_ = false, is_short_of_memory_ = false;

  // For its loop's thread.
  MessageQueue inbox_, taking_;
  bool heard_;
  bool was_taken_ = false;
  std::optional<uid_t> servers_user_;
  std::optional<Error> end_;
};

}  // namespace fablock::detail::word
