// Waits that run as tasks of the library's own loop, for asyncio. Many of them share one thread.
#include <unistd.h>

#include "calls.hpp"
#include "platform/beacon.hpp"
#include "platform/system.hpp"
#include "table/open_domain.hpp"

namespace fablock::python {

class Errand {
 public:
  using Body = std::function<Result<std::vector<Guard>>(Deadline)>;

  explicit Errand(Body body)
      : body_(std::move(body)),
        task_(detail::system_platform().start_task([this, until = deadline_for({})] { run(until); })) {}
  Errand(const Errand&) = delete;
  ~Errand() {
    if (getpid() != process_) std::ignore = task_.release();  // A forked child has no such task.
    if (task_) cancel();
    task_.reset();
  }

  // Readable once it has ended, with a result or cancelled.
  int descriptor() const { return beacon_.descriptor(); }
  void cancel() { stop_.request_stop(); }

  // The guards count as the calling thread's from now on.
  std::vector<SharedGuard> take() {
    if (!ended_ || !result_) throw std::runtime_error("the errand has no result");
    std::vector<Guard> granted = std::move(*std::exchange(result_, {})).value();
    std::vector<SharedGuard> guards;
    guards.reserve(granted.size());
    for (Guard& guard : granted) {
      guards.emplace_back(detail::Access::guard(detail::Access::take(guard)));
    }
    return guards;
  }
  // A grant that nobody took goes back as it was.
  void discard() {
    if (!ended_) return;
    const std::optional<Result<std::vector<Guard>>> untaken = std::exchange(result_, {});
  }

 private:
  void run(Deadline deadline) {
    {
      const StopScope scope(stop_.get_token());
      result_ = body_(deadline);
    }
    if (stop_.stop_requested()) result_.reset();
    ended_ = true;
    beacon_.light();
  }

  const Body body_;
  const pid_t process_ = getpid();
  detail::Beacon beacon_;
  std::stop_source stop_;
  std::atomic<bool> ended_ = false;
  std::optional<Result<std::vector<Guard>>> result_;
  std::unique_ptr<detail::Activity> task_;
};

void bind_errand(py::module_& module) {
  using Owned = std::unique_ptr<Errand, DeleteUnlocked>;
  HandleClass<Errand>(module, "Errand")
      .def("fileno", &Errand::descriptor)
      .def("cancel", &Errand::cancel)
      .def("take", &Errand::take)
      .def("discard", &Errand::discard);
  module.def("start_locking", [](const std::vector<Domain>& domains) {
    return Owned(new Errand([domains](Deadline deadline) { return lock_all(domains, deadline); }));
  });
  module.def("start_unlocking", [](const py::tuple& guards, bool dirty) {
    const auto held = std::make_shared<std::vector<Guard>>();
    for (const py::handle each : guards) {
      Guard& guard = each.cast<SharedGuard&>().get();
      if (dirty) guard.mark_dirty();
      if (guard.held()) held->push_back(std::move(guard));
    }
    return Owned(new Errand([held](Deadline) {
      Result<std::vector<Guard>> outcome = std::vector<Guard>();
      for (Guard& guard : *held) {
        if (const Result<> unlocked = guard.unlock(); !unlocked && outcome) outcome = unlocked.error();
      }
      return outcome;
    }));
  });
  const auto with_no_result = [](auto body) {
    return Owned(new Errand([body](Deadline deadline) -> Result<std::vector<Guard>> {
      const auto done = body(deadline);
      if (!done) return done.error();
      return std::vector<Guard>();
    }));
  };
  module.def("start_flushing", [=](const Table& table) {
    return with_no_result([table](Deadline deadline) { return flush(table, deadline); });
  });
  const auto start_waiting = [=](const DatasetReader& reader, RowNumber row) {
    return with_no_result([reader, row](Deadline deadline) { return reader.wait(row, deadline); });
  };
  module.def("start_waiting", start_waiting);
  module.def("start_waiting",
             [=](const Dataset& dataset, RowNumber row) { return start_waiting(dataset, row); });
  module.def("start_dropping", [=](const Dataset& dataset, RowNumber row) {
    return with_no_result([dataset, row](Deadline deadline) { return dataset.drop_before(row, deadline); });
  });
}

}  // namespace fablock::python
