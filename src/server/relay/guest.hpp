// The trunk between a relay and one program of its host. Each of its lanes is spliced to a lane of an uplink,
// and their pieces pass unchanged, so credit runs from the server to the program. It has a task of its own.
#pragma once

#include "platform/relay_socket.hpp"
#include "server/relay/uplinks.hpp"

namespace fablock::detail::word::relay {

class Guest {
 public:
  // `on_refusal` hears why a program was turned away.
  Guest(Platform& platform, LocalSocket socket, const Secret& secret, Uplinks& uplinks,
        std::function<void(const Error&)> on_refusal);
  Guest(const Guest&) = delete;
  ~Guest();

  bool has_gone() const { return has_gone_; }

 private:
  class Splice final : public Trunk::Rider {
   public:
    Splice(Guest& guest, LaneNumber number, std::shared_ptr<Uplink> uplink)
        : guest_(guest),
          number_(number),
          uplink_(std::move(uplink)),
          upper_number_(uplink_->add(guest, *this)) {}
    ~Splice() override { uplink_->remove(guest_, upper_number_); }

    void send(Piece::Kind kind, View head, View tail = {}) {
      uplink_->send(guest_, upper_number_, kind, head, tail);
    }

   private:
    void on_piece(const Piece& piece) override;
    void on_end(const Error& why) override { guest_.close_lane(number_, why.what()); }

    Guest& guest_;
    const LaneNumber number_;
    const std::shared_ptr<Uplink> uplink_;
    const LaneNumber upper_number_;
  };

  void converse(Socket& socket);
  void take(View message);
  void open(const Piece& piece);
  void send(const Piece& piece);
  // The program then closes it too.
  void close_lane(LaneNumber lane, std::string_view why);

  Uplinks& uplinks_;
  Signal signal_;
  LocalSocket socket_;  // Until its task has begun.
  Framing framing_;
  Bytes head_;
  std::unordered_map<LaneNumber, Splice> splices_;
  bool is_welcomed_ = false, stopping_ = false, has_gone_ = false;
  std::unique_ptr<Activity> task_;
};

}  // namespace fablock::detail::word::relay
