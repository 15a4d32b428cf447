#include "run/gather.hpp"

#include <fmt/core.h>

#include <deque>
#include <nlohmann/json.hpp>
#include <thread>

#include "load/mix.hpp"
#include "report/history.hpp"
#include "report/summary.hpp"

namespace fablock::bench {
namespace {

using nlohmann::json;
using Clock = std::chrono::steady_clock;
using Encoded = std::vector<std::uint8_t>;

constexpr std::size_t kColumnsAtOnce = 64;
constexpr Duration kLookEvery = std::chrono::milliseconds(100);

json message_in(Bytes row) {
  const auto* bytes = reinterpret_cast<const std::uint8_t*>(row.data());
  return json::from_cbor(bytes, bytes + row.size());
}

class Exchange {
 public:
  Exchange(const Board& board, detail::Pool& memory) : board_(board), auditor_(memory) {}

  void send(std::string_view kind, json body) {
    const json message{{"kind", kind},
                       {"part", board_.settings.part},
                       {"run", shape_of(board_.plan)},
                       {"body", std::move(body)}};
    append(kExchangeColumn, {json::to_cbor(message)});
  }

  // A second copy does no harm, so any failure is simply tried again.
  std::vector<Position> append(std::string_view column, const std::vector<Encoded>& messages) {
    for (const Time give_up = Clock::now() + patience();; std::this_thread::sleep_for(kLookEvery)) {
      const Result<std::vector<Position>> sent = detail::attempt([&] {
        if (!table_) table_.emplace(Table::open(board_.settings.fabric).value());
        Guard guard = table_->find(column, give_up)->lock(give_up).value();
        std::vector<Position> positions;
        for (const Encoded& message : messages) {
          const Receipt receipt = fablock::append(guard, std::as_bytes(std::span(message)));
          receipt.value();
          positions.push_back(receipt.position);
        }
        guard.unlock().value();
        return positions;
      });
      if (sent || Clock::now() > give_up) return sent.value();
    }
  }

  json fetch(std::string_view column, Position position) {
    for (const Time give_up = Clock::now() + patience();; std::this_thread::sleep_for(kLookEvery)) {
      const Result<Rows> rows =
          detail::attempt([&] { return auditor_.row_at(std::string(column), position); });
      if (!rows.is(Errc::unavailable) || Clock::now() > give_up) return message_in(rows.value()[0]);
    }
  }

  // Hands over each part's message of that kind once, until all have come or none has for too long.
  std::set<std::uint32_t> receive(std::string_view kind, const std::function<void(const json&)>& take) {
    std::set<std::uint32_t> missing;
    for (std::uint32_t part = 0; part < board_.settings.parts; ++part) missing.insert(part);
    Position from = 0;
    Time give_up = Clock::now() + patience();
    const auto take_rows = [&](const Rows& rows) {
      for (std::size_t row = 0; row < rows.rows.size(); ++row) {
        const json message = message_in(rows[row]);
        if (message.at("run") != shape_of(board_.plan)) {
          detail::fail(Errc::invalid_argument, "part ", message.at("part").dump(), " is of the run ",
                       message.at("run").dump(), "; give every part the same flags");
        }
        if (message.at("kind") != kind || missing.erase(message.at("part").get<std::uint32_t>()) == 0)
          continue;
        take(message.at("body"));
        give_up = Clock::now() + patience();
      }
      from = rows.next;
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
  std::optional<Table> table_;
};

std::vector<std::uint32_t> share_of(const Settings& settings, std::uint32_t part) {
  std::vector<std::uint32_t> share;
  for (std::uint32_t domain = 0; domain < settings.domains; ++domain) {
    if (part == (settings.mix ? part_of_follower(settings, follower_of(domain)) : domain % settings.parts))
      share.push_back(domain);
  }
  return share;
}

void send_accounts(const Board& board, Exchange& exchange) {
  std::vector<Encoded> messages;
  for (std::uint32_t part = 0; part < board.settings.parts; ++part)
    messages.push_back(json::to_cbor(board.accounts().to_json(share_of(board.settings, part))));
  exchange.send("accounts", exchange.append(kAccountsColumn, messages));
}

void audit_share(Board& board, Exchange& exchange, RowAudit& audit, AuditFollowers& followers,
                 Results& results) {
  const Settings& settings = board.settings;
  std::deque<Accounts> received;
  std::vector<const Accounts*> parts(settings.parts);
  const std::set<std::uint32_t> missing = exchange.receive("accounts", [&](const json& positions) {
    const json sent = exchange.fetch(kAccountsColumn, positions.at(settings.part));
    const Accounts& accounts = received.emplace_back(Accounts::from_json(sent));
    parts.at(accounts.part()) = &accounts;
  });
  followers.finish(results.totals);
  audit.receive(parts);
  Verdict verdict = audit.finish(share_of(settings, settings.part), kColumnsAtOnce);
  for (const std::uint32_t part : missing) {
    verdict.expect(false, Promise::appends, {}, "part ", settings.part, " got no accounts from part ", part);
  }
  results.verdict.add_audit(verdict);
  results.figures.visible.add(audit.delays());
}

// In seconds since 1970, which other machines' records can be matched with.
double date_of(Time time) {
  return std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch() +
                                       (time - Clock::now()))
      .count();
}

void print_of_part(const Board& board, json line) {
  line["part"] = board.settings.part;
  fmt::print(stderr, "{}\n", line.dump());
}

// Before the audit, since a run that is overloaded may never end that.
void print_own_waits(const Board& board, const Results& mine) {
  const Time start = board.origin + board.signals().start.load();
  const Time timed = start + board.plan.warm_up();
  json line{{"began", date_of(board.origin)},
            {"ready", date_of(start)},
            {"timed", date_of(timed)},
            {"answered", date_of(timed + mine.figures.span())}};
  const nlohmann::ordered_json report = to_json(board.settings, mine);
  for (const char* key :
       {"appends_per_s", "timeouts", "revocations", "commit_p50_us", "commit_p99_us", "commit_max_us",
        "first_second_p99_us", "stripes_p99_us", "phases_at_p50_us", "phases_at_p99_us", "mix_p99_us"})
    line[key] = report.at(key);
  print_of_part(board, std::move(line));
}

}  // namespace

Results gather(Board& board, detail::Pool& memory, RowAudit& audit, AuditFollowers& followers, Results mine) {
  const Settings& settings = board.settings;
  print_own_waits(board, mine);
  Exchange exchange(board, memory);
  send_accounts(board, exchange);
  audit_share(board, exchange, audit, followers, mine);
  print_of_part(board, {{"audited", date_of(Clock::now())}});
  exchange.send("results", to_summary(mine));
  if (settings.part != 0) return mine;

  Results all;
  for (const std::uint32_t part :
       exchange.receive("results", [&](const json& body) { add_summary(all, body); })) {
    all.verdict.expect(false, Promise::appends, {}, "no results came from part ", part);
    for (std::uint32_t peer = 0; peer < settings.peers; ++peer) {
      all.totals["lost_peers"] += settings.part_of(peer) == part ? 1 : 0;
    }
  }
  return all;
}

}  // namespace fablock::bench
