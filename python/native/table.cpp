#include <pybind11/stl/filesystem.h>

#include "calls.hpp"
#include "platform/fail.hpp"

namespace fablock::python {
namespace {

using namespace py::literals;
using Path = std::filesystem::path;

Backend backend_for(const std::string& name) {
  if (name == "shim") return Backend::shim;
  if (name == "direct") return Backend::direct;
  detail::fail(Errc::invalid_argument, "backend must be shim or direct, not '", name, "'");
}

Profile profile_for(const std::string& name) {
  if (name == "serial") return Profile::serial;
  if (name == "overlapped") return Profile::overlapped;
  if (name == "free") return Profile::free;
  detail::fail(Errc::invalid_argument, "profile must be serial, overlapped or free, not '", name, "'");
}

void format(const Path& region, std::uint32_t peers, std::uint32_t domains, std::uint64_t size,
            double dead_after, const std::string& backend, const std::string& profile, std::uint32_t stripes,
            bool overwrite, const std::vector<std::string>& hosts) {
  const FormatOptions options{.peers = peers,
                              .domains = domains,
                              .size = size,
                              .dead_after = milliseconds_for(dead_after, "dead_after"),
                              .backend = backend_for(backend),
                              .profile = profile_for(profile),
                              .stripes = stripes,
                              .overwrite = overwrite,
                              .hosts = hosts};
  call([&] { return Table::format(region, options); }).value();
}

Table open(const Path& region, const std::string& host, const Path& secret_file, double join_timeout,
           const std::string& fence_command, bool rejoin) {
  const OpenOptions options{.host = host,
                            .secret_file = secret_file,
                            .join_timeout = milliseconds_for(join_timeout, "join_timeout"),
                            .fence_command = fence_command,
                            .rejoin = rejoin};
  return call([&] { return Table::open(region, options); }).value();
}

Domain domain(const Table& table, const std::string& name, std::uint64_t size, Timeout timeout) {
  return call([&] { return table.domain(name, size, deadline_for(timeout)); }).value();
}

Domain find(const Table& table, const std::string& name, Timeout timeout) {
  return call([&] { return table.find(name, deadline_for(timeout)); }).value();
}

void remove(const Table& table, const std::string& name, Timeout timeout) {
  call([&] { return table.remove(name, deadline_for(timeout)); }).value();
}

bool settle(const Table& table, const std::string& token, Timeout timeout) {
  const Token parsed = Token::parse(token).value();
  return call([&] { return settle(table, parsed, deadline_for(timeout)); }).value() == Outcome::committed;
}

std::pair<std::uint32_t, std::uint32_t> identity(const Table& table) {
  const auto [seat, life] = table.identity();
  return {seat, life};
}

SharedGuard lock(const Domain& domain, Timeout timeout) {
  return SharedGuard(call([&] { return domain.lock(deadline_for(timeout)); }).value());
}

SharedGuard try_lock(const Domain& domain) {
  return SharedGuard(call([&] { return domain.try_lock(); }).value());
}

std::vector<SharedGuard> lock_all(const std::vector<Domain>& domains, Timeout timeout) {
  auto guards = call([&] { return lock_all(domains, deadline_for(timeout)); }).value();
  return {std::make_move_iterator(guards.begin()), std::make_move_iterator(guards.end())};
}

}  // namespace

void bind_table(py::module_& module) {
  const FormatOptions defaults;
  module.def("format", format, "region"_a, py::kw_only(), "peers"_a = defaults.peers,
             "domains"_a = defaults.domains, "size"_a = defaults.size,
             "dead_after"_a = std::chrono::duration<double>(defaults.dead_after).count(),
             "backend"_a = "shim", "profile"_a = "serial", "stripes"_a = defaults.stripes,
             "overwrite"_a = defaults.overwrite, "hosts"_a = defaults.hosts);

  HandleClass<Domain>(module, "Domain")
      .def_property_readonly("name", &Domain::name)
      .def_property_readonly("size", &Domain::size)
      .def("lock", lock, "timeout"_a = py::none())
      .def("try_lock", try_lock);
  module.def("lock_all", lock_all);

  HandleClass<Table>(module, "Peer")
      .def(py::init(&open))
      .def("domain", domain)
      .def("find", find)
      .def("remove", remove)
      .def("settle", settle)
      .def("identity", identity);
}

}  // namespace fablock::python
