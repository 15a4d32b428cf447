// Every way to append, read and drop rows in C++.
#include <array>
#include <set>
#include <sstream>

#include "rows.hpp"

namespace audit {
namespace {

using fablock::Column;
using fablock::Outcome;
using fablock::Range;
using fablock::Rows;

const char* name_of(Outcome outcome) {
  if (outcome == Outcome::unknown) return "unknown";
  return outcome == Outcome::committed ? "committed" : "not_committed";
}

// The distinct words of a row: only one, if it is intact.
std::string words_of(fablock::Bytes row) {
  std::string text(reinterpret_cast<const char*>(row.data()), row.size());
  for (char& letter : text) letter = letter == '\n' || (letter >= ' ' && letter <= '~') ? letter : '?';
  std::istringstream stream(text);
  std::string words;
  for (const std::string& word : std::set<std::string>(std::istream_iterator<std::string>(stream), {})) {
    words += (words.empty() ? "" : "+") + word;
  }
  return words;
}

std::vector<Column> some_columns(const Handles& handles, std::size_t count) {
  const std::size_t first = below(kColumns);
  const std::size_t step = one_in(2) ? 1 : kColumns - 1;
  std::vector<Column> columns;
  for (std::size_t i = 0; i < count; ++i) columns.push_back(handles.columns[(first + i * step) % kColumns]);
  return columns;
}

template <class Read>
fablock::Result<Rows> read(const Column& column, const Range& range, Json arguments, Read reader) {
  arguments["domain"] = column.domain().name();
  if (range.from) arguments["from"] = *range.from;
  const Call call("rows", arguments);
  fablock::Result<Rows> rows = reader(range);
  Json found = Json::array();
  for (std::size_t i = 0; rows && i < rows->rows.size(); ++i) {
    found.push_back({rows->rows[i].position, rows->rows[i].epoch, words_of((*rows)[i]), rows->rows[i].size});
  }
  call.end(result_of(rows), {{"rows", found}, {"next", rows ? rows->next : 0}});
  return rows;
}

}  // namespace

Text::Text() : word(unique_word()) {
  for (std::size_t copies = 1 + below(one_in(16) ? 200 : 8); copies > 0; --copies) content += word + ' ';
  content.back() = '\n';
}

Call begin_append(const std::vector<Column>& columns, const Text& text, Json more) {
  for (const Column& column : columns) more["domains"].push_back(column.domain().name());
  more["row"] = text.word;
  more["size"] = text.content.size();
  return {"append", more};
}

void end_append(const Call& call, const fablock::Receipt& receipt) {
  call.end(result_of(receipt), {{"outcome", name_of(receipt.outcome)},
                                {"position", receipt.position},
                                {"epoch", receipt.epoch},
                                {"dirty", receipt.dirty},
                                {"token", receipt.token.to_string()}});
}

void settle_if_need_be(const Handles& handles, const Text& text, const fablock::Receipt& receipt) {
  if (receipt.outcome == Outcome::not_committed || (receipt && !one_in(16))) return;
  const auto token = fablock::Token::parse(receipt.token.to_string()).value();
  for (int attempt = 0; attempt < 3; ++attempt) {
    const Call call("settle", {{"row", text.word}});
    const auto outcome = fablock::settle(handles.table, token, kUsualTimeout);
    if (call.end(result_of(outcome), {{"outcome", outcome ? name_of(*outcome) : "unknown"}})) return;
  }
}

void append_to(const Handles& handles, const Column& column, Json more) {
  const Text text;
  const auto timeout = some_timeout();
  std::optional<Impatience> impatience(std::in_place);
  more.update({{"timeout", timeout.count()}, {"queued", true}, {"stops", impatience->stops()}});
  const Call call = begin_append({column}, text, more);
  const auto receipt = column.append(text.bytes(), timeout);
  impatience.reset();
  end_append(call, receipt);
  settle_if_need_be(handles, text, receipt);
}

void append_to_one(const Handles& handles) { append_to(handles, handles.columns[skewed(kColumns)]); }

void append_to_several(const Handles& handles) {
  const auto columns = some_columns(handles, 2 + below(2));
  const Text text;
  const auto timeout = some_timeout();
  const Call call = begin_append(columns, text, {{"timeout", timeout.count()}});
  static Site site{.odds = 8};
  const auto receipt = ambushed(site, [&] { return fablock::append_all(columns, text.bytes(), timeout); });
  end_append(call, receipt);
  settle_if_need_be(handles, text, receipt);
}

// The other column is often deleted before the row is repaired or settled. Only the lasting one is judged.
void append_to_doomed_column(const Handles& handles) {
  const Column& column = handles.columns[below(kColumns)];
  const auto doomed = handles.table.domain("doomed", 1 << 16, kUsualTimeout);
  if (!doomed) return;
  const Text text;
  const Call call = begin_append({column}, text, {{"doomed", true}});
  const auto receipt = fablock::append_all(std::vector{column, Column(*doomed)}, text.bytes(), kUsualTimeout);
  end_append(call, receipt);
  if (one_in(2)) (void)handles.table.remove("doomed", kUsualTimeout);
  settle_if_need_be(handles, text, receipt);
}

void append_draft(const Handles& handles) {
  const auto columns = some_columns(handles, 1 + below(3));
  std::vector<fablock::Domain> domains;
  domains.reserve(columns.size());
  for (const Column& column : columns) domains.push_back(column.domain());
  std::vector<Grant> grants = lock_together(domains);
  if (grants.empty()) return;

  std::vector<fablock::Guard> guards;
  std::vector<Call> unlocks;
  for (Grant& grant : grants) {
    grant.guard.mark_clean();
    guards.push_back(std::move(grant.guard));
    unlocks.emplace_back("unlock", Json{{"guard", grant.call}, {"dirty", false}});
  }
  const Text text;
  const bool abandoned = one_in(4);
  const Call call = begin_append(columns, text, {{"abandoned", abandoned}});
  fablock::Receipt receipt;
  {
    fablock::Draft draft(guards, text.bytes());
    if (!abandoned) receipt = one_in(2) ? draft.commit() : draft.commit_and_unlock();
  }
  end_append(call, receipt);
  guards.clear();
  for (const Call& unlock : unlocks) unlock.end("unseen");
  settle_if_need_be(handles, text, receipt);
}

// Goes on from where this thread last read, which a truncation has often overtaken.
void follow_column(const Handles& handles) {
  thread_local std::array<std::optional<fablock::Position>, kColumns> places;
  const std::size_t index = below(kColumns);
  const Column& column = handles.columns[index];
  const Call call("bounds", {{"domain", column.domain().name()}});
  const auto bounds = column.bounds(kUsualTimeout);
  if (!call.end(result_of(bounds), bounds ? Json{{"head", bounds->head}, {"tail", bounds->tail}} : Json{}))
    return;
  if (one_in(2)) places[index] = bounds->tail;
  const auto rows = read(column, {places[index], 2048}, {},
                         [&](const Range& range) { return column.read(range, kUsualTimeout); });
  places[index] = rows ? std::optional(rows->next) : std::nullopt;
}

void read_without_seat(const Handles& handles) {
  const Column& column = handles.columns[below(kColumns)];
  const auto reader = fablock::ColumnReader::open(handles.region, column.domain().name());
  if (reader) (void)read(column, {}, {}, [&](const Range& range) { return reader->read(range); });
}

fablock::Result<Rows> read_under(Grant& grant, const Column& column) {
  return read(column, {}, {{"guard", grant.call}},
              [&](const Range& range) { return fablock::read_rows(grant.guard, range); });
}

// Rows are dropped only once they are in the record, so the checker sees each column's whole history.
void archive_column(const Handles& handles) {
  const Column& column = handles.columns[skewed(kColumns)];
  auto grant = lock(column.domain());
  if (!grant) return;
  const auto rows = read_under(*grant, column);
  if (rows && !rows->rows.empty()) {
    const auto before = one_in(4) ? rows->rows[below(rows->rows.size())].position : rows->next;
    const Call call("truncate",
                    {{"domain", column.domain().name()}, {"guard", grant->call}, {"before", before}});
    call.end(result_of(fablock::truncate(grant->guard, before)));
  }
  grant->guard.mark_clean();
  grant->unlock();
}

}  // namespace audit
