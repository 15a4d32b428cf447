#include "calls.hpp"

namespace fablock::python {
namespace {

using namespace py::literals;
using Starts = std::map<std::string, std::uint64_t>;

std::vector<Cursor> cursors_of(const Starts& starts) {
  std::vector<Cursor> cursors;
  for (const auto& [name, next] : starts) cursors.push_back({name, next});
  return cursors;
}

SharedFollower follow_table(const Table& table, const Starts& starts, Timeout timeout) {
  const auto open = [&](Deadline deadline) { return Follower::open(table, cursors_of(starts), deadline); };
  return {wait_in_line(timeout, open).value()};
}

SharedFollower follow_region(py::handle region, py::handle secret_file, const Starts& starts,
                             Timeout timeout) {
  const std::string path = path_of(region);
  const OpenOptions options{.secret_file = path_of(secret_file)};
  const auto open = [&](Deadline deadline) {
    return Follower::open(path, cursors_of(starts), options, deadline);
  };
  return {wait_in_line(timeout, open).value()};
}

[[noreturn]] void raise_for(const Update& news) {
  set_error(name(news.error->code()), *news.error);
  const py::error_already_set raised;
  raised.value().attr("name") = news.name;
  raised.value().attr("next") = news.next;
  throw raised;  // NOLINT(misc-throw-by-value-catch-by-reference)
}

void wait_for_news(SharedFollower& shared, Timeout timeout) {
  std::vector<Update> came;
  const auto keep = [&] { std::ranges::move(came, std::back_inserter(shared.untold)); };
  try {
    wait_in_line(timeout, [&](Deadline deadline) -> Result<> {
      Result<std::vector<Update>> read = shared.follower.read(deadline);
      if (!read) return read.error();
      came = *std::move(read);
      const Deadline::Clock::time_point now = Deadline::Clock::now();
      if (came.empty() && now < deadline.from(now)) return Error(Errc::timeout, "the wait was cut short");
      return {};
    }).value();
  } catch (const std::exception&) {
    keep();
    throw;
  }
  keep();
}

py::dict read(SharedFollower& shared, Timeout timeout) {
  if (shared.untold.empty()) wait_for_news(shared, timeout);
  const auto failed =
      std::ranges::find_if(shared.untold, [](const Update& news) { return news.error.has_value(); });
  if (failed != shared.untold.end()) {
    const Update news = std::move(*failed);
    shared.untold.erase(failed);
    raise_for(news);
  }
  py::dict all;
  std::vector<Update> later;  // Two threads may each have brought news of one name.
  for (Update& news : std::exchange(shared.untold, {})) {
    const py::str key(news.name);
    if (all.contains(key)) {
      later.push_back(std::move(news));
    } else {
      all[key] = news.snapshot ? py::cast(*news.snapshot) : py::cast(std::move(news.rows));
    }
  }
  shared.untold.insert(shared.untold.begin(), later.begin(), later.end());
  return all;
}

void add(SharedFollower& shared, const Starts& starts, Timeout timeout) {
  wait_in_line(timeout, [&](Deadline deadline) {
    return shared.follower.add(cursors_of(starts), deadline);
  }).value();
  std::erase_if(shared.untold, [&](const Update& news) { return starts.contains(news.name); });
}

void remove(SharedFollower& shared, const std::string& name) {
  const Result<> removed = call([&] { return shared.follower.remove(name); });
  if (std::erase_if(shared.untold, [&](const Update& news) { return news.name == name; }) == 0)
    removed.value();
}

}  // namespace

void bind_follow(py::module_& module) {
  HandleClass<SharedFollower>(module, "Follower")
      .def("read", read, "timeout"_a = py::none())
      .def("add", add, "starts"_a, "timeout"_a = py::none())
      .def("remove", remove, "name"_a)
      .def("fileno", [](const SharedFollower& shared) { return shared.follower.descriptor().value(); });
  module.def("follow_table", follow_table, "peer"_a, "starts"_a, "timeout"_a);
  module.def("follow_region", follow_region, "region"_a, "secret_file"_a, "starts"_a, "timeout"_a);
}

}  // namespace fablock::python
