#include "objects.hpp"
#include "platform/fail.hpp"
#include "retention.hpp"
#include "submit/flush.hpp"

namespace fablock::python {
namespace {

using namespace py::literals;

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

void format(py::handle region, std::uint32_t peers, std::uint32_t domains, std::uint64_t size,
            double dead_after, const std::string& backend, const std::string& profile, std::uint32_t stripes,
            bool overwrite, const std::vector<std::string>& hosts,
            std::optional<std::uint64_t> epochs_above) {
  const FormatOptions options{.peers = peers,
                              .domains = domains,
                              .size = size,
                              .dead_after = milliseconds_for(dead_after, "dead_after"),
                              .backend = backend_for(backend),
                              .profile = profile_for(profile),
                              .stripes = stripes,
                              .overwrite = overwrite,
                              .hosts = hosts,
                              .epochs_above = epochs_above};
  const std::string path = path_of(region);
  call([&] { return Table::format(path, options); }).value();
}

Table open(py::handle region, const std::string& host, py::handle secret_file, double join_timeout,
           const std::string& fence_command, bool rejoin, Timeout lease, bool independent) {
  const OpenOptions options{
      .host = host,
      .secret_file = path_of(secret_file),
      .join_timeout = milliseconds_for(join_timeout, "join_timeout"),
      .fence_command = fence_command,
      .rejoin = rejoin,
      .lease = lease ? std::max(milliseconds_for(*lease, "lease"), std::chrono::milliseconds(1))
                     : OpenOptions().lease,
      .independent = independent};
  const std::string path = path_of(region);
  Table table = call([&] { return Table::open(path, options); }).value();
  close_at_exit(table);
  return table;
}

Domain domain(const Table& table, const std::string& name, std::uint64_t size, Timeout timeout) {
  return wait_in_line(timeout, [&](Deadline deadline) { return table.domain(name, size, deadline); }).value();
}

std::vector<Domain> domains(const Table& table, const std::vector<std::string>& names, std::uint64_t size,
                            Timeout timeout) {
  return wait_in_line(timeout, [&](Deadline deadline) { return table.domains(names, size, deadline); })
      .value();
}

std::vector<Domain> domains_with_limits(const Table& table, const std::vector<std::string>& names,
                                        std::uint64_t size, std::optional<std::uint64_t> bytes,
                                        std::optional<double> seconds, Timeout timeout) {
  const Retention limits = retention_of(bytes, seconds);
  const auto open = [&](Deadline deadline) { return Column::open_all(table, names, size, limits, deadline); };
  const std::vector<Column> columns = wait_in_line(timeout, open).value();
  std::vector<Domain> opened;
  std::ranges::transform(columns, std::back_inserter(opened), &Column::domain);
  return opened;
}

void remove_all(const Table& table, const std::vector<std::string>& names, Timeout timeout) {
  wait_in_line(timeout, [&](Deadline deadline) { return table.remove_all(names, deadline); }).value();
}

Domain find(const Table& table, const std::string& name, Timeout timeout) {
  return wait_in_line(timeout, [&](Deadline deadline) { return table.find(name, deadline); }).value();
}

void remove(const Table& table, const std::string& name, Timeout timeout) {
  wait_in_line(timeout, [&](Deadline deadline) { return table.remove(name, deadline); }).value();
}

bool settle(const Table& table, const std::string& token, Timeout timeout) {
  const Token parsed = Token::parse(token).value();
  return wait_in_line(timeout, [&](Deadline deadline) { return settle(table, parsed, deadline); }).value() ==
         Outcome::committed;
}

py::dict list(const Table& table, Timeout timeout) {
  const auto domains = wait_in_line(timeout, [&](Deadline deadline) { return table.list(deadline); }).value();
  py::dict sizes;
  for (const auto& domain : domains) sizes[py::str(domain.name)] = domain.size;
  return sizes;
}

std::vector<std::string> back_up(const Table& table, py::handle file, Timeout timeout) {
  const std::string path = path_of(file);
  return wait_in_line(timeout, [&](Deadline deadline) { return table.back_up(path, deadline); }).value().held;
}

std::tuple<std::uint32_t, std::uint32_t, std::uint64_t> resize(const Table& table, std::uint32_t peers,
                                                               std::uint32_t domains, std::uint64_t size,
                                                               Timeout timeout) {
  const RegionSize now = wait_in_line(timeout, [&](Deadline deadline) {
                           return table.resize({peers, domains, size}, deadline);
                         }).value();
  return {now.peers, now.domains, now.size};
}

void grow(const Domain& domain, std::uint64_t size, Timeout timeout) {
  wait_in_line(timeout, [&](Deadline deadline) { return domain.grow(size, deadline); }).value();
}

std::pair<std::uint32_t, std::uint32_t> identity(const Table& table) {
  const auto [seat, life] = table.identity();
  return {seat, life};
}

using Since = std::optional<const FlushMark*>;

void report_losses(const Table& table, const SharedCaller& caller, Since since) {
  const Acting acting(caller);
  (since ? detail::report_losses(table, **since) : detail::report_losses(table)).value();
}

void flush(const Table& table, Timeout timeout, Since since) {
  const Hearing hearing;
  wait_in_line(timeout, [&](Deadline deadline) {
    return detail::wait_for_submissions(table, deadline);
  }).value();
  report_losses(table, SharedCaller::present(), since);  // Not in the wait, whose result Ctrl-C would drop.
}

void flush_to_close(const Table& table) {
  wait_in_line({}, [&](Deadline) { return detail::flush_to_close(table); }).value();
}

std::vector<py::object> flush_every_table() {
  std::vector<py::object> exceptions;
  for (const Error& error : call(detail::flush_every_table))
    exceptions.push_back(exception_for({.error = error}));
  return exceptions;
}

py::tuple counts(const Table& table) {
  const auto [rows, offered, served, grants] = append_counts(table);
  return py::make_tuple(rows, offered, served, grants);
}

py::object guard_object(Guard guard, bool waited = true) {
  ResultObject<SharedGuard> object;
  return std::move(object).fill(SharedGuard::from_bare_lock(std::move(guard), waited));
}

py::object lock(const Domain& domain, Timeout timeout, bool shared) {
  deadline_for(timeout);  // Refuses a bad one.
  // A reader's try may wait for other readers, so it does not keep the interpreter.
  if (!shared && is_quick(domain)) {
    Result<Guard> guard = [&] {
      const Acting acting;
      return domain.try_lock();
    }();
    if (!may_be_repeated(guard)) return guard_object(*std::move(guard), /*waited=*/false);
  }
  return guard_object(wait_in_line(timeout, [&](Deadline deadline) {
                        return shared ? domain.lock_shared(deadline) : domain.lock(deadline);
                      }).value());
}

py::object try_lock(const Domain& domain, bool shared) {
  return guard_object(wait_in_line({}, [&](Deadline) {
                        return shared ? domain.try_lock_shared() : domain.try_lock();
                      }).value());
}

std::vector<py::object> lock_all(const std::vector<Domain>& domains, Timeout timeout) {
  auto guards = wait_in_line(timeout, [&](Deadline deadline) { return lock_all(domains, deadline); }).value();
  std::vector<py::object> shared;
  shared.reserve(guards.size());
  for (Guard& guard : guards) shared.push_back(guard_object(std::move(guard)));
  return shared;
}

}  // namespace

void bind_table(py::module_& module) {
  const FormatOptions defaults;
  module.def("format", format, "region"_a, py::kw_only(), "peers"_a = defaults.peers,
             "domains"_a = defaults.domains, "size"_a = defaults.size,
             "dead_after"_a = std::chrono::duration<double>(defaults.dead_after).count(),
             "backend"_a = "shim", "profile"_a = "serial", "stripes"_a = defaults.stripes,
             "overwrite"_a = defaults.overwrite, "hosts"_a = defaults.hosts, "epochs_above"_a = py::none());

  HandleClass<Domain>(module, "Domain")
      .def_property_readonly("name", &Domain::name)
      .def_property_readonly("size", &Domain::size)
      .def("lock", lock, "timeout"_a = py::none(), py::kw_only(), "shared"_a = false)
      .def("grow", grow, "size"_a, "timeout"_a = py::none())
      .def("try_lock", try_lock, py::kw_only(), "shared"_a = false);
  module.def("lock_all", lock_all);
  module.def("flush_every_table", flush_every_table);
  module.def("raise_pending", [] {
    if (Py_MakePendingCalls() != 0) throw py::error_already_set();
  });

  const py::class_<FlushMark> mark(module, "FlushMark");
  HandleClass<Table>(module, "Peer")
      .def(py::init(&open))
      .def("domain", result_first(domain))
      .def("domains", domains)
      .def("domains_with_limits", domains_with_limits)
      .def("remove_all", remove_all)
      .def("back_up", back_up)
      .def("resize", resize)
      .def("sizes", list)
      .def("find", find)
      .def("remove", remove)
      .def("settle", settle)
      .def("flush", flush)
      .def("flush_mark", [](const Table& table) { return FlushMark(table); })
      .def("report_losses", report_losses)
      .def("forget_losses", [](const Table& table) { forget_losses(table).value(); })
      .def("flush_to_close", flush_to_close)
      .def("receipts", [](const Table& table) { return std::make_unique<SharedReceipts>(table); })
      .def("append_counts", counts)
      .def("identity", identity);
}

}  // namespace fablock::python
