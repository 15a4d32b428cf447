#include <fmt/format.h>

#include <cstring>

#include "sim/search/oracles.hpp"

namespace fablock::sim {

RowBook::RowId RowBook::begin(std::vector<ColumnId> columns, std::optional<Sender> sender, bool follows) {
  attempts_.push_back({std::move(columns), sender, follows});
  return attempts_.size() - 1;
}

// Its number, and then up to three lines that depend on it.
std::vector<std::byte> RowBook::contents(RowId row) {
  Chance chance(row);
  std::vector<std::byte> bytes(sizeof row + chance.below(3 * kLineBytes));
  for (std::byte& byte : bytes) byte = static_cast<std::byte>(chance.next());
  std::memcpy(bytes.data(), &row, sizeof row);
  return bytes;
}

void RowBook::acknowledge(RowId row, const Receipt& receipt) {
  settle(row, receipt.outcome);
  const auto has_room = [&](ColumnId column) {
    return room_from_.contains(column) && room_from_[column] <= row;
  };
  if (receipt.is(Errc::column_full) && std::ranges::all_of(attempts_[row].columns, has_room))
    checker_.fail(fmt::format("row {} was refused by a column that should have made room", row));
  if (receipt) place(row, attempts_[row].columns.front(), receipt.position, receipt.epoch);
}

void RowBook::settle(RowId row, Outcome outcome) {
  Attempt& attempt = attempts_[row];
  if (attempt.outcome != Outcome::unknown && attempt.outcome != outcome) {
    checker_.fail(fmt::format("row {} was settled otherwise than it was acknowledged", row));
  }
  if (outcome == Outcome::not_committed && !attempt.places.empty()) {
    checker_.fail(fmt::format("row {} was reported as not committed, but has been read", row));
  }
  attempt.outcome = outcome;
  if (outcome != Outcome::unknown)
    attempt.known_before = std::min<RowId>(attempt.known_before, attempts_.size());
}

Position RowBook::known_tail(ColumnId column) const {
  const auto rows = columns_.find(column);
  return rows == columns_.end() ? 0 : rows->second.rbegin()->first + 1;
}

void RowBook::observe(ColumnId column, const Rows& rows, Position known_tail) {
  if (rows.next < known_tail) {
    checker_.fail(fmt::format("a read of column {} ended at {}, before a committed row", column, rows.next));
  }
  for (std::size_t i = 0; i < rows.rows.size(); ++i) {
    RowId row = attempts_.size();
    if (rows[i].size() >= sizeof row) std::memcpy(&row, rows[i].data(), sizeof row);
    if (row >= attempts_.size() || !std::ranges::equal(rows[i], contents(row))) {
      return checker_.fail(
          fmt::format("nobody appended the row at {} of column {}", rows.rows[i].position, column));
    }
    place(row, column, rows.rows[i].position, rows.rows[i].epoch);
    attempts_[row].read_in.insert(column);
  }
}

void RowBook::place(RowId row, ColumnId column, Position position, Epoch epoch) {
  Attempt& attempt = attempts_[row];
  const auto broken = [&](std::string_view what) {
    checker_.fail(fmt::format("row {} is at {} of column {}, but {}", row, position, column, what));
  };
  if (attempt.outcome == Outcome::not_committed) broken("was reported as not committed");
  if (std::ranges::find(attempt.columns, column) == attempt.columns.end()) broken("was for another");
  if (attempt.places.try_emplace(column, position).first->second != position) broken("is elsewhere too");
  if (attempt.epochs.try_emplace(column, epoch).first->second != epoch) broken("has another epoch too");
  const RowId first = columns_[column].try_emplace(position, row).first->second;
  if (first != row) broken(fmt::format("row {} was there before", first));
}

void RowBook::audit_order(ColumnId column, const std::map<Position, RowId>& rows) {
  std::map<Sender, RowId> newest;
  Epoch epoch = 0;
  std::optional<RowId> before;
  for (const auto& [position, row] : rows) {
    const Attempt& attempt = attempts_[row];
    const auto broken = [&, position = position, row = row](std::string_view what) {
      checker_.fail(fmt::format("row {} is at {} of column {}, {}", row, position, column, what));
    };
    if (std::exchange(epoch, attempt.epochs.at(column)) > attempt.epochs.at(column))
      broken("after a later epoch's");
    if (std::exchange(before, row) != row - 1 && attempt.follows) broken("apart from its submission");
    if (!attempt.sender) continue;
    if (guarded_.contains({column, epoch})) broken("inside another owner's hold");
    RowId& later = newest[*attempt.sender];
    if (later >= attempt.precedes) broken(fmt::format("after row {}, which its peer gave later", later));
    later = std::max(later, row);
    // The next owner finishes a row for several columns.
    const auto last_chance = last_chances_.find({attempt.sender->first, column});
    if (last_chance != last_chances_.end() && position >= last_chance->second && attempt.columns.size() == 1)
      broken("and was committed after its peer was swept");
  }
}

void RowBook::backed_up(const std::vector<Rows>& columns) {
  Backup& backup = backups_.emplace_back();
  for (ColumnId column = 0; column < columns.size(); ++column) {
    backup.tails.push_back(columns[column].next);
    for (const Row& row : columns[column].rows) backup.rows.insert(columns_[column][row.position]);
  }
}

// With a row come its other columns, and every row that was known to be in before it was begun.
void RowBook::audit_backups() {
  for (const Backup& backup : backups_) {
    for (RowId row = 0; row < attempts_.size() && !backup.rows.empty(); ++row) {
      if (!backup.rows.contains(row) && attempts_[row].known_before > *backup.rows.rbegin()) continue;
      for (const auto& [column, position] : attempts_[row].places) {
        if (position >= backup.tails[column])
          checker_.fail(
              fmt::format("a backup is of no one moment: it lacks row {} in column {}", row, column));
      }
    }
  }
}

void RowBook::audit() {
  audit_backups();
  for (const auto& [column, rows] : columns_) audit_order(column, rows);
  for (RowId row = 0; row < attempts_.size(); ++row) {
    const Attempt& attempt = attempts_[row];
    if (attempt.follows && attempt.read_in != attempts_[row - 1].read_in)
      checker_.fail(fmt::format("the submission of row {} was committed in part", row));
    if (attempt.read_in.size() == attempt.columns.size()) continue;
    if (attempt.outcome != Outcome::committed && attempt.read_in.empty()) continue;
    checker_.fail(fmt::format("row {} was appended to columns [{}], but is in [{}]", row,
                              fmt::join(attempt.columns, " "), fmt::join(attempt.read_in, " ")));
  }
}

void NameBook::locked(const Domain& domain) {
  Name& name = names_[domain.name()];
  const DomainId id = id_of(domain);
  if (gone_.contains(id)) checker_.fail(fmt::format("a deleted domain '{}' was locked", domain.name()));
  if (name.domain && name.domain != id) {
    if (!name.removal_since_lock) checker_.fail(fmt::format("two domains are named '{}'", domain.name()));
    gone_.insert(*name.domain);
  }
  name.domain = id;
  name.removal_since_lock = name.removals_running > 0;
}

std::optional<DomainId> NameBook::removing(const std::string& name) {
  Name& known = names_[name];
  ++known.removals_running;
  known.removal_since_lock = known.ever_removed = true;
  return known.domain;
}

void NameBook::removed(const std::string& name, std::optional<DomainId> known_before, bool done) {
  --names_[name].removals_running;
  if (done && known_before) gone_.insert(*known_before);
}

void NameBook::found_deleted(const Domain& domain) {
  const Name& name = names_[domain.name()];
  if (!name.ever_removed || (name.domain == id_of(domain) && !name.removal_since_lock)) {
    checker_.fail(fmt::format("domain '{}' was reported as deleted, and nobody removed it", domain.name()));
  }
  gone_.insert(id_of(domain));
}

}  // namespace fablock::sim
