// Waits that run as tasks of the library's own loop, for asyncio. Many of them share one thread, and those of
// one event loop share one descriptor.
#include <unistd.h>

#include "blocks.hpp"
#include "calls.hpp"
#include "dataset/held_rows.hpp"
#include "platform/beacon.hpp"
#include "platform/memory.hpp"
#include "platform/system.hpp"
#include "retention.hpp"
#include "submit/flush.hpp"
#include "table/open_domain.hpp"

namespace fablock::python {

// Tells an event loop which errands have ended.
class Bell {
 public:
  int descriptor() const { return beacon_.descriptor(); }

  void ring(std::uint64_t tag) {
    const std::scoped_lock lock(mutex_);
    tags_.push_back(tag);
    beacon_.light();
  }

  std::vector<std::uint64_t> take() {
    const std::scoped_lock lock(mutex_);
    beacon_.put_out();
    return std::exchange(tags_, {});
  }

 private:
  detail::Beacon beacon_;
  std::mutex mutex_;
  std::vector<std::uint64_t> tags_;
};

class Errand {
 public:
  using Body = std::function<Result<std::vector<Guard>>(Deadline)>;

  // It acts for that caller, under the Stops that are in force here.
  Errand(SharedCaller caller, Body body) : caller_(std::move(caller)), body_(std::move(body)) {}
  Errand(const Errand&) = delete;
  ~Errand() {
    if (getpid() != process_) std::ignore = task_.release();  // A forked child has no such task.
    if (task_) cancel();
    task_.reset();
  }

  // It rings once it has ended, with a result or cancelled.
  void start(const std::shared_ptr<Bell>& bell, std::uint64_t tag) {
    if (task_) throw std::runtime_error("the errand has been started");
    task_ = detail::system_platform().start_task([this, bell, tag, until = deadline_for({})] {
      run(until);
      bell->ring(tag);
    });
  }
  bool ended() const { return ended_; }
  void cancel() { stop_.request_stop(); }

  // The guards are the block's.
  py::tuple take(Block* block) {
    if (!ended_ || !result_) throw std::runtime_error("the errand has no result");
    std::vector<Guard> granted = std::move(*std::exchange(result_, {})).value();
    drop_value = nullptr;
    py::list guards;
    for (Guard& guard : granted) {
      if (block != nullptr) block->keep(guard), block->pin(guard);
      guards.append(SharedGuard(std::move(guard)));
    }
    return guards;
  }
  // A grant that nobody took goes back as it was.
  void discard() {
    if (!ended_) return;
    const std::optional<Result<std::vector<Guard>>> untaken = std::exchange(result_, {});
    if (const std::function<void()> drop = std::exchange(drop_value, nullptr)) {
      const Unlocked unlocked;
      drop();
    }
  }

  std::function<py::object()> value;  // Of a call that has one, once take() has succeeded.
  std::function<void()> drop_value;   // For one that nobody takes, since a snapshot may hold rows.

 private:
  void run(Deadline deadline) {
    const Acting acting(caller_);
    stops_.around([&] {
      const StopScope scope(stop_.get_token());
      result_ = detail::attempt_in_memory([&] { return body_(deadline).value(); });
    });
    if (stop_.stop_requested()) {
      result_.reset();
      if (drop_value) drop_value();
    }
    ended_ = true;
  }

  const SharedCaller caller_;
  const Stops stops_;
  const Body body_;
  const pid_t process_ = getpid();
  std::stop_source stop_;
  std::atomic<bool> ended_ = false;
  std::optional<Result<std::vector<Guard>>> result_;
  std::unique_ptr<detail::Activity> task_;
};

namespace {

using Owned = std::unique_ptr<Errand, DeleteUnlocked>;

template <class Body>
Owned with_no_result(const SharedCaller& caller, Body body) {
  return Owned(new Errand(caller, [body](Deadline deadline) -> Result<std::vector<Guard>> {
    const auto done = body(deadline);
    if (!done) return done.error();
    return std::vector<Guard>();
  }));
}

Owned locking(const SharedCaller& caller, const std::vector<Domain>& domains) {
  return Owned(new Errand(caller, [domains](Deadline deadline) { return lock_all(domains, deadline); }));
}

Owned sharing(const SharedCaller& caller, const Domain& domain) {
  return Owned(new Errand(caller, [domain](Deadline deadline) {
    std::vector<Guard> guards;
    guards.push_back(domain.lock_shared(deadline).value());
    return guards;
  }));
}

void require_not_held(const std::vector<Domain>& domains) {
  const Acting acting;
  for (const Domain& domain : domains) {
    const detail::OpenDomain& open = *detail::Access::open(domain);
    if (!open.peer().forked()) detail::require_not_pinned(open.peer(), open.entry(), detail::Waiter::caller);
  }
}

void check_flush(const Table& table) {
  const Acting acting;
  detail::check_await(table).value();
}

// Null while another thread is using one of the guards.
Owned unlocking(const SharedCaller& caller, const py::tuple& guards, bool dirty) {
  for (const py::handle each : guards) {
    if (each.cast<SharedGuard&>().in_use()) return nullptr;
  }
  const Acting acting(caller);
  const auto held = std::make_shared<std::vector<Guard>>();
  Result<> watched;
  for (const py::handle each : guards) {
    auto& shared = each.cast<SharedGuard&>();
    Guard& guard = shared.get();
    if (Result<> outcome = shared.take_watchers_outcome(); !outcome) watched = std::move(outcome);
    if (dirty) guard.mark_dirty();
    if (guard.held()) {
      held->push_back(std::move(guard));
    } else {
      std::ignore = guard.unlock();  // One that a cut commit has emptied fences until then.
    }
  }
  // The release stays behind what this thread has left on its way, as it would if the thread made it.
  detail::Holding* const holding = held->empty() ? nullptr : detail::Access::holding(held->front());
  const detail::Stripes behind =
      holding != nullptr && !holding->peer().forked() ? holding->fabric().followed() : 0;
  return with_no_result(caller, [held, holding, behind, watched](Deadline) {
    if (behind != 0) std::ignore = detail::attempt([&] { holding->fabric().follow(behind); });
    Result<> outcome = watched;
    for (Guard& guard : *held) {
      if (const Result<> unlocked = guard.unlock(); !unlocked && outcome) outcome = unlocked;
    }
    return outcome;
  });
}

// The first look is made here, so that no flush that ends before the errand starts can hide a loss.
Owned flushing(const SharedCaller& caller, const Table& table) {
  const Acting acting(caller);
  std::ignore = detail::wait_for_submissions(table, std::chrono::seconds(0));
  return with_no_result(caller,
                        [table](Deadline deadline) { return detail::wait_for_submissions(table, deadline); });
}

template <class Reader>
Owned waiting(const SharedCaller& caller, const Reader& reader, RowNumber row) {
  return with_no_result(caller, [reader, row](Deadline deadline) { return reader.wait(row, deadline); });
}

Owned adding_column(const SharedCaller& caller, const Dataset& dataset, const std::string& name,
                    const std::string& type) {
  return with_no_result(
      caller, [dataset, name, type](Deadline deadline) { return dataset.add_column(name, type, deadline); });
}

Owned dropping(const SharedCaller& caller, const Dataset& dataset, RowNumber row) {
  return with_no_result(caller,
                        [dataset, row](Deadline deadline) { return dataset.drop_before(row, deadline); });
}

template <class Body, class Convert>
Owned with_value(const SharedCaller& caller, Body body, Convert convert) {
  const auto made = std::make_shared<std::optional<decltype(body(Deadline::never()))>>();
  Owned errand =
      with_no_result(caller, [made, body](Deadline deadline) { return made->emplace(body(deadline)); });
  errand->value = [made, convert] { return convert(made->value().value()); };
  errand->drop_value = [made] { made->reset(); };
  return errand;
}

template <class Target>
void define_sources(py::module_& module) {
  module.def("opening_source", [](const SharedCaller& caller, const Target& of, const std::string& name) {
    return with_value(
        caller, [of, name](Deadline deadline) { return of.source(name, deadline); },
        [](const auto& source) { return py::cast(source); });
  });
  module.def("listing_sources", [](const SharedCaller& caller, const Target& of) {
    return with_value(
        caller, [of](Deadline deadline) { return of.sources(deadline); }, offsets_by_name);
  });
  module.def("removing_source", [](const SharedCaller& caller, const Target& of, const std::string& name) {
    return with_no_result(caller, [of, name](Deadline deadline) { return of.remove_source(name, deadline); });
  });
}

Owned opening_consumer(const SharedCaller& caller, const Table& table, const std::string& name,
                       const std::vector<std::string>& columns) {
  return with_value(
      caller, [=](Deadline deadline) { return Consumer::open(table, name, columns, deadline); },
      [](const Consumer& consumer) { return py::cast(consumer); });
}

Owned committing(const SharedCaller& caller, const Consumer& consumer, const std::optional<Starts>& cursors) {
  return with_no_result(caller, commit_of(consumer, cursors));
}

template <class Handle>
Owned keeping(const SharedCaller& caller, const Handle& handle, std::optional<std::uint64_t> bytes,
              std::optional<double> seconds) {
  return with_no_result(caller, [handle, wanted = retention_of(bytes, seconds)](Deadline deadline) {
    return handle.keep(wanted, deadline);
  });
}

template <class Reader>
Owned taking_snapshot(const SharedCaller& caller, const Reader& reader, const Names& columns,
                      std::optional<RowNumber> start, std::optional<RowNumber> stop,
                      std::optional<double> hold) {
  const Selection selection = selection_of(columns, start, stop, hold);
  return with_value(
      caller,
      [reader, selection](Deadline deadline) {
        const detail::ForAnEventLoop for_a_loop(detail::system_platform());
        return reader.snapshot(selection, deadline);
      },
      [](const Snapshot& snapshot) { return py::cast(snapshot); });
}

}  // namespace

void bind_errand(py::module_& module) {
  using namespace py::literals;

  py::class_<Bell, std::shared_ptr<Bell>>(module, "Bell")
      .def(py::init([] { return std::make_shared<Bell>(); }))
      .def("fileno", &Bell::descriptor)
      .def("_tags", &Bell::take);
  HandleClass<Errand>(module, "Errand")
      .def("start", &Errand::start, "bell"_a.none(false), "tag"_a)
      .def("ended", &Errand::ended)
      .def("cancel", &Errand::cancel)
      .def("take",
           [](Errand& errand, std::optional<Block*> block) { return errand.take(block.value_or(nullptr)); })
      .def("value", [](const Errand& errand) { return errand.ended() ? errand.value() : py::none(); })
      .def("discard", &Errand::discard);
  module.def("locking", locking);
  module.def("sharing", sharing);
  module.def("has_pins", [] { return detail::has_pins(detail::system_platform()); });
  module.def("require_not_held", require_not_held);
  module.def("check_flush", check_flush);
  module.def("unlocking", unlocking);
  module.def("flushing", flushing);
  module.def("waiting", waiting<DatasetReader>);
  module.def("waiting", waiting<Dataset>);
  module.def("adding_column", adding_column);
  module.def("dropping", dropping);
  define_sources<Column>(module);
  define_sources<Dataset>(module);
  module.def("opening_consumer", opening_consumer);
  module.def("committing", committing);
  module.def("keeping", keeping<Column>);
  module.def("keeping", keeping<Dataset>);
  module.def("taking_snapshot", taking_snapshot<DatasetReader>);
  module.def("taking_snapshot", taking_snapshot<Dataset>);
}

}  // namespace fablock::python
