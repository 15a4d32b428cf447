// Listing, growing and backing up domains, for C.
#include "c/boundary.hpp"

using namespace fablock;
using namespace fablock::c;

int fablock_domain_grow(const fablock_domain* domain, uint64_t size, int64_t timeout) {
  return boundary([&] { return status(required(domain, "domain")->grow(size, after(timeout))); });
}

int fablock_grow(fablock_guard* guard, uint64_t size, int64_t timeout) {
  return boundary([&] { return status(held(guard).grow(size, after(timeout))); });
}

int fablock_domain_list(const fablock_table* table, int64_t timeout,
                        bool (*visit)(void* context, const char* name, uint64_t size), void* context) {
  return boundary([&] {
    required(visit, "visit");
    const std::vector<DomainInfo> domains = required(table, "table")->list(after(timeout)).value();
    for (const DomainInfo& domain : domains) {
      if (!visit(context, domain.name.c_str(), domain.size)) break;
    }
    return 0;
  });
}

int fablock_back_up(const fablock_table* table, const char* path, int64_t timeout) {
  return boundary(
      [&] { return status(required(table, "table")->back_up(required(path, "path"), after(timeout))); });
}

int fablock_resize(const fablock_table* table, uint32_t peers, uint32_t domains, uint64_t size,
                   int64_t timeout) {
  return boundary([&] {
    return status(required(table, "table")->resize({peers, domains, size}, after(timeout)));
  });
}
