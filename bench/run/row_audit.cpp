#include "run/row_audit.hpp"

#include "run/parallel.hpp"

namespace fablock::bench {

RowAudit::RowAudit(Board& board, detail::Pool& memory, std::vector<const Accounts*> parts,
                   std::size_t threads)
    : board_(board),
      auditor_(memory),
      reconciler_(std::move(parts), board.settings.domains),
      threads_(threads) {}

RowAudit::RowAudit(Board& board, detail::Pool& memory)
    : board_(board),
      auditor_(memory),
      reconciler_(board.settings.parts, board.settings.domains),
      threads_(1) {}

void RowAudit::take(std::uint32_t domain, const Rows& rows) {
  if (board_.settings.mix && !board_.plan.is_new(domain)) {
    const Duration now = std::chrono::steady_clock::now() - board_.origin;
    const std::scoped_lock lock(timing_);
    for (std::size_t row = 0; row < rows.rows.size(); ++row) {
      if (const std::optional<Duration> age = board_.age_of(id_in(rows[row]), now)) delays_.add(*age);
    }
  }
  reconciler_.add(domain, rows);
  board_.column(domain).audited = rows.next;
}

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
      // Its maker may have been dead at the time. If it was not, its account will lack a row.
      if (done.is(Errc::not_found) && board_.plan.is_new(domain)) break;
      if (!done.is(Errc::unavailable) || std::chrono::steady_clock::now() > give_up) done.value();
    }
    reconciler_.close(domain);
  });
  return reconciler_.finish(domains);
}

Result<> RowAudit::read(std::uint32_t domain) {
  std::atomic<Position>& audited = board_.column(domain).audited;
  const auto take = [&](const Rows& rows) {
    this->take(domain, rows);
    return !rows.rows.empty();
  };
  const auto skip_dropped = [&](std::uint64_t units, detail::RowFraming framing) {
    // The count takes them all for plain rows.
    const std::uint64_t each = framing.row_units(board_.settings.bytes);
    if (board_.settings.retain) reconciler_.add_dropped(domain, (units + each - 1) / each);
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
