#include "server/relay/uplinks.hpp"

#include <asio/post.hpp>

#include "platform/tasks.hpp"

namespace fablock::detail::word::relay {
namespace {

constexpr std::size_t kFullPacketBytes = 128 << 10;
// Lanes that come when a server has been silent for so long get another trunk, and its host's next address.
// A peer is quicker to do that, but a host whose lanes are split over two trunks sends twice the packets.
constexpr std::chrono::milliseconds kPatience{500};

}  // namespace

Uplink::Uplink(Platform& platform, Trunk& trunk)
    : platform_(platform), trunk_(trunk), timer_(Task::current()->loop().io()) {}

LaneNumber Uplink::add(const Guest& guest, Trunk::Rider& rider) {
  ++speakers_[&guest].lanes;
  return trunk_.add(rider);
}

void Uplink::remove(const Guest& guest, LaneNumber lane) {
  trunk_.remove(lane);
  Speaker& speaker = speakers_.at(&guest);
  if (--speaker.lanes != 0) return;
  schedule_.stop_awaiting(speaker.schedule);
  speakers_.erase(&guest);
}

void Uplink::send(const Guest& guest, LaneNumber lane, Piece::Kind kind, View head, View tail) {
  trunk_.send(lane, kind, head, tail);
  queued_bytes_ += head.size() + tail.size();
  const auto schedule_of = [](auto& one) -> auto& { return one.second.schedule; };
  schedule_.note_request(speakers_.at(&guest).schedule, speakers_, schedule_of, platform_.now());
  look_when_due();
}

Time Uplink::due() const { return queued_bytes_ >= kFullPacketBytes ? Time::min() : schedule_.due(); }

// The timer is only ever moved earlier, and may ring for nothing.
void Uplink::look_when_due() {
  if (look_is_posted_) return;
  if (due() <= platform_.now()) {
    look_is_posted_ = true;
    return asio::post(timer_.get_executor(), [weak = weak_from_this()] {
      if (const std::shared_ptr<Uplink> self = weak.lock()) self->look_is_posted_ = false, self->look();
    });
  }
  if (due() >= timer_set_for_) return;
  timer_.expires_at(timer_set_for_ = due());
  timer_.async_wait([weak = weak_from_this()](const std::error_code& moved) {
    if (const std::shared_ptr<Uplink> self = weak.lock(); self && !moved)
      self->timer_set_for_ = kNever, self->look();
  });
}

void Uplink::look() {
  if (queued_bytes_ == 0) return;
  const Time now = platform_.now();
  if (now < due()) return look_when_due();
  queued_bytes_ = 0;
  schedule_.note_packet(now);
  trunk_.flush();
}

Uplinks::Uplinks(Platform& platform, const Secret& secret,
                 const std::vector<std::vector<std::string>>& stripes)
    : platform_(platform),
      trunks_(platform, system_network(), secret, machines_,
              std::bind_front(&Platform::start_task, &platform), kPatience) {
  for (std::uint32_t stripe = 0; stripe < stripes.size(); ++stripe)
    trunks_.keep_open(stripe, stripes[stripe]);
  trunks_.open_now();
}

Uplinks::Found Uplinks::find(const std::string& address) {
  const Time now = platform_.now();
  if (!machines_.takes_trunks(address, now)) fail(Errc::unavailable, "it takes no trunk");
  const Trunks::Found found = trunks_.find(address, trunks_.unanswered_for(address, now) / kPatience);
  std::erase_if(uplinks_, [](const auto& known) { return known.second.expired(); });
  std::shared_ptr<Uplink> uplink = uplinks_[&found.trunk].lock();
  if (!uplink) uplinks_[&found.trunk] = uplink = std::make_shared<Uplink>(platform_, found.trunk);
  return {uplink, found.by_another_address};
}

}  // namespace fablock::detail::word::relay
