#include "check/reconciler.hpp"

namespace fablock::bench {
namespace {

// An account counts rows modulo 256, so beyond 127 it cannot tell a surplus from a loss.
constexpr std::string_view kCountsWrap = ", counted modulo 256";

bool stands_alone(const Placement& row) { return !row.is_short() && RowId::of(row.id).alone != 0; }

template <class T>
T& grown_to(std::vector<T>& items, std::size_t index) {
  if (index >= items.size()) items.resize(index + 1);
  return items[index];
}

}  // namespace

Reconciler::Reconciler(std::vector<const Accounts*> parts, std::uint32_t domains)
    : parts_(std::move(parts)), audits_(domains) {}

Reconciler::Reconciler(std::uint32_t parts, std::uint32_t domains)
    : parts_(parts), has_accounts_(false), audits_(domains) {}

void Reconciler::receive(std::vector<const Accounts*> parts) {
  parts_ = std::move(parts);
  has_accounts_ = true;
}

template <class... Parts>
void Reconciler::accuse(Promise promise, const Placement& row, const Parts&... story) {
  const RowId id = RowId::of(row.id);
  const Accounts* accounts = id.part < parts_.size() ? parts_[id.part] : nullptr;
  const bool known = accounts != nullptr && id.stream < accounts->streams();
  const Event event{.peer = static_cast<std::uint16_t>(known ? accounts->totals(id.stream).peer.load() : 0),
                    .domain = row.domain,
                    .id = row.id,
                    .epoch = row.epoch};
  const std::scoped_lock lock(mutex_);
  verdict_.expect(false, promise, event, story...);
}

void Reconciler::add(std::uint32_t domain, const Rows& rows) {
  Audit& audit = audits_[domain];
  if (has_accounts_) std::erase_if(audit.waiting, [&](const Placement& row) { return enter(audit, row); });
  const std::size_t first_new = audit.waiting.size();
  std::vector<std::byte> scratch;
  for (std::size_t index = 0; index < rows.rows.size(); ++index) {
    const Bytes bytes = rows[index];
    const Placement row{id_in(bytes), domain, static_cast<std::uint32_t>(bytes.size()),
                        rows.rows[index].position, rows.rows[index].epoch};
    check_epoch(audit, row);
    row.is_short() ? audit.short_rows.add(row) : identify(audit, row, bytes, scratch);
  }
  audit.rows += rows.rows.size();
  if (!has_accounts_) enter_vouched_rows(audit, first_new);
}

void Reconciler::add_dropped(std::uint32_t domain, std::uint64_t rows) {
  Audit& audit = audits_[domain];
  audit.dropped += rows;
  for (std::vector<Found>& part : audit.found) {
    for (Found& each : part) each.gap_follows = 1;
  }
}

void Reconciler::add_unreadable(std::uint32_t domain, Position position, Errc error) {
  accuse(Promise::appends, {.domain = domain}, "the column cannot be read from ", position, ": ",
         name(error));
}

void Reconciler::check_epoch(Audit& audit, const Placement& row) {
  const Placement previous = std::exchange(audit.previous, row);
  if (row.epoch < previous.epoch) {
    accuse(Promise::exclusion, row, "a row landed after one of epoch ", previous.epoch);
  } else if (row.epoch == previous.epoch && (stands_alone(row) || stands_alone(previous))) {
    accuse(Promise::exclusion, row, "a row landed inside the hold of a caller of lock(), at ", row.position);
  }
}

void Reconciler::identify(Audit& audit, const Placement& row, Bytes bytes, std::vector<std::byte>& scratch) {
  const RowId id = RowId::of(row.id);
  const Accounts* accounts = id.part < parts_.size() ? parts_[id.part] : nullptr;
  make_row(row.id, row.bytes, scratch);
  if (std::memcmp(scratch.data(), bytes.data(), bytes.size()) != 0 || id.part >= parts_.size() ||
      (accounts != nullptr && id.stream >= accounts->streams())) {
    return accuse(Promise::appends, row, "the row at ", row.position, " is damaged or nobody's");
  }
  Found& mine = found(audit, id.part, id.stream);
  const std::uint32_t newest = mine.newest;
  if (id.number == newest) return accuse(Promise::appends, row, "the row at ", row.position, " is repeated");
  if (id.number < newest) {
    accuse(Promise::order, row, "its writer's row ", id.number, " follows its row ", newest, ", at ",
           row.position);
  }
  mine.newest = std::max<std::uint32_t>(newest, id.number);
  mine.gap_follows = 0;
  if (!has_accounts_ || !enter(audit, row)) audit.waiting.push_back(row);
}

bool Reconciler::enter(Audit& audit, const Placement& row) const {
  const RowId id = RowId::of(row.id);
  if (parts_[id.part] == nullptr) return ++audit.of_lost_parts, true;
  const Accounts& accounts = *parts_[id.part];
  if (id.stream >= accounts.streams()) return true;  // It came before the accounts, and close() names it.
  const bool reached = id.number <= accounts.account(id.stream, row.domain).last;
  if (std::ranges::count(accounts.exceptions(id.stream), id.number, &Accounts::Exception::number) != 0) {
    audit.excepted.insert(row.id);
    return true;
  }
  if (reached) enter_acknowledged(audit, row);
  return reached;
}

void Reconciler::enter_acknowledged(Audit& audit, const Placement& row) {
  const RowId id = RowId::of(row.id);
  Found& mine = found(audit, id.part, id.stream);
  mine.account.add(row);
  ++mine.rows;
}

// So that memory does not grow with the length of the run. The digests still expose a row that was refused.
void Reconciler::enter_vouched_rows(Audit& audit, std::size_t first_new) {
  const std::scoped_lock lock(mutex_);
  for (const Placement& row : std::span(audit.waiting).subspan(first_new)) {
    const RowId id = RowId::of(row.id);
    if (const auto block = id.picked_block(); block && id.vouches != 0) vouched_blocks(id)[*block] = true;
  }
  if (audit.waiting.size() <= 2 * audit.waiting_after_sweep) return;
  std::erase_if(audit.waiting, [&](const Placement& row) {
    const RowId id = RowId::of(row.id);
    const bool vouched = vouched_blocks(id)[id.block()];
    if (vouched) enter_acknowledged(audit, row);
    return vouched;
  });
  audit.waiting_after_sweep = audit.waiting.size();
}

// It reaches at least to that row's own block.
std::vector<bool>& Reconciler::vouched_blocks(RowId id) {
  std::vector<bool>& blocks = grown_to(grown_to(vouched_, id.part), id.stream);
  if (id.block() >= blocks.size()) blocks.resize(id.block() + 1);
  return blocks;
}

Reconciler::Found& Reconciler::found(Audit& audit, std::uint32_t part, std::uint32_t stream) {
  return grown_to(grown_to(audit.found, part), stream);
}

Verdict Reconciler::finish(std::span<const std::uint32_t> domains) {
  for (const std::uint32_t domain : domains) close(domain);
  // A part of the columns cannot show that a row is missing from the rest, nor can a column with a gap.
  if (domains.size() == audits_.size() && verdict_.rows_dropped_unread == 0) {
    for (const auto& [id, columns] : spanning_) {
      if (columns <= RowId::of(id).other_columns) {
        accuse(Promise::appends, {.id = id}, "a row is in only some of its columns");
      }
    }
  }
  return verdict_;
}

void Reconciler::close(std::uint32_t domain) {
  Audit& audit = audits_[domain];
  if (audit.closed) return;
  close_waiting_rows(domain);
  for (const Accounts* accounts : parts_) {
    for (std::uint32_t stream = 0; accounts != nullptr && stream < accounts->streams(); ++stream) {
      close_stream(domain, *accounts, stream);
    }
  }
  close_short_rows(domain);
  const std::scoped_lock lock(mutex_);
  verdict_.appends_verified += audit.verified;
  for (const Promise promise : {Promise::exclusion, Promise::order, Promise::appends}) {
    verdict_.tallies[static_cast<std::size_t>(promise)].checked += audit.rows;
  }
  verdict_.rows_of_lost_peers += audit.of_lost_parts;
  verdict_.rows_dropped_unread += audit.dropped;
  if (audit.dropped != 0) verdict_.rows_unmatched += audit.rows;
  audit = {};
  audit.closed = true;
}

void Reconciler::close_waiting_rows(std::uint32_t domain) {
  Audit& audit = audits_[domain];
  for (const Placement& row : audit.waiting) {
    if (!enter(audit, row)) judge_unacknowledged(row);
  }
  for (std::size_t part = 0; part < audit.found.size(); ++part) {
    if (parts_[part] != nullptr && audit.found[part].size() > parts_[part]->streams())
      accuse(Promise::appends, {.domain = domain}, "a row is nobody's");
  }
}

// Only a writer that died or gave up waiting can have left such a row.
void Reconciler::judge_unacknowledged(const Placement& row) {
  const std::scoped_lock lock(mutex_);
  const RowId id = RowId::of(row.id);
  const Accounts& accounts = *parts_[id.part];
  std::set<std::uint32_t>& numbers = unanswered_[RowId{.stream = id.stream, .part = id.part}.packed()];
  numbers.insert(id.number);
  if (numbers.size() > accounts.unanswered(id.stream) || !accounts.may_be_unanswered(id.stream, id.number)) {
    return accuse(Promise::exclusion, row, "a refused row landed, at ", row.position);
  }
  ++verdict_.doubtful_present;
  // Its writer may have died between the accounts of two of its columns.
  bool acknowledged_elsewhere = false;
  for (std::uint32_t domain = 0; id.other_columns != 0 && domain < audits_.size(); ++domain) {
    acknowledged_elsewhere |= accounts.account(id.stream, domain).last == id.number;
  }
  if (id.other_columns != 0 && !acknowledged_elsewhere) ++spanning_[row.id];
}

void Reconciler::close_stream(std::uint32_t domain, const Accounts& accounts, std::uint32_t stream) {
  Audit& audit = audits_[domain];
  const Account told = accounts.account(stream, domain);
  const Found& mine = found(audit, accounts.part(), stream);
  const Placement last{RowId{.number = told.last, .stream = stream, .part = accounts.part()}.packed(),
                       domain};
  if (audit.dropped != 0) {
    if (mine.newest != 0 && mine.newest < told.last && mine.gap_follows == 0)
      accuse(Promise::appends, last, "its writer's last row is gone, though an earlier one is kept");
    return;
  }
  if (told.digest == mine.account.digest) {
    audit.verified += mine.rows;
  } else if (const auto missing = static_cast<std::int8_t>(told.rows_beyond(mine.account)); missing > 0) {
    accuse(Promise::appends, last, +missing, " acknowledged rows are not in their column, which has ",
           mine.rows, kCountsWrap);
  } else if (missing < 0) {
    accuse(Promise::exclusion, last, -missing, " refused rows landed", kCountsWrap);
  } else {
    accuse(Promise::order, last, "one of ", mine.rows, " rows is not at its receipt's position and epoch");
  }

  for (const Accounts::Exception& exception : accounts.exceptions(stream)) {
    if (exception.domain != domain) continue;
    const std::scoped_lock lock(mutex_);
    const auto present = std::ranges::find_if(audit.excepted, [&](CallId packed) {
      const RowId id = RowId::of(packed);
      return id.number == exception.number && id.stream == stream && id.part == accounts.part();
    });
    if (present == audit.excepted.end()) {
      exception.committed ? accuse(Promise::appends, last, "a row that was settled as committed is not there")
                          : void(++verdict_.doubtful_absent);
      continue;
    }
    ++(exception.committed ? verdict_.appends_verified : verdict_.doubtful_present);
    if (!exception.committed && RowId::of(*present).other_columns != 0) ++spanning_[*present];
  }
}

void Reconciler::close_short_rows(std::uint32_t domain) {
  if (audits_[domain].dropped != 0) return;
  const Account there = audits_[domain].short_rows;
  Account told;
  std::uint64_t in_doubt = 0;
  for (const Accounts* accounts : parts_) {
    if (accounts == nullptr) return;
    for (std::uint32_t stream = 0; stream < accounts->streams(); ++stream) {
      const Account each = accounts->account(stream, domain, /*of_short_rows=*/true);
      told.last += each.last;
      told.digest += each.digest;
      in_doubt += accounts->unanswered(stream) + accounts->exceptions(stream).size();
    }
  }
  const bool right = there.last == told.last ? there.digest == told.digest
                                             : there.last > told.last && there.last <= told.last + in_doubt;
  if (!right) {
    return accuse(Promise::appends, {.domain = domain}, "the column's ", there.last,
                  " rows of under 8 bytes are not the ", told.last, " that were acknowledged");
  }
  const std::scoped_lock lock(mutex_);
  verdict_.appends_verified += told.last;
  verdict_.doubtful_present += there.last - told.last;
}

}  // namespace fablock::bench
