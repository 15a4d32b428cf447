#include "valkey/peer.hpp"

#include "load/row.hpp"
#include "platform/fail.hpp"

namespace fablock::bench::valkey {
namespace {

constexpr Duration kLongestBackOff = std::chrono::milliseconds(1);
constexpr std::size_t kMostOutstanding = 100'000;  // As many small rows as fablock queues.
constexpr std::size_t kMostRowsInAGrant = 1000;

constexpr std::string_view kAskAgainMs = "10";

constexpr std::string_view kLockScript = R"(
if redis.call('EXISTS', KEYS[1]) == 1 then return 0 end
local fence = redis.call('INCR', KEYS[2])
redis.call('SET', KEYS[1], fence, 'PX', 10000)
return fence)";
constexpr std::string_view kAppendScript = R"(
if redis.call('GET', KEYS[1]) ~= ARGV[1] then return 0 end
for row = 2, #ARGV do redis.call('XADD', KEYS[2], '*', 'r', ARGV[row]) end
return redis.call('DEL', KEYS[1]))";

}  // namespace

std::string key_of(const Settings& settings, std::string_view name) {
  return detail::text("b", settings.seed, ":", name);
}

Peer::Peer(const Plan& plan, const Target& target, std::uint32_t number)
    : plan_(plan), target_(target), number_(number), random_{number} {
  const Settings& settings = plan.settings();
  for (const std::string& address : target.shards) {
    Shard& shard = shards_.emplace_back(Shard{{address, target.password, from_seconds(settings.patience_s)}});
    lock_script_ = shard.connection.call({"SCRIPT", "LOAD", kLockScript})->str;
    append_script_ = shard.connection.call({"SCRIPT", "LOAD", kAppendScript})->str;
  }
  for (std::uint32_t column = 0; column < settings.domains; ++column) {
    const std::string key = key_of(settings, std::to_string(column));
    columns_.push_back({key, key + "l", key + "f", {}});
  }
  outcome_.rows.resize(settings.domains);
}

void Peer::run(Time start) {
  start_ = start;
  const Duration last_call = plan_.length() + plan_.grace();
  const std::size_t most = target_.way == Way::lock ? target_.in_flight : kMostOutstanding;
  Arrivals arrivals(plan_, number_, 0);
  for (std::optional<Request> request = arrivals.next(); request || outstanding_ != 0;) {
    const Duration time = now();
    for (; request && time > last_call; request = arrivals.next()) {
      outcome_.add_row(plan_, request->at, time, /*committed=*/false);
    }
    for (; request && request->at <= time && outstanding_ < most; request = arrivals.next()) admit(*request);
    for (; !retries_.empty() && retries_.top().first <= time; retries_.pop()) {
      shard_of(retries_.top().second).next.push_back({retries_.top().second});
    }
    for (Shard& shard : shards_) send(shard);
    if (time > last_call + from_seconds(plan_.settings().patience_s)) {
      detail::fail(Errc::timeout, outstanding_, " rows of peer ", number_, " got no answer");
    }

    Duration wake = request && outstanding_ < most ? request->at : time + kLongestBackOff;
    if (!retries_.empty()) wake = std::min(wake, retries_.top().first);
    wait_until(service::is_busy(plan_.settings()) ? std::max(wake, time + service::kTick) : wake);
  }
}

void Peer::admit(const Request& request) {
  const std::uint32_t number = plan_.domains(request).front();
  Column& column = columns_[number];
  column.waiting.push_back(request.at);
  ++outstanding_;
  if (!target_.locks()) {
    shard_of(number).next.push_back({.column = number, .rows = 1});
  } else if (!std::exchange(column.busy, true)) {
    shard_of(number).next.push_back({.column = number});
  }
}

void Peer::send(Shard& shard) {
  if (!shard.flying.empty() || shard.next.empty()) return;
  shard.flying.swap(shard.next);
  std::vector<std::byte> bytes;
  std::vector<std::string_view> words;
  for (const Command& command : shard.flying) {
    const Column& column = columns_[command.column];
    make_row(random_.next(), plan_.settings().bytes, bytes);
    const std::string_view row(reinterpret_cast<const char*>(bytes.data()), bytes.size());
    if (target_.way == Way::xadd) {
      shard.connection.add({"XADD", column.stream, "*", "r", row});
    } else if (target_.way == Way::append) {
      shard.connection.add({"APPEND", column.stream, row});
    } else if (command.rows == 0) {
      shard.connection.add({"EVALSHA", lock_script_, "2", column.lock, column.fence});
    } else {
      const std::string fence = std::to_string(command.fence);
      words = {"EVALSHA", append_script_, "2", column.lock, column.stream, fence};
      words.insert(words.end(), command.rows, row);
      shard.connection.add(words);
    }
  }
  shard.awaits_disks = target_.replicas != 0;
  if (shard.awaits_disks) ask_for_disks(shard);
  shard.connection.exchange(POLLOUT);
}

// A replica reports its disk when it is asked, and otherwise once a second. So a wait without a timeout can
// last that long, if the question came just before the replica's sync and no other client asks again.
void Peer::ask_for_disks(Shard& shard) const {
  shard.connection.add({"WAITAOF", "1", std::to_string(target_.replicas), kAskAgainMs});
}

void Peer::wait_until(Duration time) {
  std::vector<pollfd> watched;
  for (const Shard& shard : shards_) watched.push_back(shard.connection.interest());
  const Duration left = std::max(time - now(), Duration{});
  const timespec timeout{left / std::chrono::seconds(1), (left % std::chrono::seconds(1)).count()};
  ppoll(watched.data(), watched.size(), &timeout, nullptr);
  for (std::size_t shard = 0; shard < shards_.size(); ++shard) {
    if (watched[shard].revents == 0) continue;
    shards_[shard].connection.exchange(watched[shard].revents);
    receive(shards_[shard]);
  }
}

void Peer::receive(Shard& shard) {
  while (const Reply reply = shard.connection.take()) {
    if (reply->type != REDIS_REPLY_ARRAY) {
      shard.answers.push_back(reply->type == REDIS_REPLY_INTEGER ? reply->integer : 1);
    } else if (reply->element[0]->integer >= 1 && reply->element[1]->integer >= target_.replicas) {
      shard.awaits_disks = false;
    } else {
      ask_for_disks(shard);
    }
  }
  if (shard.answers.size() < shard.flying.size() || shard.awaits_disks) return;
  const Duration time = now();
  for (std::size_t each = 0; each < shard.flying.size(); ++each)
    conclude(shard.flying[each], shard.answers[each], time);
  shard.flying.clear();
  shard.answers.clear();
}

void Peer::conclude(const Command& command, std::int64_t answer, Duration time) {
  Column& column = columns_[command.column];
  std::vector<Command>& next = shard_of(command.column).next;
  if (answer == 0)
    return retries_.emplace(time + Duration(random_.below(kLongestBackOff.count())), command.column);
  if (command.rows == 0) {
    ++outcome_.grants;
    const std::size_t rows =
        target_.way == Way::lock ? 1 : std::min(column.waiting.size(), kMostRowsInAGrant);
    return next.push_back({command.column, answer, rows});
  }
  for (std::size_t row = 0; row < command.rows; ++row, column.waiting.pop_front()) {
    outcome_.add_row(plan_, column.waiting.front(), time, /*committed=*/true);
  }
  outstanding_ -= command.rows;
  outcome_.rows[command.column] += command.rows;
  column.busy = target_.locks() && !column.waiting.empty();
  if (column.busy) next.push_back({command.column});
}

}  // namespace fablock::bench::valkey
