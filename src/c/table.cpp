// Tables and domains, for C.
#include "c/boundary.hpp"

namespace fablock::c {
namespace {

// A zero leaves the default.
template <class Option, class Given>
void take(Option& option, Given given) {
  if (given) option = Option(given);
}

FormatOptions convert(const fablock_format_options* given) {
  FormatOptions options;
  if (given == nullptr) return options;
  take(options.peers, given->peers);
  take(options.domains, given->domains);
  take(options.size, given->size);
  take(options.dead_after, given->dead_after_ms);
  take(options.backend, given->backend);
  take(options.profile, given->profile);
  take(options.stripes, given->stripes);
  take(options.overwrite, given->overwrite);
  for (auto* host = given->hosts; host != nullptr && *host != nullptr; ++host)
    options.hosts.emplace_back(*host);
  if (given->epochs_above != nullptr) options.epochs_above = *given->epochs_above;
  return options;
}

std::vector<std::string> names_at(const char* const* names, std::size_t count) {
  std::vector<std::string> all;
  for (const char* name : array(names, count, "names")) all.emplace_back(required(name, "a name"));
  return all;
}

}  // namespace

OpenOptions convert(const fablock_open_options* given) {
  OpenOptions options;
  if (given == nullptr) return options;
  take(options.host, given->host);
  take(options.secret_file, given->secret_file);
  take(options.join_timeout, given->join_timeout_ms);
  take(options.fence_command, given->fence_command);
  take(options.lease, given->lease_ms);
  options.rejoin = !given->never_rejoin;
  options.independent = given->independent;
  return options;
}

}  // namespace fablock::c

using namespace fablock;
using namespace fablock::c;

int fablock_format(const char* region, const fablock_format_options* options) {
  return boundary([&] { return status(Table::format(required(region, "region"), convert(options))); });
}

int fablock_open(const char* region, const fablock_open_options* options, fablock_table** table) {
  return create(table, "table", [&] { return Table::open(required(region, "region"), convert(options)); });
}

void fablock_close(fablock_table* table) { delete table; }

int fablock_identity(const fablock_table* table, uint32_t* seat, uint32_t* life) {
  return boundary([&] {
    const Identity identity = required(table, "table")->identity();
    *required(seat, "seat") = identity.seat;
    *required(life, "life") = identity.life;
    return 0;
  });
}

int fablock_domain_open(const fablock_table* table, const char* name, uint64_t size, int64_t timeout,
                        fablock_domain** domain) {
  return create(domain, "domain", [&] {
    return required(table, "table")->domain(required(name, "name"), size, after(timeout));
  });
}

int fablock_domain_find(const fablock_table* table, const char* name, int64_t timeout,
                        fablock_domain** domain) {
  return create(domain, "domain",
                [&] { return required(table, "table")->find(required(name, "name"), after(timeout)); });
}

int fablock_domain_remove(const fablock_table* table, const char* name, int64_t timeout) {
  return boundary(
      [&] { return status(required(table, "table")->remove(required(name, "name"), after(timeout))); });
}

int fablock_domain_open_all(const fablock_table* table, const char* const* names, size_t count, uint64_t size,
                            int64_t timeout, fablock_domain** domains) {
  return create_all<fablock_domain>(domains, count, "domains", [&] {
    return required(table, "table")->domains(names_at(names, count), size, after(timeout));
  });
}

int fablock_domain_remove_all(const fablock_table* table, const char* const* names, size_t count,
                              int64_t timeout) {
  return boundary(
      [&] { return status(required(table, "table")->remove_all(names_at(names, count), after(timeout))); });
}

void fablock_domain_close(fablock_domain* domain) { delete domain; }

uint64_t fablock_domain_size(const fablock_domain* domain) { return domain != nullptr ? domain->size() : 0; }
