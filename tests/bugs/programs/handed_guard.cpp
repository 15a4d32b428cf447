// Hands a C guard to a thread, which makes one call with it. After a line of input, that thread appends.
//
//   handed_guard REGION epoch|dirty|consistent|inconsistent
#include <cstdlib>
#include <iostream>
#include <string>
#include <thread>

#include "fablock/fablock.h"

namespace {

void require(int status) {
  if (status == 0) return;
  std::cerr << fablock_error_message() << '\n';
  std::_Exit(2);
}

void lead(fablock_guard* guard, const fablock_column* plans, std::string_view call) {
  if (call == "epoch") fablock_epoch(guard);
  if (call == "dirty") fablock_dirty(guard);
  if (call == "consistent") require(fablock_consistent(guard));
  if (call == "inconsistent") require(fablock_inconsistent(guard));
  std::cout << "leading" << std::endl;
  std::cin.get();
  fablock_receipt receipt;
  for (int tries = 0; tries < 2; ++tries) {
    if (fablock_append(plans, "old;", 4, FABLOCK_FOREVER, &receipt) != FABLOCK_EREVOKED) break;
  }
}

}  // namespace

int main(int /*count*/, char** words) {
  fablock_table* table = nullptr;
  fablock_domain *office = nullptr, *domain = nullptr;
  fablock_column* plans = nullptr;
  fablock_guard* guard = nullptr;
  require(fablock_open(words[1], nullptr, &table));
  require(fablock_domain_open(table, "office", 0, FABLOCK_FOREVER, &office));
  require(fablock_domain_open(table, "plans", 0, FABLOCK_FOREVER, &domain));
  require(fablock_column_open(domain, FABLOCK_KEEP_DIRTY, &plans));
  require(fablock_lock(office, &guard));
  std::thread(lead, guard, plans, words[2]).join();
}
