#include "tests/server/interleaver.hpp"

#include <algorithm>
#include <random>

#include "platform/system.hpp"
#include "wire/url.hpp"

namespace fablock::test {

using namespace detail;
using namespace detail::word;
using asio::ip::tcp;

namespace {

// A longer access is cut into larger pieces, so that it does not take all day.
constexpr std::size_t kMaxPiecesOfAccess = 64;
// As a real server does, it shows signs of life in a long run. Else the client would leave and ask again.
// Each says that the run has gone further, since on busy cores its pieces can outlast a guard's patience.
constexpr std::size_t kPiecesPerSignOfLife = 16;

struct Piece {
  word::Access access;
  std::size_t read_at;
};

std::vector<Piece> split(View accesses, std::size_t& read_bytes, std::mt19937_64& chance) {
  std::vector<Piece> pieces;
  for (AccessReader reader(accesses); !reader.done();) {
    const word::Access whole = reader.take();
    const auto first = std::ssize(pieces);
    const std::size_t unit = kWordBytes * (1 + whole.size / kWordBytes / kMaxPiecesOfAccess);
    for (std::uint32_t at = 0; at < whole.size; at += pieces.back().access.size) {
      const Address address = whole.address + at;
      const auto size =
          static_cast<std::uint32_t>(std::min<std::size_t>(whole.size - at, unit - address % unit));
      const Operation operation = whole.reads() ? Operation::read : whole.operation;
      pieces.push_back({{operation, address, size, whole.written != nullptr ? whole.written + at : nullptr},
                        read_bytes + at});
    }
    if (whole.reads()) read_bytes += whole.size;
    std::shuffle(pieces.begin() + first, pieces.end(), chance);
  }
  return pieces;
}

bool is_recorded(View accesses) {
  for (AccessReader reader(accesses); !reader.done();) {
    if (reader.take().operation != Operation::read) return true;
  }
  return false;
}

bool is_ok(View reply) { return static_cast<Status>(reply[0]) == Status::ok; }

}  // namespace

class Interleaver::Relay {
 public:
  Relay(Interleaver& owner, tcp::socket client, const std::string& server)
      : owner_(owner), client_(std::move(client), Side::server), server_(server) {}
  ~Relay() { shut(); }

 private:
  void shut() {
    client_.shut();
    server_.shut();
  }

  void serve() {
    std::ignore = attempt([this] {
      while (client_.send(reply_to(client_.receive()))) continue;
    });
    shut();
  }

  Bytes reply_to(View request) {
    Reader reader(request);
    const auto verb = reader.take<Verb>();
    if (verb == Verb::attach) {
      const auto attach = reader.take<Attach>();
      const std::lock_guard lock(owner_.mutex_);
      stream_ = &owner_.streams_[{attach.stripe, attach.stream}];
    }
    if (verb != Verb::run) return server_.ask(request);
    const RunHead head = RunHead::take(reader);
    const std::lock_guard lock(stream_->mutex);
    if (!is_recorded(reader.rest())) return run(reader.rest());
    auto& replies = stream_->replies;
    if (!replies.contains(head.number)) replies[head.number] = run(reader.rest());
    return replies[head.number];
  }

  Bytes run(View accesses) {
    constexpr std::size_t kReplyHeadBytes = 1 + sizeof(std::uint64_t);
    std::size_t read_bytes = 0;
    const std::vector<Piece> pieces = split(accesses, read_bytes, chance_);
    Bytes found(read_bytes);
    for (const auto& [access, read_at] : pieces) {
      if (!access.reads()) ++stream_->pieces;
      Bytes request = run_head();
      AccessWriter().put(request, access);
      Bytes reply = server_.ask(request);
      if (!is_ok(reply)) return reply;
      std::ranges::copy(View(reply).subspan(kReplyHeadBytes),
                        found.begin() + static_cast<std::ptrdiff_t>(read_at));
      const Time now = system_platform().now();
      const bool is_due = now - spoken_ >= kWorkingEvery;
      if (!is_due && chance_() % std::min(pieces.size(), kPiecesPerSignOfLife) != 0) continue;
      spoken_ = now;
      const bool wanted = client_.send(message(Status::working, kPacing));
      if (!wanted && !is_recorded(accesses)) break;
    }
    Bytes reply = server_.ask(run_head());
    if (is_ok(reply)) put_bytes(reply, found);
    return reply;
  }

  Bytes run_head() const {
    Bytes request = message(Verb::run);
    RunHead{stream_->pieces, stream_->pieces}.put(request);
    return request;
  }

  Interleaver& owner_;
  RawChannel client_, server_;
  Stream* stream_ = nullptr;
  Time spoken_{};
  std::mt19937_64 chance_{std::random_device()()};
  std::jthread thread_{[this] { serve(); }};
};

Interleaver::Interleaver(const std::string& url) : url_(kScheme) {
  for (const std::vector<std::string>& mirrors : parse_url(url)) {
    tcp::acceptor& door =
        doors_.emplace_back(RawChannel::context, tcp::endpoint(asio::ip::address_v4::loopback(), 0));
    url_ += text(doors_.size() > 1 ? "," : "", door.local_endpoint());
    doormen_.emplace_back([this, &door, server = mirrors.front()] { accept(door, server); });
  }
}

Interleaver::~Interleaver() {
  for (tcp::acceptor& door : doors_) ::shutdown(door.native_handle(), SHUT_RDWR);
}

void Interleaver::accept(tcp::acceptor& door, const std::string& server) {
  std::ignore = attempt([&] {
    for (;;) {
      auto relay = std::make_unique<Relay>(*this, door.accept(), server);
      const std::lock_guard lock(mutex_);
      relays_.push_back(std::move(relay));
    }
  });
}

}  // namespace fablock::test
