#include "server/mirror/listening.hpp"

#include <algorithm>

namespace fablock::detail::server::mirror {

Listening::Listening(Network& network, Number self, std::uint64_t place, const Addresses& addresses,
                     Replica& replica, Links& links, const Tuning& tuning, Owner& owner)
    : network_(network),
      self_(self),
      place_(place),
      own_address_(addresses[self]),
      replica_(replica),
      links_(links),
      tuning_(tuning),
      owner_(owner) {
  for (const Number other : others(self)) hints_[other].given = addresses[other];
}

void Listening::tick() {
  ++ticks_;
  if (replica_.state() != Replica::State::intact) filled_at_ = grown_at_ = ticks_;
  if (replica_.store().log_is_growing()) grown_at_ = ticks_;
  choose_source();
  for (Number mirror = 0; mirror < kMirrors; ++mirror) {
    Call& call = calls_[mirror];
    if (call.connection != 0 && ++call.silent > tuning_.dead_connection) close(mirror);
    if (call.connection == 0 && ticks_ >= call.next_dial) dial(mirror);
    if (call.outline || call.silent == 0) report_to(mirror);
  }
}

void Listening::dial(Number mirror) {
  auto& [given, heard, heard_is_next] = hints_[mirror];
  Call& call = calls_[mirror];
  call.address = given.empty() || (heard_is_next && !heard.empty()) ? heard : given;
  heard_is_next = !heard_is_next;
  if (call.address.empty()) return;
  call.connection = network_.connect(call.address, *this);
  network_.send(call.connection, word::message(word::Verb::mirror));
}

// A follower is spared the clients, and the mirror that is to be replaced will soon be spared everything.
void Listening::choose_source() {
  const auto merit = [this](Number mirror) {
    const std::optional<Outline>& outline = calls_[mirror].outline;
    if (!outline || outline->can_feed == 0) return 0;
    return outline->report.standing == Standing::leader ? 1 : mirror == self_ ? 3 : 2;
  };
  const Number best = std::ranges::max(kNumbers, {}, merit);
  // The others get a moment to answer too.
  if (source_ || merit(best) == 0) choose_at_ = ticks_ + 2 * tuning_.report;
  const auto has_answered = [](const Call& call) { return call.outline.has_value(); };
  if (source_ || merit(best) == 0 || (ticks_ < choose_at_ && !std::ranges::all_of(calls_, has_answered)))
    return;
  source_.emplace(best, calls_[best].outline->report.term, replica_, links_, tuning_,
                  calls_[best].connection);
}

// A new store has a short log, which would hold up the writers while it grew to suit their load.
bool Listening::has_settled() const {
  if (replica_.state() != Replica::State::intact) return false;
  return replica_.copied_bytes() < tuning_.large_copy_bytes || ticks_ > grown_at_ + tuning_.steady_log ||
         ticks_ > filled_at_ + tuning_.longest_settling;
}

// It will need both others for its start, so it asks for the place only while it hears them.
void Listening::report_to(Number mirror) {
  const auto is_heard = [this](Number other) {
    return calls_[other].outline && calls_[other].silent <= tuning_.report;
  };
  const bool is_ready = has_settled() && source_ && std::ranges::all_of(others(self_), is_heard);
  const StoreOptions& store = replica_.store().options();
  const Listen listen{
      .region = store.label.id,
      .stripe = store.stripe,
      .mirror = self_,
      .place = place_,
      .stored = replica_.state() == Replica::State::settling ? replica_.tail().base() : replica_.stored(),
      .replaces = replaces_,
      .asks = asks() && is_ready,
      .wants_feed = source_ && source_->leader() == mirror};
  links_.send_on(calls_[mirror].connection, listen, std::as_bytes(std::span(own_address_)));
}

void Listening::promote() {
  if (!moves_) return;
  replaces_ = *moves_;
  asks_until_ = ticks_ + tuning_.promotion;
}

bool Listening::work(EventLoop& loop) {
  if (source_) source_->answer({});
  const Index last = replica_.tail().last().index;
  const Time until = loop.now() + tuning_.longest_apply;
  bool is_late = false;
  while (!is_late && !replica_.store().memory_is_full() && replica_.apply_next(last))
    is_late = loop.now() > until;
  replica_.trim(last, last, 0);
  return is_late;
}

Number Listening::number_of(ConnectionId connection) const {
  return static_cast<Number>(std::ranges::find(calls_, connection, &Call::connection) - calls_.begin());
}

void Listening::on_message(ConnectionId connection, View message) {
  const Number mirror = number_of(connection);
  calls_.at(mirror).silent = 0;
  if (const Result<> taken = attempt([&] { take(mirror, word::Reader(message)); }); !taken)
    on_closed(connection, taken.error());
  owner_.on_progress();
}

void Listening::take(Number mirror, word::Reader message) {
  const auto kind = message.take<Kind>();
  if (kind == Kind::report) return;  // A mirror greets every caller so.
  if (kind == Kind::outline) {
    const auto outline = message.take<Outline>();
    return hear(mirror, outline, message);
  }
  if (!source_ || source_->leader() != mirror) word::Reader::malformed("it sends what nobody has asked for");
  if (kind == Kind::append) {
    const auto append = message.take<Append>();
    source_->hear_committed(append, message.rest());
  } else if (kind == Kind::copy_begin) {
    if (source_->hear(message.take<CopyBegin>())) owner_.on_copy(message.rest());
  } else if (kind == Kind::copy_part) {
    const auto part = message.take<CopyPart>();
    source_->hear(part, message.rest());
  } else {
    word::Reader::malformed("a mirror's message is of no known kind");
  }
}

void Listening::hear(Number mirror, const Outline& outline, word::Reader addresses) {
  if (outline.report.mirror != mirror) fail(Errc::refused, "it is mirror ", outline.report.mirror);
  calls_[mirror].outline = outline;
  for (Hints& hints : hints_) {
    if (std::string address = addresses.take_text(); address != own_address_)
      hints.heard = std::move(address);
  }
  const Start& start = outline.report.starts[self_];
  moves_ = std::max(moves_.value_or(0), start.moves);
  if (start.place == place_ && start.moves == moves_) granted_ = start;
}

void Listening::readdress(Number mirror, const std::string& address) { hints_[mirror].given = address; }

void Listening::on_closed(ConnectionId connection, const Error& why) {
  const Number mirror = number_of(connection);
  trouble_ = text(" [", calls_.at(mirror).address, ": ", why.what(), "]");
  close(mirror);
}

void Listening::close(Number mirror) {
  Call& call = calls_[mirror];
  if (call.connection != 0) network_.close(call.connection);
  call = {.address = {}, .next_dial = ticks_ + tuning_.redial};
  if (source_ && source_->leader() == mirror) source_.reset();
}

void Listening::hang_up() {
  for (Number mirror = 0; mirror < kMirrors; ++mirror) close(mirror);
}

std::string Listening::describe() const {
  if (!source_) return "waits for a mirror to copy the stripe from" + trouble_;
  const std::string source = text("mirror ", source_->leader(), " (", address(source_->leader()), ")");
  if (has_settled()) return "has a copy, and keeps up with " + source;
  if (replica_.state() == Replica::State::intact) return "has a copy, and waits for its log to grow";
  return text("is copying the stripe from ", source, ": ", replica_.copied_bytes() >> 20, " MiB so far");
}

}  // namespace fablock::detail::server::mirror
