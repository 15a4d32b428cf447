#include "run/reader.hpp"

#include "run/client.hpp"

namespace fablock::bench {
namespace {

Result<bool> read_rightly(Peer& peer, std::uint32_t domain, std::uint32_t bytes) {
  const Duration timeout = std::chrono::milliseconds(peer.board.settings.timeout_ms);
  const Column& column = *peer.columns[domain];
  const std::optional<Position> known = peer.newest_row(domain);
  const Result<Bounds> bounds = column.bounds(timeout);
  if (!bounds) return bounds.error();
  if (known && *known >= bounds->tail) return false;
  const Position from = std::max(known.value_or(0), bounds->head);
  const Result<Rows> rows = column.read({.from = from, .max_bytes = Column::footprint(bytes)}, timeout);
  if (!rows) return rows.is(Errc::truncated) ? Result<bool>(true) : rows.error();
  if (!rows->rows.empty()) peer.note_row({&domain, 1}, rows->rows.back().position);
  return intact(*rows) && (from == bounds->tail || !rows->rows.empty());
}

}  // namespace

bool intact(const Rows& rows) {
  std::vector<std::byte> expected;
  for (std::size_t row = 0; row < rows.rows.size(); ++row) {
    make_row(id_in(rows[row]), rows[row].size(), expected);
    if (!std::ranges::equal(expected, rows[row])) return false;
  }
  return true;
}

void run_reader(Peer& peer) {
  Board& board = peer.board;
  Host& host = peer.host;
  Log& log = board.reader_log(peer.number);
  peer.await([&] { return peer.loading(); });
  const Duration start = board.signals().start;
  const Duration from = peer.start == 0 ? Duration{} : host.now() - board.origin - start;
  Client truncator(peer, board.settings.workers, log);
  for (Request request : board.plan.requests()) {
    if (request.appends() || request.peer != peer.number || request.at < from) continue;
    request.at += start;
    host.sleep_until(board.origin + request.at);
    if (request.action == Action::truncate) {
      truncator.serve(request, board.plan.domains(request), /*counted=*/true);
      truncator.retire();
      continue;
    }
    Event event{.op = Op::peek,
                .answer = Answer::done,
                .peer = static_cast<std::uint16_t>(peer.number),
                .bytes = request.bytes,
                .intended = request.at};
    board.period_of(request.at).stamp(event);
    for (const std::uint32_t domain : board.plan.domains(request)) {
      const Result<bool> right = read_rightly(peer, domain, request.bytes);
      event.domain = domain;
      event.misread = right && !*right;
      if (!right) event.answer = Answer::refused, event.error = right.error().code();
      if (!right || !*right) break;
    }
    event.ended = host.now() - board.origin;
    while (!log.has_room()) host.make_room(log);
    log.write({&event, 1});
  }
}

}  // namespace fablock::bench
