#include "server/relay/guest.hpp"

namespace fablock::detail::word::relay {
namespace {

// A program that is paused is dropped once so much waits for it.
constexpr std::size_t kMostUnsentBytes = 16 << 20;

}  // namespace

Guest::Guest(Platform& platform, LocalSocket socket, const Secret& secret, Uplinks& uplinks,
             std::function<void(const Error&)> on_refusal)
    : uplinks_(uplinks),
      signal_(platform),
      socket_(std::move(socket)),
      framing_(Side::server, secret, kMaxPieceBytes) {
  task_ = platform.start_task([this, on_refusal = std::move(on_refusal)] {
    const Result<> ended = attempt([this] { converse(*adopt_local_socket(std::move(socket_), signal_)); });
    if (ended.is(Errc::refused)) on_refusal(ended.error());
    splices_.clear();
    uplinks_.tidy();
    has_gone_ = true;
  });
}

Guest::~Guest() {
  stopping_ = true;
  signal_.raise();
}

void Guest::converse(Socket& socket) {
  for (std::uint32_t ticket = signal_.ticket(); !stopping_; ticket = signal_.ticket()) {
    for (View bytes; !(bytes = socket.receive()).empty();) {
      framing_.receive(bytes);
      while (const std::optional<View> message = framing_.take_message()) take(*message);
    }
    if (const View output = framing_.output(); !output.empty()) framing_.sent(socket.send(output));
    if (framing_.unsent_bytes() > kMostUnsentBytes) return;
    framing_.shrink();
    signal_.wait(ticket, kNever);
  }
}

void Guest::take(View message) {
  if (!std::exchange(is_welcomed_, true)) {
    if (!is_trunk_hello(message)) Reader::malformed("this is no trunk");
    // The servers would see only the relay's own key.
    if (const std::optional<Key> key = framing_.key(); key && key->read_only)
      fail(Errc::refused, "its key is read-only");
    return framing_.send(word::message(Status::ok, std::uint64_t{0}));
  }
  const Piece piece = Piece::from(message);
  if (piece.kind == Piece::Kind::open) return open(piece);
  const auto found = splices_.find(piece.lane);
  if (found == splices_.end()) return;
  if (piece.kind == Piece::Kind::message && !piece.body.empty())
    return found->second.send(piece.kind, piece.body);
  splices_.erase(found);
  uplinks_.tidy();
  close_lane(piece.lane, {});
}

void Guest::open(const Piece& piece) {
  Reader reader(piece.body);
  const std::string address = reader.take_text();
  const View attach = reader.rest();
  // A server would break the whole trunk for a bad one.
  if (std::get<0>(reader.take_last<Verb, Attach>()) != Verb::attach || splices_.contains(piece.lane))
    Reader::malformed("a lane cannot be opened");
  const Result<Uplinks::Found> found = attempt([&] { return uplinks_.find(address); });
  if (!found) return close_lane(piece.lane, found.error().what());
  Bytes meant;
  put_text(meant, found->by_another_address ? address : "");
  splices_.try_emplace(piece.lane, *this, piece.lane, found->uplink)
      .first->second.send(Piece::Kind::open, meant, attach);
}

void Guest::send(const Piece& piece) {
  framing_.send(piece.head(head_), piece.body);
  signal_.raise();
}

void Guest::close_lane(LaneNumber lane, std::string_view why) {
  send({lane, Piece::Kind::close, std::as_bytes(std::span(why))});
}

void Guest::Splice::on_piece(const Piece& piece) {
  if (piece.kind != Piece::Kind::open) return guest_.send({number_, piece.kind, piece.body});
  const std::optional<uid_t> user = uplink_->trunk().servers_user();
  guest_.send({number_, piece.kind, user ? word::message(*user) : Bytes()});
}

}  // namespace fablock::detail::word::relay
