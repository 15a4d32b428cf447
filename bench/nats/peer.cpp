#include "nats/peer.hpp"

#include <nlohmann/json.hpp>

#include "fablock/column.hpp"
#include "load/row.hpp"
#include "platform/fail.hpp"

namespace fablock::bench::nats {
namespace {

constexpr std::size_t kMostPackedBytes = 512 << 10;  // A server takes 1 MiB.
constexpr std::size_t kMostOutstanding = 100'000;    // As many small rows as fablock queues.
constexpr Duration kLongestSleep = std::chrono::milliseconds(10);
constexpr Duration kGiveUpAfter = std::chrono::seconds(10);  // An overloaded server may drop a message.

void pack(std::string& packed, Bytes bytes) {
  packed.append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
}

}  // namespace

Peer::Peer(const Plan& plan, std::uint32_t number, std::span<const Stream> streams, const std::string& token,
           std::size_t in_flight)
    : plan_(plan),
      number_(number),
      in_flight_(in_flight),
      inbox_(detail::text("reply.", plan.settings().seed, ".", number, ".")),
      next_row_(first_call_id(number, 0, 0)) {
  for (const Stream& stream : streams) {
    lanes_.push_back({stream.name,
                      detail::text(stream.name, ".", number),
                      {stream.leader, token, from_seconds(plan.settings().patience_s)}});
  }
  for (std::size_t index = 0; Lane & lane : lanes_) {
    const std::string subject = detail::text(inbox_, index++, ".*");
    lane.replies = make(natsConnection_Subscribe, lane.connection.get(), subject.c_str(), on_reply, this);
    nats::check(natsSubscription_SetOnCompleteCB(lane.replies.get(), on_last_reply, this));
    ++listening_;
    nats::check(natsConnection_Flush(lane.connection.get()));
  }
}

Peer::~Peer() {
  lanes_.clear();
  std::unique_lock lock(mutex_);
  changed_.wait(lock, [&] { return listening_ == 0; });
}

void Peer::on_last_reply(void* self) {
  Peer& peer = *static_cast<Peer*>(self);
  const std::scoped_lock lock(peer.mutex_);
  --peer.listening_;
  peer.changed_.notify_one();
}

void Peer::on_reply(natsConnection* /*connection*/, natsSubscription* /*subscription*/, natsMsg* message,
                    void* self) {
  const Owned<natsMsg> owned(message);
  Peer& peer = *static_cast<Peer*>(self);
  Reply reply;
  char dot = 0;
  std::istringstream(natsMsg_GetSubject(message) + peer.inbox_.size()) >> reply.lane >> dot >> reply.message;
  const auto answer = nlohmann::json::parse(contents(*message), nullptr, /*allow_exceptions=*/false);
  if (answer.is_object() && !answer.contains("error")) reply.sequence = answer.value("seq", std::uint64_t{0});
  const std::scoped_lock lock(peer.mutex_);
  peer.replies_.push_back(reply);
  peer.changed_.notify_one();
}

void Peer::run(Time start) {
  start_ = start;
  const Duration last_call = plan_.length() + plan_.grace();
  Arrivals arrivals(plan_, number_, 0);
  for (std::optional<Request> request = arrivals.next(); request || outstanding_ != 0;) {
    const Duration time = now();
    for (; request && time > last_call; request = arrivals.next()) {
      outcome_.add_row(plan_, request->at, time, /*committed=*/false);
    }
    for (; request && request->at <= time && outstanding_ < kMostOutstanding; request = arrivals.next()) {
      const std::uint32_t column = plan_.domains(*request).front();
      lanes_[column % lanes_.size()].waiting.push_back({request->at, column});
      ++outstanding_;
    }
    for (std::size_t index = 0; Lane & lane : lanes_) {
      while (!lane.flying.empty() && lane.flying.begin()->second.sent + kGiveUpAfter < time) {
        conclude(lane, lane.flying.begin()->first, 0, time);
      }
      while (!lane.waiting.empty() && lane.flying.size() < in_flight_) send(lane, index);
      ++index;
    }
    const Duration wake = request && outstanding_ < kMostOutstanding ? request->at : time + kLongestSleep;
    take_replies(service::is_busy(plan_.settings()) ? std::max(wake, time + service::kTick) : wake);
  }
}

// A message starts with its place in the lane.
void Peer::send(Lane& lane, std::size_t lane_number) {
  const std::uint64_t place = lane.messages.size();
  Flight& flight = lane.flying[place] = {now(), {}};
  std::vector<std::byte> row;
  packed_.clear();
  pack(packed_, std::as_bytes(std::span(&place, 1)));
  for (; !lane.waiting.empty() && packed_.size() < kMostPackedBytes; lane.waiting.pop_front()) {
    flight.rows.push_back(lane.waiting.front());
    make_row(next_row_++, plan_.settings().bytes, row);
    pack(packed_, std::as_bytes(std::span(&lane.waiting.front().column, 1)));
    pack(packed_, row);
  }
  lane.messages.push_back({digest(std::as_bytes(std::span(packed_))), flight.rows.size()});
  const std::string reply = detail::text(inbox_, lane_number, ".", place);
  nats::check(natsConnection_PublishRequest(lane.connection.get(), lane.subject.c_str(), reply.c_str(),
                                            packed_.data(), static_cast<int>(packed_.size())));
}

void Peer::take_replies(Duration until) {
  std::unique_lock lock(mutex_);
  changed_.wait_until(lock, start_ + until, [&] { return !replies_.empty(); });
  const std::vector<Reply> replies = std::exchange(replies_, {});
  lock.unlock();
  const Duration time = now();
  for (const Reply& reply : replies) conclude(lanes_.at(reply.lane), reply.message, reply.sequence, time);
}

void Peer::conclude(Lane& lane, std::uint64_t message, std::uint64_t sequence, Duration time) {
  const auto flight = lane.flying.extract(message);
  if (!flight) return;
  lane.messages[message].sequence = sequence;
  for (const Waiting& row : flight.mapped().rows) outcome_.add_row(plan_, row.intended, time, sequence != 0);
  outstanding_ -= flight.mapped().rows.size();
}

service::Outcome Peer::check() {
  for (const Lane& lane : lanes_) read_back(lane);
  outcome_.violations += outcome_.verified == outcome_.acknowledged ? 0 : 1;
  return outcome_;
}

void Peer::read_back(const Lane& lane) {
  std::size_t end = lane.messages.size();
  while (end != 0 && lane.messages[end - 1].sequence == 0) --end;
  if (end == 0) return;
  jsSubOptions options;
  jsSubOptions_Init(&options);
  options.Stream = lane.stream.c_str();
  options.Ordered = true;
  const std::int64_t patience_ms = from_seconds(plan_.settings().patience_s) / std::chrono::milliseconds(1);
  jsOptions patient;
  jsOptions_Init(&patient);
  patient.Wait = patience_ms;
  const Owned<natsSubscription> reader =
      make(js_SubscribeSync, lane.connection.streams(), lane.subject.c_str(), &patient, &options, nullptr);
  nats::check(natsSubscription_SetPendingLimits(reader.get(), -1, -1));
  // It may be served by a replica that is behind, and that says too early that nothing is pending.
  for (std::uint64_t next = 0, pending = 0; next < end || pending != 0;) {
    const Owned<natsMsg> stored = make(natsSubscription_NextMsg, reader.get(), patience_ms);
    const Owned<jsMsgMetaData> where = make(natsMsg_GetMetaData, stored.get());
    pending = where->NumPending;
    const Bytes bytes = std::as_bytes(std::span(contents(*stored)));
    const std::uint64_t place = id_in(bytes);
    const bool known = place >= next && place < lane.messages.size();
    const Message sent = known ? lane.messages[place] : Message{};
    if (!known || sent.digest != digest(bytes) ||
        (sent.sequence != 0 && sent.sequence != where->Sequence.Stream)) {
      ++outcome_.violations;
      continue;
    }
    outcome_.verified += sent.sequence != 0 ? sent.rows : 0;
    next = place + 1;
  }
}

}  // namespace fablock::bench::nats
