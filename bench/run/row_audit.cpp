#include "run/row_audit.hpp"

#include "run/parallel.hpp"

namespace fablock::bench {

RowAudit::RowAudit(Board& board, detail::Pool& memory, std::vector<const Accounts*> parts,
                   std::size_t threads)
    : board_(board),
      auditor_(memory),
      reconciler_(std::move(parts), board.settings.domains),
      threads_(threads) {}

void RowAudit::keep_up() {
  if (board_.plan.all_last()) return;
  std::vector<std::uint32_t> filling;
  for (std::uint32_t domain = 0; domain < board_.settings.domains; ++domain) {
    if (board_.column(domain).wants_audit) filling.push_back(domain);
  }
  in_parallel(threads_, filling, [&](std::uint32_t domain) {
    if (!read(domain)) return;
    board_.column(domain).wants_audit = false;
    board_.column(domain).wants_truncation = true;
    board_.signals().truncations_wanted = true;
  });
}

void RowAudit::read_all(std::span<const std::uint32_t> domains) {
  in_parallel(threads_, domains, [&](std::uint32_t domain) { static_cast<void>(read(domain)); });
}

Verdict RowAudit::finish(std::span<const std::uint32_t> domains, std::size_t threads) {
  in_parallel(threads, domains, [&](std::uint32_t domain) {
    const Time give_up = std::chrono::steady_clock::now() + std::chrono::minutes(1);
    for (Result<> done = read(domain); !done; done = read(domain)) {
      if (!done.is(Errc::unavailable) || std::chrono::steady_clock::now() > give_up) done.value();
    }
    reconciler_.close(domain);
  });
  return reconciler_.finish(domains);
}

Result<> RowAudit::read(std::uint32_t domain) {
  std::atomic<Position>& audited = board_.column(domain).audited;
  const auto take = [&](const Rows& rows) {
    reconciler_.add(domain, rows);
    audited = rows.next;
    return !rows.rows.empty();
  };
  const auto skip_dropped = [&](std::uint64_t bytes) {
    if (board_.settings.retain)
      reconciler_.add_dropped(domain, bytes / Column::footprint(board_.settings.bytes));
    return board_.settings.retain;
  };
  return detail::attempt([&] {
    if (const AtomicColumns* columns = board_.atomic_columns()) {
      while (take(columns->read(domain, audited, Auditor::kBytesAtOnce))) continue;
      return;
    }
    audited = auditor_.scan(
        board_.plan.names()[domain], audited, take,
        [&](Position position, Errc error) { reconciler_.add_unreadable(domain, position, error); },
        skip_dropped);
  });
}

}  // namespace fablock::bench
