// Usage: late_claim REGION SEAT. Writes what a joiner writes, who lost that seat long ago and was paused.
#include "fabric/access.hpp"
#include "fabric/locate.hpp"
#include "region/layout.hpp"

int main(int, char** arguments) {
  using namespace fablock::detail;
  const std::shared_ptr<Pool> pool = open_pool(arguments[1], {});
  const std::unique_ptr<Fabric> fabric = pool->administer();
  write_word(*fabric, Layout::seat(std::stoi(arguments[2])).claim(), 1);
  fabric->complete();
}
