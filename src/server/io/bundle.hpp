// One connection between two machines that carries the links of all their stripes' mirrors. Heartbeats,
// reports and answers that fall due together then share a packet, so an idle stripe costs next to nothing.
//
// After Verb::bundle, each message is a BundleHead and perhaps a link's message. Only the caller opens links.
// A link behaves as a connection of its own would, and all of a bundle's links end with it. It never stops
// reading, since the mirrors bound what they have under way.
#pragma once

#include <unordered_map>

#include "server/io/carried_pipe.hpp"
#include "server/io/channel.hpp"
#include "server/io/socket_threads.hpp"
#include "server/io/switchboard.hpp"

namespace fablock::detail::server {

struct BundleHead {
  enum class Kind : std::uint16_t { open, message, close, absent };

  std::uint32_t link;
  std::uint16_t stripe;
  Kind kind;
};

class Bundle;

class BundledLink final : public CarriedPipe {
 public:
  BundledLink(std::shared_ptr<Bundle> bundle, std::uint32_t number, PortHandle port)
      : bundle_(std::move(bundle)), number_(number), port_(std::move(port)) {}

  // These are for the core. `ticks` is as in ThreadedLoop.
  void begin(ConnectionId id, asio::io_context* ticks) { set_id(id), ticks_ = ticks; }
  // Why it has ended, if it has. Messages that came before that may still be taken.
  std::optional<Error> ending() const;

  std::optional<View> take_message() override { return pop(AfterBurst::keeps_buffers); }
  void serve_first() override {}
  void send(View head, View body) override;
  std::size_t unsent_bytes() const override;
  void flush_here() override;
  void flush() override;
  void close() override;

 private:
  friend Bundle;

  const std::shared_ptr<Bundle> bundle_;
  const std::uint32_t number_;
  const PortHandle port_;
  mutable std::atomic<bool> has_seen_backlog_{false};

  // Only for the core.
  asio::io_context* ticks_ = nullptr;
  Bytes head_;

  mutable std::mutex ending_mutex_;
  std::optional<Error> ending_;
};

// Thread-safe.
class Bundle final : public Channel::Taker, public std::enable_shared_from_this<Bundle> {
 public:
  // The context is the channel's. With a switchboard, the other end has called, and may open links.
  Bundle(std::shared_ptr<Channel> channel, asio::io_context& context, const Switchboard* switchboard)
      : channel_(std::move(channel)), context_(context), switchboard_(switchboard) {}

  Bundle(const Bundle&) = delete;
  ~Bundle() override { channel_->close(); }

  // Takes over the channel's messages and events. It calls `ended` once the channel has broken.
  void begin(const Step& ended = [] {});
  // For the caller. It gives null if the bundle has ended, or is so silent that a new one might do better.
  std::shared_ptr<BundledLink> open(std::uint32_t stripe, PortHandle port);
  void note_drained();
  void end(const Error& why);
  bool has_lost_its_key(const word::Secret& secret) const { return channel_->has_lost_its_key(secret); }

 private:
  friend BundledLink;
  using Link = std::shared_ptr<BundledLink>;

  struct Arrival {
    Link link;
    std::size_t bytes = 0;
  };

  static void tell(const Link& link, bool may_run_here = false);

  void take(View message, Intent allowed) override;
  void end_of_packet() override;
  void send(BundleHead head) { channel_->send(std::as_bytes(std::span(&head, 1)), {}); }
  void close(std::uint32_t number);

  const std::shared_ptr<Channel> channel_;
  asio::io_context& context_;
  const Switchboard* const switchboard_;
  std::atomic<Time> heard_{std::chrono::steady_clock::now()};

  // Only for the channel's thread.
  std::vector<Arrival> arrived_;
  bool has_refused_ = false;

  std::mutex mutex_;  // For the rest.
  std::unordered_map<std::uint32_t, Link> links_;
  std::uint32_t last_number_ = 0;
  bool has_ended_ = false;
};

// The bundles on which this process calls other machines. Thread-safe.
class Bundles {
 public:
  Bundles(SocketThreads& threads, const word::Secret& secret, const Channel::Screen& screen)
      : threads_(threads), secret_(secret), screen_(screen) {}

  // To that stripe's mirror at HOST:PORT. The port is that of the stripe which calls.
  std::shared_ptr<BundledLink> open(const std::string& address, std::uint32_t stripe, const PortHandle& port);
  void drop_removed_keys();

 private:
  SocketThreads& threads_;
  const word::Secret& secret_;
  const Channel::Screen& screen_;
  std::mutex mutex_;
  std::map<std::string, std::shared_ptr<Bundle>>
      latest_;  // By address. Older ones last as long as a link does.
  std::vector<std::weak_ptr<Bundle>> all_;
};

}  // namespace fablock::detail::server
