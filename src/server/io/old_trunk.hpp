// A server's end of the TCP connection from a relay of format 5, which carries many clients' connections as
// its lanes. It knows nothing of their bytes, so each has its own encryption. docs/wire-format.md has the
// format.
//
// To a server, a trunk is one stranger until the client of its first lane has been let in. Until then its
// other lanes wait, and it ends with that first one. So it is under the very limits that a connection is.
//
// Every call is for the socket's thread, unless it says otherwise.
#pragma once

#include <asio/steady_timer.hpp>
#include <atomic>
#include <mutex>
#include <optional>
#include <unordered_map>

#include "server/core/environment.hpp"
#include "server/io/packet_schedule.hpp"
#include "server/io/tcp.hpp"

namespace fablock::detail::server {

inline constexpr std::string_view kOldTrunkMagic = "Trunk 1\n";  // No client's first byte is this one's.

struct OldTrunkHead {
  enum Kind : std::uint16_t { kData = 1, kCredit, kOpen, kClose };

  std::uint32_t lane;
  Kind kind;
  std::uint16_t size = 0;  // Of the data that follows, or of the credit.
};

class OldTrunk;

class OldLane {
 public:
  using OnRead = std::function<void(const std::error_code&, std::size_t)>;

  // So many bytes may have been sent and not yet read, each way.
  static constexpr std::size_t kWindow = 256 << 10;
  // A server closes a lane that brings more while it waits to be served. A greeting and a first message fit.
  static constexpr std::size_t kMostBytesWhileWaiting = 1088;

  OldLane(const std::shared_ptr<OldTrunk>& trunk, std::uint32_t number);

  const tcp::socket::executor_type& thread() const { return thread_; }
  // The trunk's. Fails with Errc::unavailable if that has ended.
  std::shared_ptr<tcp::socket> socket() const;

  // Like a socket's, these two call back later, and one of each may be under way.
  void read(std::span<std::byte> into, OnRead then);
  void await_room(Step then);
  // Any thread may call these two. The first gives how many bytes it took, and is for one thread at a time.
  // It drops them once the lane has ended, which a read then reports.
  std::size_t send(View bytes);
  bool has_ended() const { return ended_; }
  // Its client has been let in, so the trunk is no stranger.
  void vouch_for_trunk();
  // Its owner must call this, even if the other end has.
  void close();

 private:
  friend OldTrunk;

  void call_back();

  const std::weak_ptr<OldTrunk> trunk_;
  const tcp::socket::executor_type thread_;
  const std::uint32_t number_;
  std::atomic<std::size_t> credit_ = kWindow;
  std::atomic<bool> ended_ = false;
  Bytes arrived_;
  std::size_t credit_owed_ = 0;
  Duration without_credit_{};  // While it had bytes to send.
  std::span<std::byte> into_;  // Empty until its first read.
  OnRead on_read_;
  Step on_room_;
  PacketSchedule::Speaker speaker_;  // Under its trunk's mutex.
};

// It keeps itself alive until its last lane is closed or its connection breaks.
class OldTrunk : public std::enable_shared_from_this<OldTrunk> {
 public:
  using OnLane = std::function<void(std::shared_ptr<OldLane>)>;

  static constexpr std::size_t kMaxLanes = 4096;
  static constexpr std::size_t kMaxLanesOfAStranger = 128;

  // `on_lane` is given each lane but the first.
  OldTrunk(tcp::socket socket, OnLane on_lane);
  OldTrunk(const OldTrunk&) = delete;
  ~OldTrunk();

  // This comes first, and gives the first lane. A server has greeted the caller before it knows that it is a
  // relay, so that greeting counts as this lane's.
  std::shared_ptr<OldLane> accept(View first_bytes);

 private:
  friend OldLane;

  std::shared_ptr<OldLane> add_lane();
  void serve_lanes();
  void forget(std::uint32_t lane);
  void patrol();
  void read();
  void parse();
  void take_opening(std::uint32_t lane);
  void take(const OldTrunkHead& head, View data);
  // Any thread may call these two.
  void queue(const OldTrunkHead& head);
  void queue_data(OldLane& lane, View bytes);
  // The caller of these two holds the mutex. A packet that is full waits for nobody.
  bool is_full() const { return queued_.size() >= OldLane::kWindow / 2; }
  void put(const OldTrunkHead& head, View data = {});
  void write();
  void end();

  tcp::socket socket_;
  const tcp::socket::executor_type thread_ = socket_.get_executor();
  const OnLane on_lane_;
  std::unordered_map<std::uint32_t, std::shared_ptr<OldLane>> lanes_;
  std::uint32_t next_lane_ = 0;
  bool awaits_magic_ = false, ended_ = false;
  bool is_stranger_ = true;
  bool read_awaits_write_ = false;
  Bytes input_;
  std::size_t filled_ = 0;
  Bytes writing_;
  asio::steady_timer gathering_{thread_}, patrol_{thread_};

  std::mutex mutex_;  // For the rest.
  Bytes queued_;
  bool write_is_due_ = false;  // A call of write() will come without another's being posted.
  PacketSchedule schedule_;
  std::optional<Time> gathers_until_;  // While the timer is to make that call.
};

}  // namespace fablock::detail::server
