#include "run/gather.hpp"

#include <deque>
#include <nlohmann/json.hpp>
#include <thread>

#include "report/history.hpp"
#include "report/summary.hpp"
#include "run/row_audit.hpp"

namespace fablock::bench {
namespace {

using nlohmann::json;
using Clock = std::chrono::steady_clock;

constexpr std::size_t kColumnsAtOnce = 32;
constexpr Duration kLookEvery = std::chrono::milliseconds(100);

class Exchange {
 public:
  Exchange(const Board& board, detail::Pool& memory) : board_(board), auditor_(memory) {}

  // A second copy does no harm, so any failure is simply tried again.
  void send(std::string_view kind, json body) const {
    const std::vector<std::uint8_t> message = json::to_cbor({{"kind", kind},
                                                             {"part", board_.settings.part},
                                                             {"run", shape_of(board_.plan)},
                                                             {"body", std::move(body)}});
    for (const Time give_up = Clock::now() + patience();; std::this_thread::sleep_for(kLookEvery)) {
      const Result<> sent = detail::attempt([&] {
        const Table table = Table::open(board_.settings.fabric).value();
        const Column column(table.find(kExchangeColumn, give_up).value());
        column.append(std::as_bytes(std::span(message)), give_up).value();
      });
      if (sent || Clock::now() > give_up) return sent.value();
    }
  }

  // Hands over each part's message of that kind once, until all have come or none has for too long.
  std::set<std::uint32_t> receive(std::string_view kind, const std::function<void(const json&)>& take) {
    std::set<std::uint32_t> missing;
    for (std::uint32_t part = 0; part < board_.settings.parts; ++part) missing.insert(part);
    // The messages of the kind that was last awaited are large, and need not be read again.
    Position from = std::exchange(first_passed_over_, std::nullopt).value_or(read_to_);
    Time give_up = Clock::now() + patience();
    const auto take_rows = [&](const Rows& rows) {
      for (std::size_t row = 0; row < rows.rows.size(); ++row) {
        const auto* bytes = reinterpret_cast<const std::uint8_t*>(rows[row].data());
        const json message = json::from_cbor(bytes, bytes + rows[row].size());
        if (message.at("run") != shape_of(board_.plan)) {
          detail::fail(Errc::invalid_argument, "part ", message.at("part").dump(), " is of the run ",
                       message.at("run").dump(), "; give every part the same flags");
        }
        if (message.at("kind") != kind && !first_passed_over_) first_passed_over_ = rows.rows[row].position;
        if (message.at("kind") != kind || missing.erase(message.at("part").get<std::uint32_t>()) == 0)
          continue;
        take(message.at("body"));
        give_up = Clock::now() + patience();
      }
      from = read_to_ = rows.next;
    };
    const auto unreadable = [](Position, Errc error) {
      detail::fail(error, "cannot read ", kExchangeColumn);
    };
    while (!missing.empty() && Clock::now() < give_up) {
      const Result<> read =
          detail::attempt([&] { auditor_.scan(std::string(kExchangeColumn), from, take_rows, unreadable); });
      if (!read.is(Errc::unavailable)) read.value();
      if (!missing.empty()) std::this_thread::sleep_for(kLookEvery);
    }
    return missing;
  }

 private:
  Duration patience() const { return from_seconds(board_.settings.patience_s); }

  const Board& board_;
  Auditor auditor_;
  Position read_to_ = 0;
  std::optional<Position> first_passed_over_;
};

Verdict audit_share(Board& board, detail::Pool& memory, Exchange& exchange) {
  const Settings& settings = board.settings;
  const auto is_mine = [&](std::uint32_t domain) { return domain % settings.parts == settings.part; };
  std::deque<Accounts> received;
  std::vector<const Accounts*> parts(settings.parts);
  const std::set<std::uint32_t> missing = exchange.receive("accounts", [&](const json& body) {
    const Accounts& accounts = received.emplace_back(Accounts::from_json(body, is_mine));
    parts.at(accounts.part()) = &accounts;
  });
  std::vector<std::uint32_t> share;
  for (std::uint32_t domain = settings.part; domain < settings.domains; domain += settings.parts) {
    share.push_back(domain);
  }
  Verdict verdict = RowAudit(board, memory, parts, 1).finish(share, kColumnsAtOnce);
  for (const std::uint32_t part : missing) {
    verdict.expect(false, Promise::appends, {}, "part ", settings.part, " got no accounts from part ", part);
  }
  return verdict;
}

}  // namespace

Results gather(Board& board, detail::Pool& memory, Results mine) {
  const Settings& settings = board.settings;
  Exchange exchange(board, memory);
  exchange.send("accounts", board.accounts().to_json());
  mine.verdict.add_audit(audit_share(board, memory, exchange));
  exchange.send("results", to_summary(mine));
  if (settings.part != 0) return mine;

  Results all;
  for (const std::uint32_t part :
       exchange.receive("results", [&](const json& body) { add_summary(all, body); })) {
    all.verdict.expect(false, Promise::appends, {}, "no results came from part ", part);
    for (std::uint32_t peer = 0; peer < settings.peers; ++peer) {
      all.totals["lost_peers"] += peer / 2 % settings.parts == part ? 1 : 0;
    }
  }
  return all;
}

}  // namespace fablock::bench
