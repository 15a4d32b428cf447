#include "tests/calls/table.hpp"

#include "tests/raw/plain.hpp"

namespace fablock::test {

// The domains are dealt to the stripes in turn, from stripe 1.
void furnish(const Table& table) {
  const auto made =
      table.domains(Texts{"events", "near-1", "audit", "near-2", "plain", "near-3"}, 16 * kPage);
  const Column events(made->at(0));
  append_all(std::array{events, Column(made->at(2))}, bytes("old")).value();
  events.source("old").value();
  write_text(made->at(4), 0, "old");
  const Dataset set = Dataset::open(table, "set", {{"n", "int64"}}, 16 * kPage).value();
  set.source("old")->append({1}, 1).value();
  table.domain("near-4", kPage).value();
}

std::string contents(const Table& table) {
  std::ostringstream out;
  const auto describe_limits_and_sources = [&](const auto& rows) {
    out << " keeps " << rows.retention()->bytes.value_or(0);
    for (const std::vector<SourceInfo> all = rows.sources().value(); const SourceInfo& source : all)
      out << ' ' << source.name << '@' << source.offset;
  };
  for (const std::vector<DomainInfo> all = table.list().value(); const auto& [name, size] : all) {
    if (name.starts_with("near")) continue;
    // A consumer exists from its first row on.
    if (name.starts_with(kConsumerPrefix) && rows_unlocked(Column(table.find(name).value())).empty())
      continue;
    out << '\n' << name << ' ' << size;
    if (name == "plain") {
      const Domain plain = table.find(name).value();
      out << ' ' << peek_text(plain, 0, 3) << peek_text(plain, 8 * kPage, 3);
    } else if (name == "set") {
      const Dataset set = Dataset::find(table, name).value();
      const RowRange rows = set.bounds().value();
      out << ' ' << rows.first << ' ' << rows.end << ' ' << set.schema().size();
      describe_limits_and_sources(set);
    } else if (name != "new") {
      const Column column(table.find(name).value());
      for (const std::string& row : rows_unlocked(column)) out << ' ' << row.size();
      describe_limits_and_sources(column);
    }
  }
  return out.str();
}

Handles::Handles(Table opened, DomainReader reader, std::string path)
    : table(std::move(opened)), reader(std::move(reader)), path(std::move(path)) {
  guards.reserve(1);
}

void PrintTo(const PublicCall& row, std::ostream* out) { *out << row.name; }

std::string test_name(const testing::TestParamInfo<PublicCall>& info) {
  std::string name;
  for (const unsigned char letter : info.param.name) {
    if (std::isalnum(letter) != 0) {
      name += static_cast<char>(letter);
    } else if (!name.ends_with('_')) {
      name += '_';
    }
  }
  return name;
}

void Breaches::expect(Promise promise, bool kept, const std::string& example) {
  if (!kept) found_.try_emplace(promise, example);
}

void Breaches::expect_truth(const PublicCall& row, const Said& said, bool changed, const std::string& when) {
  const bool should = said.outcome == Outcome::committed && row.has(PublicCall::kChanges);
  const bool may = said.outcome == Outcome::unknown && row.has(PublicCall::kChanges);
  expect(kTellsTheTruth, may || changed == should,
         when + (changed ? ", it took effect and said " : ", it had no effect and said ") + said.text());
}

}  // namespace fablock::test
