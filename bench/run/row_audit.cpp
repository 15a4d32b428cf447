#include "run/row_audit.hpp"

#include <future>

namespace fablock::bench {

RowAudit::RowAudit(Board& board, detail::Pool& memory, std::vector<const Accounts*> parts,
                   std::size_t threads)
    : board_(board),
      auditor_(memory),
      reconciler_(std::move(parts), board.settings.domains),
      threads_(threads) {}

void RowAudit::keep_up() {
  std::vector<std::uint32_t> filling;
  for (std::uint32_t domain = 0; domain < board_.settings.domains; ++domain) {
    if (board_.column(domain).wants_audit) filling.push_back(domain);
  }
  in_parallel(filling, [&](std::uint32_t domain) {
    if (!read(domain)) return;
    board_.column(domain).wants_audit = false;
    board_.column(domain).wants_truncation = true;
    board_.signals().truncations_wanted = true;
  });
}

void RowAudit::read_all(std::span<const std::uint32_t> domains) {
  in_parallel(domains, [&](std::uint32_t domain) { static_cast<void>(read(domain)); });
}

Verdict RowAudit::finish(std::span<const std::uint32_t> domains) {
  in_parallel(domains, [&](std::uint32_t domain) {
    const Time give_up = std::chrono::steady_clock::now() + std::chrono::minutes(1);
    for (Result<> done = read(domain); !done; done = read(domain)) {
      if (!done.is(Errc::unavailable) || std::chrono::steady_clock::now() > give_up) done.value();
    }
  });
  return reconciler_.finish(domains);
}

void RowAudit::in_parallel(std::span<const std::uint32_t> domains,
                           const std::function<void(std::uint32_t)>& visit) const {
  std::atomic<std::size_t> next = 0;
  const auto work = [&] {
    for (std::size_t place = next++; place < domains.size(); place = next++) visit(domains[place]);
  };
  std::vector<std::future<void>> helpers;
  while (helpers.size() + 1 < std::min(threads_, domains.size())) {
    helpers.push_back(std::async(std::launch::async, work));
  }
  work();
  for (std::future<void>& helper : helpers) helper.get();
}

Result<> RowAudit::read(std::uint32_t domain) {
  std::atomic<Position>& audited = board_.column(domain).audited;
  const auto take = [&](const Rows& rows) {
    reconciler_.add(domain, rows);
    audited = rows.next;
    return !rows.rows.empty();
  };
  return detail::attempt([&] {
    if (const AtomicColumns* columns = board_.atomic_columns()) {
      while (take(columns->read(domain, audited, Auditor::kBytesAtOnce))) continue;
      return;
    }
    audited = auditor_.scan(board_.plan.names()[domain], audited, take, [&](Position position, Errc error) {
      reconciler_.add_unreadable(domain, position, error);
    });
  });
}

}  // namespace fablock::bench
