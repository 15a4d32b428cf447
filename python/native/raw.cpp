// Transactions and reads with no lock.
#include <thread>

#include "objects.hpp"
#include "platform/fail.hpp"
#include "raw/peek.hpp"
#include "table/open_domain.hpp"

namespace fablock::python {
namespace {

using namespace py::literals;
using namespace std::chrono_literals;
using Ranges = std::vector<std::pair<std::uint64_t, std::size_t>>;

// New bytes objects, which no Python code sees until they have been filled.
class Copies {
 public:
  // `limit` is the size of the domain, unless it has grown. The library has the last word on smaller reads.
  Copies(const Ranges& ranges, std::uint64_t limit) {
    for (const auto& [offset, size] : ranges) {
      if (size > std::max<std::uint64_t>(limit, 1 << 30))
        detail::fail(Errc::out_of_range, "cannot read ", size, " bytes of a domain of ", limit);
      const py::bytes& copy = copies_.emplace_back(nullptr, size);
      reads.push_back({offset, std::as_writable_bytes(std::span(PyBytes_AS_STRING(copy.ptr()), size))});
      bytes += size;
    }
  }

  py::object as_peeked(const Seen& seen) const {
    static const py::handle type = py::object(py::module_::import("fablock.raw").attr("Peeked")).release();
    py::object peeked = type(copies_);
    peeked.attr("epoch") = seen.epoch;
    peeked.attr("dirty") = seen.dirty;
    return peeked;
  }

  std::vector<Read> reads;
  std::size_t bytes = 0;

 private:
  std::vector<py::bytes> copies_;
};

}  // namespace

// Python may keep it, or hand it to another thread.
class SharedMoment {
 public:
  SharedMoment(Moment& moment, std::uint64_t limit) : moment_(&moment), limit_(limit) {}

  py::object read(const Ranges& ranges) {
    if (moment_ == nullptr || thread_ != std::this_thread::get_id())
      throw std::runtime_error("a moment serves only the call of the steps that it was given to");
    const Copies copies(ranges, limit_);
    const Result<Seen> seen = call([&] { return moment_->read(copies.reads); });
    has_read_ = true;
    failed_ |= !seen;
    return copies.as_peeked(*seen);
  }

  // After a failed read the library knows what to do, whatever the steps have made of it.
  static py::object run(const py::function& steps, Moment& moment, std::uint64_t limit) {
    const py::object object = py::cast(SharedMoment(moment, limit));
    const auto close = [](SharedMoment* shared) { shared->moment_ = nullptr; };
    const std::unique_ptr<SharedMoment, decltype(close)> shared(object.cast<SharedMoment*>());
    try {
      py::object answer = call_python(steps, py::make_tuple(object));
      // Or the library would make this read itself, with the interpreter's lock.
      if (!shared->has_read_) std::ignore = call([&] { return moment.read({}); });
      return answer;
    } catch (py::error_already_set& raised) {
      if (!shared->failed_ || !raised.matches(PyExc_Exception)) throw;
      return py::none();
    }
  }

 private:
  Moment* moment_;
  const std::uint64_t limit_;
  const std::thread::id thread_ = std::this_thread::get_id();
  bool has_read_ = false;
  bool failed_ = false;
};

class SharedTransaction {
 public:
  // Runs `add(transaction, guard)`, and keeps the guard alive.
  template <class Add>
  static py::object with(const py::object& self, const py::object& guard, Add&& add) {
    if (!py::isinstance<SharedGuard>(guard)) throw py::type_error("the first argument must be a Guard");
    auto& shared = self.cast<SharedTransaction&>();
    const Acting acting;
    add(shared.transaction_, guard.cast<SharedGuard&>().get());
    if (std::ranges::none_of(shared.guards_, [&](const py::object& known) { return known.is(guard); }))
      shared.guards_.push_back(guard);
    return self;
  }

  Receipt commit() {
    Transaction whole = detail::take_steps(transaction_);
    const std::vector<py::object> guards = std::exchange(guards_, {});
    std::vector<std::unique_ptr<SharedGuard::InUse>> in_use;
    in_use.reserve(guards.size());
    for (const py::object& guard : guards) in_use.push_back(guard.cast<SharedGuard&>().reserve());
    Receipt receipt = committed(call([&] { return whole.commit(); }));
    if (guards_.empty()) transaction_ = std::move(whole);  // Unless another thread has begun the next.
    return receipt;
  }

 private:
  Transaction transaction_;
  std::vector<py::object> guards_;
};

namespace {

void write_all(SharedGuard& shared, const std::vector<std::pair<std::uint64_t, py::object>>& pairs) {
  std::vector<Buffer> buffers;
  std::vector<Write> writes;
  writes.reserve(pairs.size());
  for (const auto& [offset, data] : pairs) writes.push_back({offset, buffers.emplace_back(data).bytes()});
  shared.use([&](Guard& guard) { return guard.write_all(writes); }).value();
}

py::object peek(const Domain& domain, const Ranges& ranges, Timeout timeout) {
  const Copies copies(ranges, domain.size());
  const auto within = [&](Deadline deadline) { return domain.peek(copies.reads, deadline); };
  deadline_for(timeout);  // Refuses a bad one.
  if (is_quick(domain, copies.bytes)) {
    const Result<Seen> seen = within(0s);
    if (!may_be_repeated(seen)) return copies.as_peeked(*seen);
  }
  return copies.as_peeked(wait_in_line(timeout, within).value());
}

// A thread in a domain's queue must run no Python code, so the wait for the lock is a call of its own.
py::object peek_in_steps(const Domain& domain, const py::function& steps, Timeout timeout) {
  const detail::Time until = deadline_for(timeout).from(Deadline::Clock::now());
  py::object answer;
  const Steps run = [&](Moment& moment) { answer = SharedMoment::run(steps, moment, domain.size()); };
  const auto lock = [&] {
    return wait_in_line(
        {}, [&](Deadline) { return detail::Access::lock_for_call(domain, until, detail::Purpose::peruse); });
  };
  return detail::peek_seated(domain, run, until, lock).value(), answer;
}

DomainReader open_reader(py::handle region, const std::string& name, py::handle secret_file) {
  const std::string path = path_of(region);
  const OpenOptions options{.secret_file = path_of(secret_file)};
  return call([&] { return DomainReader::open(path, name, options); }).value();
}

py::object peek_seatless(const DomainReader& reader, const Ranges& ranges, Timeout timeout) {
  const Copies copies(ranges, reader.size());
  const Deadline deadline = deadline_for(timeout);
  return copies.as_peeked(call([&] { return reader.peek(copies.reads, deadline); }).value());
}

// A peek at nothing waits until no writer is in the way, and lets other threads run meanwhile.
py::object peek_seatless_in_steps(const DomainReader& reader, const py::function& steps, Timeout timeout) {
  const detail::Time until = deadline_for(timeout).from(Deadline::Clock::now());
  py::object answer;
  const Steps run = [&](Moment& moment) { answer = SharedMoment::run(steps, moment, reader.size()); };
  for (;;) {
    const Result<Seen> seen = reader.peek(run, 0s);
    if (!seen.is(Errc::timeout) || Deadline::Clock::now() >= until) return seen.value(), answer;
    call([&] { return reader.peek(std::span<const Read>(), until); }).value();
  }
}

void bind_transaction(py::module_& module) {
  using Object = const py::object&;
  const auto write = [](Object self, Object guard, std::uint64_t offset, py::handle data) {
    const Buffer buffer(data);
    return SharedTransaction::with(self, guard,
                                   [&](Transaction& to, Guard& in) { to.write(in, offset, buffer.bytes()); });
  };
  const auto append = [](Object self, Object guard, py::handle row) {
    const Buffer buffer(row);
    return SharedTransaction::with(self, guard,
                                   [&](Transaction& to, Guard& in) { to.append(in, buffer.bytes()); });
  };
  const auto truncate = [](Object self, Object guard, Position position) {
    return SharedTransaction::with(self, guard,
                                   [&](Transaction& to, Guard& in) { to.truncate(in, position); });
  };
  const auto under = [](Object self, Object guard) {
    return SharedTransaction::with(self, guard, std::mem_fn(&Transaction::under));
  };
  py::class_<SharedTransaction>(module, "Transaction")
      .def(py::init())
      .def("write", write, "guard"_a, "offset"_a, "data"_a)
      .def("append", append, "guard"_a, "row"_a)
      .def("truncate", truncate, "guard"_a, "position"_a)
      .def("under", under, "guard"_a)
      .def("commit", result_first(+[](SharedTransaction& whole) { return whole.commit(); }));
}

}  // namespace

void bind_raw(py::module_& module, py::class_<SharedGuard>& guard) {
  guard.def("write_all", write_all, "writes"_a);
  bind_transaction(module);
  py::class_<SharedMoment>(module, "Moment").def("read", &SharedMoment::read, "ranges"_a);

  const py::arg_v timeout = "timeout"_a = py::none();
  HandleClass<Domain>(module.attr("Domain"))
      .def_property_readonly("write_limit", &Domain::write_limit)
      .def("peek", peek, "ranges"_a, timeout)
      .def("peek", peek_in_steps, "steps"_a, timeout);

  const py::arg_v patience = "timeout"_a = std::chrono::duration<double>(DomainReader::kPatience).count();
  HandleClass<DomainReader>(module, "DomainReader")
      .def(py::init(&open_reader), "region"_a, "name"_a, py::kw_only(), "secret_file"_a = "")
      .def("peek", peek_seatless, "ranges"_a, patience)
      .def("peek", peek_seatless_in_steps, "steps"_a, patience);
}

}  // namespace fablock::python
