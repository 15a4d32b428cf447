// A leader empties the column "queue" through a second table, and unlocks when it hears of its loss.
//
//   late_truncation REGION
#include <cstdlib>
#include <iostream>

#include "fablock/fablock.h"

namespace {

void require(int status) {
  if (status == 0) return;
  std::cerr << fablock_error_message() << '\n';
  std::_Exit(2);
}

void step_down(int /*error*/, void* guard) {
  fablock_unlock(static_cast<fablock_guard**>(guard));
  std::cout << "deposed\n" << std::flush;
}

}  // namespace

int main(int /*count*/, char** words) {
  fablock_table *locks = nullptr, *data = nullptr;
  fablock_domain *office = nullptr, *queue = nullptr;
  fablock_column* column = nullptr;
  fablock_guard* guard = nullptr;
  require(fablock_open(words[1], nullptr, &locks));
  require(fablock_open(words[1], nullptr, &data));
  require(fablock_domain_open(locks, "leader", 0, FABLOCK_FOREVER, &office));
  require(fablock_domain_open(data, "queue", 0, FABLOCK_FOREVER, &queue));
  require(fablock_column_open(queue, FABLOCK_KEEP_DIRTY, &column));
  require(fablock_lock(office, &guard));
  require(fablock_on_loss(guard, step_down, &guard));
  std::cout << "leading" << std::endl;
  const std::uint64_t tail = FABLOCK_TAIL;
  const int status = fablock_truncate_all(&column, &tail, 1, FABLOCK_FOREVER);
  std::cout << (status == FABLOCK_EREVOKED ? "refused\n" : "not refused\n") << std::flush;
  std::cin.get();
}
