// Does one thing to a region, for test_arm.py:  peer format|append|hold|lock REGION [WORD]
#include <unistd.h>

#include <fablock/column.hpp>
#include <fablock/table.hpp>
#include <iostream>

namespace {

void act(std::string_view verb, const std::string& region, std::string_view word) {
  using namespace fablock;
  if (verb == "format") {
    const Backend backend = word == "direct" ? Backend::direct : Backend::shim;
    Table::format(region, {.size = 1 << 30, .dead_after = std::chrono::minutes(10), .backend = backend})
        .value();
    return;
  }
  const Domain domain = Table::open(region).value().domain("rows").value();
  if (verb == "append") {
    Column(domain).append(std::as_bytes(std::span(word))).value();
    return;
  }
  const Guard guard = domain.lock().value();
  std::cout << "dirty " << guard.dirty() << std::endl;
  if (verb == "hold") pause();
}

}  // namespace

int main(int count, char** arguments) try {
  if (count < 3) return 2;
  act(arguments[1], arguments[2], count > 3 ? arguments[3] : "");
  return 0;
} catch (const std::exception& error) {
  std::cout << error.what() << '\n';
  return 1;
}
