#include "server/session.hpp"

namespace fablock::detail::word {
namespace {

// What a queued run takes up besides its bytes, so that empty ones cannot pile up either.
constexpr std::size_t kRunOverheadBytes = 512;

struct QueuedRun {
  Bytes accesses;
  Run run;
};

}  // namespace

void Session::handle(View request) {
  Reader reader(request);
  const auto verb = reader.take<Verb>();
  if (pass_.has_value() == (verb == Verb::attach)) fail(Errc::refused, "attach comes first, and only once");
  if (verb == Verb::attach) return attach(reader);
  if (const std::optional<Error> error = stripe_.warden.objection(*pass_)) throw Error(*error);
  if ((pass_->role == Role::control) == (verb == Verb::run)) {
    fail(Errc::refused, "that request does not belong on this kind of connection");
  }
  verb == Verb::run ? run(reader.rest()) : control(verb, reader);
}

void Session::attach(Reader request) {
  auto [pass] = request.take_last<Pass>();
  const Welcome welcome = stripe_.warden.admit(pass);
  connection_.attached(pass.urgent != 0);
  pass_ = pass;
  reply(message(welcome));
}

// The whole run is checked before any of it is carried out.
void Session::run(View accesses) {
  Run run{.pass = &*pass_, .accesses = accesses};
  std::size_t read_bytes = 0;
  for (Reader reader(accesses); !reader.rest().empty();) {
    const Access access = reader.take_access();
    run.writes |= access.written != nullptr;
    read_bytes += access.written != nullptr ? 0 : access.size;
    if (read_bytes > kMaxRunBytes) fail(Errc::refused, "a run may read at most ", kMaxRunBytes, " bytes");
    if (run.writes && pass_->role == Role::observer) fail(Errc::refused, "an observer cannot write");
    stripe_.words.prepare(access);
  }
  run.read.reserve(read_bytes);
  if (buffered_bytes_ == 0 && stripe_.engine->try_now(run)) return reply(run);

  const auto queued =
      std::make_shared<QueuedRun>(QueuedRun{{accesses.begin(), accesses.end()}, std::move(run)});
  queued->run.accesses = queued->accesses;
  const std::size_t weight = kRunOverheadBytes + accesses.size() + read_bytes;
  buffered_bytes_ += weight;
  stripe_.engine->submit(queued->run, connection_.later([this, queued, weight] {
    buffered_bytes_ -= weight;
    reply(queued->run);
  }));
}

void Session::control(Verb verb, Reader request) {
  Warden& warden = stripe_.warden;
  Bytes answer;
  switch (verb) {
    case Verb::revoke: {
      const auto [seat, ended] = request.take_last<Seat, Ended>();
      return warden.revoke(seat, ended, reply_when_settled());
    }
    case Verb::read_revocations: {
      const auto [first, count] = request.take_last<Seat, Seat>();
      warden.read_revocations(first, count, answer);
      return reply(answer);
    }
    case Verb::witness: {
      std::vector<Mark> marks;
      while (!request.rest().empty()) marks.push_back(request.take<Mark>());
      warden.witness(marks, answer);
      return reply(answer);
    }
    case Verb::next_written: {
      const auto [within] = request.take_last<AddressRange>();
      return reply(message(stripe_.words.next_written(within)));
    }
    case Verb::keep_testimony:
      request.take_last();
      return warden.keep_testimony(reply_when_settled());
    case Verb::begin_restore:
      if (pass_->restoring == 0) break;
      std::tie(pass_->region.restore) = request.take_last<std::uint64_t>();
      return warden.begin_restore(pass_->region.restore, reply_when_settled());
    case Verb::end_restore:
      if (pass_->restoring == 0) break;
      request.take_last();
      return warden.end_restore(reply_when_settled());
    default:
      break;
  }
  fail(Errc::refused, "there is no request ", static_cast<int>(verb), " for this connection");
}

Warden::Done Session::reply_when_settled() {
  settling_ = true;
  return connection_.later([this] {
    settling_ = false;
    reply(View{});
  });
}

void Session::reply(const Run& run) {
  if (run.error) throw Error(*run.error);
  reply(run.read);
}

// Asking again means that a good reply always shows access after the request was carried out.
void Session::reply(View answer) {
  if (const std::optional<Error> error = stripe_.warden.objection(*pass_)) throw Error(*error);
  reply_.clear();
  put(reply_, Status::ok, stripe_.words.position().load());
  put_bytes(reply_, answer);
  connection_.send(reply_);
}

}  // namespace fablock::detail::word
