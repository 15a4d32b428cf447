#include "run/mixer.hpp"

#include "run/feeder.hpp"

namespace fablock::bench {

void run_mixer(Peer& peer, std::uint32_t mixer) {
  Board& board = peer.board;
  const Plan& plan = board.plan;
  peer.await([&] { return peer.loading(); });
  const std::uint32_t thread = board.settings.workers + 1 + mixer;
  Client client(peer, thread, board.logs_of(peer.number)[thread]);
  Feeder feeder(peer, thread);
  const Duration start = board.signals().start;
  const Duration from = peer.start == 0 ? Duration{} : client.now() - start;
  const Duration timeout = std::chrono::milliseconds(board.settings.timeout_ms);

  for (std::size_t next = 0; (next = peer.next_of_mix++) < plan.requests().size();) {
    Request request = plan.requests()[next];
    if (request.peer != peer.number || request.at < from) continue;
    request.at += start;
    peer.host.sleep_until(board.origin + request.at);
    const std::span<const std::uint32_t> domains = plan.domains(request);
    if (client.now() > start + plan.length() + plan.grace()) {
      feeder.miss(request);
    } else if (request.kind == Kind::large || request.kind == Kind::joint) {
      feeder.submit(request);
      feeder.await_receipts(start + plan.length() + plan.grace() + 10 * timeout);
    } else {
      if (const std::uint32_t domain = domains.front(); request.kind == Kind::create) {
        const std::uint64_t bytes = plan.column_bytes(domain);
        const std::span name = std::span(plan.names()).subspan(domain, 1);
        peer.columns[domain].emplace(persist(peer.host, [&] {
                                       return Column::open_all(peer.table, name, bytes, {.bytes = bytes});
                                     }).front());
      }
      const bool done = client.serve(request, domains, /*counted=*/true);
      client.retire();
      peer.count_of_mix(request, done && request.kind == Kind::lock ? client.granted() : client.now(), done);
    }
  }
  feeder.finish(client.now());
}

}  // namespace fablock::bench
