// Opens a table and appends a row, on a thread with the smallest stack that there is. Errors are allowed.
#include <pthread.h>

#include <climits>
#include <fablock/fablock.hpp>

namespace {

void* work(void* words) {
  char** const argv = static_cast<char**>(words);
  const auto table = fablock::Table::open(argv[1], {.secret_file = argv[2]});
  if (!table) return nullptr;
  if (const auto domain = table->domain("events")) std::ignore = fablock::Column(*domain).append({});
  return nullptr;
}

}  // namespace

int main(int /*argc*/, char** argv) {
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, PTHREAD_STACK_MIN);
  pthread_t thread{};
  return pthread_create(&thread, &attributes, work, argv) == 0 ? pthread_join(thread, nullptr) : 1;
}
