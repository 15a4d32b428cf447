#include "server/io/old_trunk.hpp"

#include <asio/post.hpp>
#include <asio/write.hpp>

#include "wire/framing.hpp"

namespace fablock::detail::server {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
using word::Reader;

constexpr std::size_t kLargestPiece = UINT16_MAX;
constexpr std::size_t kFirstInputBytes = 4 << 10, kMostInputBytes = 2 * kLargestPiece;
constexpr std::size_t kMostQueuedWhileReading = 1 << 20;
constexpr std::uint16_t kCreditStep = 32 << 10;
constexpr Duration kPatrolEvery = 500ms;

View magic() { return std::as_bytes(std::span(kOldTrunkMagic)); }

}  // namespace

OldLane::OldLane(const std::shared_ptr<OldTrunk>& trunk, std::uint32_t number)
    : trunk_(trunk), thread_(trunk->thread_), number_(number) {}

std::shared_ptr<tcp::socket> OldLane::socket() const {
  const std::shared_ptr<OldTrunk> trunk = trunk_.lock();
  if (!trunk || trunk->ended_) throw broken(asio::error::eof);
  return {trunk, &trunk->socket_};
}

void OldLane::read(std::span<std::byte> into, OnRead then) {
  into_ = into;
  on_read_ = std::move(then);
  call_back();
}

void OldLane::await_room(Step then) {
  on_room_ = std::move(then);
  call_back();
}

void OldLane::call_back() {
  if (on_room_ && (credit_ > 0 || ended_)) asio::post(thread_, std::exchange(on_room_, {}));
  if (!on_read_ || (arrived_.empty() && !ended_)) return;
  const std::size_t size = std::min(arrived_.size(), into_.size());
  std::copy_n(arrived_.begin(), size, into_.begin());
  arrived_.erase(arrived_.begin(), arrived_.begin() + static_cast<std::ptrdiff_t>(size));
  const std::error_code code = size == 0 ? asio::error::eof : std::error_code();
  asio::post(thread_, std::bind_front(std::exchange(on_read_, {}), code, size));

  for (credit_owed_ += size; credit_owed_ >= kCreditStep && !ended_; credit_owed_ -= kCreditStep)
    trunk_.lock()->queue({number_, OldTrunkHead::kCredit, kCreditStep});
}

std::size_t OldLane::send(View bytes) {
  const std::shared_ptr<OldTrunk> trunk = trunk_.lock();
  if (!trunk || ended_) return bytes.size();
  const std::size_t taken = std::min<std::size_t>(bytes.size(), credit_);
  credit_ -= taken;
  if (taken != 0) trunk->queue_data(*this, bytes.first(taken));
  return taken;
}

void OldLane::vouch_for_trunk() {
  if (const std::shared_ptr<OldTrunk> trunk = trunk_.lock()) trunk->serve_lanes();
}

void OldLane::close() {
  ended_ = true;
  arrived_ = Bytes();
  call_back();
  if (const std::shared_ptr<OldTrunk> trunk = trunk_.lock()) trunk->forget(number_);
}

OldTrunk::OldTrunk(tcp::socket socket, OnLane on_lane)
    : socket_(std::move(socket)), on_lane_(std::move(on_lane)), input_(kFirstInputBytes) {}

// It has lanes left only if its context is being destroyed. Their callbacks would keep their owners alive.
OldTrunk::~OldTrunk() {
  for (const auto& [number, lane] : lanes_) {
    lane->ended_ = true;
    lane->on_read_ = {};
    lane->on_room_ = {};
  }
}

std::shared_ptr<OldLane> OldTrunk::add_lane() {
  const std::uint32_t number = next_lane_++;
  return lanes_[number] = std::make_shared<OldLane>(shared_from_this(), number);
}

void OldTrunk::serve_lanes() {
  if (!std::exchange(is_stranger_, false)) return;
  for (const auto& [number, lane] : lanes_) {
    if (number != 0) on_lane_(lane);
  }
}

void OldTrunk::forget(std::uint32_t lane) {
  const auto forgotten = lanes_.extract(lane);
  if (!forgotten) return;
  {
    const std::lock_guard lock(mutex_);
    schedule_.stop_awaiting(forgotten.mapped()->speaker_);
  }
  queue({lane, OldTrunkHead::kClose});
  if (is_stranger_ && lane == 0) lanes_.clear();  // The others have no owner yet.
}

// The kernel drops a connection that is not read, but it sees nothing amiss with a lane that gets no credit.
// Nor may a trunk's last bytes keep it open.
void OldTrunk::patrol() {
  patrol_.expires_after(kPatrolEvery);
  patrol_.async_wait(
      [self = shared_from_this(), was_empty = lanes_.empty()](const std::error_code& cancelled) {
        if (cancelled || self->ended_) return;
        if (was_empty) return self->end();
        std::vector<std::shared_ptr<OldLane>> unread;
        for (const auto& [number, lane] : self->lanes_) {
          const bool lacks_credit = static_cast<bool>(lane->on_room_);
          if (lacks_credit && (lane->without_credit_ += kPatrolEvery) > kLinkTimeout) unread.push_back(lane);
        }
        for (const std::shared_ptr<OldLane>& lane : unread) lane->close();
        self->patrol();
      });
}

std::shared_ptr<OldLane> OldTrunk::accept(View first_bytes) {
  std::shared_ptr<OldLane> first = add_lane();
  first->credit_ -= word::Framing::kGreetingBytes;
  awaits_magic_ = true;
  input_.resize(std::max(input_.size(), first_bytes.size()));
  std::ranges::copy(first_bytes, input_.begin());
  filled_ = first_bytes.size();
  asio::post(thread_, [self = shared_from_this()] { self->parse(); });
  patrol();
  return first;
}

// A server takes no more requests or credit from a relay that lets its answers pile up.
void OldTrunk::read() {
  if (const std::lock_guard lock(mutex_); queued_.size() > kMostQueuedWhileReading) {
    read_awaits_write_ = true;
    return;
  }
  socket_.async_read_some(asio::buffer(input_.data() + filled_, input_.size() - filled_),
                          [self = shared_from_this()](const std::error_code& code, std::size_t size) {
                            self->filled_ += size;
                            code || self->ended_ ? self->end() : self->parse();
                          });
}

void OldTrunk::parse() {
  View rest = View(input_).first(filled_);
  const Result<> parsed = attempt([&] {
    if (awaits_magic_ && rest.size() >= magic().size()) {
      if (!std::ranges::equal(rest.first(magic().size()), magic())) Reader::malformed("this is no trunk");
      rest = rest.subspan(magic().size());
      awaits_magic_ = false;
    }
    for (Reader reader(rest); !awaits_magic_ && rest.size() >= sizeof(OldTrunkHead); rest = reader.rest()) {
      const auto head = reader.take<OldTrunkHead>();
      const std::size_t size = head.kind == OldTrunkHead::kData ? head.size : 0;
      if (reader.rest().size() < size) break;
      take(head, reader.take_bytes(size));
    }
    const std::lock_guard lock(mutex_);
    // Credit for bytes that have not left would let them pile up.
    if (queued_.size() > 2 * (lanes_.size() + 1) * OldLane::kWindow) Reader::malformed("a trunk is not read");
  });
  if (!parsed) return end();
  const bool was_full = filled_ == input_.size();
  std::memmove(input_.data(), rest.data(), filled_ = rest.size());
  if (was_full) input_.resize(std::min(2 * input_.size(), kMostInputBytes));
  read();
}

void OldTrunk::take_opening(std::uint32_t lane) {
  const std::uint32_t last = is_stranger_ ? kMaxLanes : UINT32_MAX - 1;
  if (lane != next_lane_ || lane > last || lanes_.empty() || lanes_.size() == kMaxLanes)
    Reader::malformed("a lane cannot be opened");
  const std::shared_ptr<OldLane> opened = add_lane();
  if (!is_stranger_) return on_lane_(opened);
  if (lanes_.size() > kMaxLanesOfAStranger) opened->close();
}

void OldTrunk::take(const OldTrunkHead& head, View data) {
  if (head.kind == OldTrunkHead::kOpen) return take_opening(head.lane);
  const auto found = lanes_.find(head.lane);
  if (found == lanes_.end()) return;  // This end has closed it.
  const std::shared_ptr<OldLane> kept = found->second;
  OldLane& lane = *kept;
  const bool waits = lane.into_.empty();
  if (waits && lane.arrived_.size() + data.size() > OldLane::kMostBytesWhileWaiting) return lane.close();
  if (head.kind == OldTrunkHead::kData &&
      lane.arrived_.size() + lane.credit_owed_ + head.size <= OldLane::kWindow) {
    word::put_bytes(lane.arrived_, data);
    const std::lock_guard lock(mutex_);
    schedule_.note_question(lane.speaker_, data.size(), Clock::now());
  } else if (head.kind == OldTrunkHead::kCredit && lane.credit_ + head.size <= OldLane::kWindow) {
    lane.credit_ += head.size;
    if (head.size != 0) lane.without_credit_ = {};
  } else if (head.kind == OldTrunkHead::kClose) {
    lane.ended_ = true;
  } else {
    Reader::malformed("a lane has broken the trunk's rules");
  }
  lane.call_back();
}

void OldTrunk::queue(const OldTrunkHead& head) {
  const std::lock_guard lock(mutex_);
  put(head);
}

void OldTrunk::queue_data(OldLane& lane, View bytes) {
  const std::lock_guard lock(mutex_);
  schedule_.note_answer(lane.speaker_);
  for (std::size_t sent = 0; sent < bytes.size(); sent += kLargestPiece) {
    const View piece = bytes.subspan(sent, std::min(bytes.size() - sent, kLargestPiece));
    put({lane.number_, OldTrunkHead::kData, static_cast<std::uint16_t>(piece.size())}, piece);
  }
}

void OldTrunk::put(const OldTrunkHead& head, View data) {
  word::put(queued_, head);
  word::put_bytes(queued_, data);
  if (!std::exchange(write_is_due_, true)) {
    asio::post(thread_, [self = shared_from_this()] { self->write(); });
  } else if (gathers_until_ && (schedule_.due() < *gathers_until_ || is_full())) {
    gathers_until_.reset();
    asio::post(thread_, [self = shared_from_this()] { self->gathering_.cancel(); });
  }
}

void OldTrunk::write() {
  std::unique_lock lock(mutex_);
  gathers_until_.reset();
  write_is_due_ = !queued_.empty();
  if (!write_is_due_ || ended_) {
    lock.unlock();
    return lanes_.empty() ? end() : void();
  }
  const Time now = Clock::now();
  if (now < schedule_.due() && !is_full()) {
    gathering_.expires_at(gathers_until_.emplace(schedule_.due()));
    return gathering_.async_wait([self = shared_from_this()](const std::error_code&) { self->write(); });
  }
  schedule_.note_packet(now);
  writing_.clear();
  writing_.swap(queued_);
  lock.unlock();
  asio::async_write(socket_, asio::buffer(writing_.data(), writing_.size()),
                    [self = shared_from_this()](const std::error_code& code, std::size_t /*size*/) {
                      code ? self->end() : self->write();
                    });
  if (std::exchange(read_awaits_write_, false)) read();
}

void OldTrunk::end() {
  ended_ = true;
  std::error_code ignored;
  socket_.close(ignored);
  for (const auto& [number, lane] : std::exchange(lanes_, {})) {
    lane->ended_ = true;
    lane->call_back();
  }
}

}  // namespace fablock::detail::server
