// Empties the columns "names" and "prices" through the C interface, until they are no longer paired.
//
//   empty_both REGION ROUNDS
#include <array>
#include <cstdlib>
#include <iostream>
#include <string>

#include "fablock/fablock.h"

namespace {

void require(int status) {
  if (status == 0) return;
  std::cerr << fablock_error_message() << '\n';
  std::_Exit(2);
}

}  // namespace

int main(int /*count*/, char** words) {
  const std::array names{"names", "prices"};
  const std::array<std::uint64_t, 2> tails{FABLOCK_TAIL, FABLOCK_TAIL};
  fablock_table* table = nullptr;
  std::array<fablock_domain*, 2> domains{};
  std::array<fablock_column*, 2> columns{};
  require(fablock_open(words[1], nullptr, &table));
  require(fablock_domain_open_all(table, names.data(), 2, 0, FABLOCK_FOREVER, domains.data()));
  for (const std::size_t i : {0, 1})
    require(fablock_column_open(domains[i], FABLOCK_MARK_CLEAN, &columns[i]));

  bool paired = true;
  for (int left = std::stoi(words[2]); paired && left > 0; --left) {
    std::array<fablock_rows*, 2> rows{};
    require(fablock_truncate_all(columns.data(), tails.data(), 2, FABLOCK_FOREVER));
    require(fablock_read_all(columns.data(), 2, FABLOCK_FOREVER, rows.data()));
    paired = rows[0]->count == rows[1]->count;
    for (fablock_rows* each : rows) fablock_rows_free(each);
  }
  std::cout << (paired ? "paired" : "unpaired") << '\n';
}
