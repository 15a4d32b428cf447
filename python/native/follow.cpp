#include "calls.hpp"
#include "follow/following.hpp"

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

// A signal's handler may raise when the news has been taken already.
std::vector<Update> wait_for_news(detail::Following& following, Timeout timeout) {
  std::vector<Update> came;
  try {
    wait_in_line(timeout, [&](Deadline deadline) {
      return following.maker.call([&] { came = following.read(deadline, detail::Following::Errors::alone); });
    }).value();
  } catch (const std::exception&) {
    following.put_back(std::move(came));
    throw;
  }
  return came;
}

// If it fails, `came` is as it was.
py::dict by_name(std::vector<Update>& came) {
  py::dict all;
  std::vector<std::pair<Rows*, Rows*>> moves;
  for (Update& news : came) {
    const py::object value = news.snapshot ? py::cast(*news.snapshot) : py::cast(Rows());
    if (!news.snapshot) moves.emplace_back(&news.rows, value.cast<Rows*>());
    all[py::str(news.name)] = value;
  }
  for (const auto& [from, to] : moves) *to = std::move(*from);
  return all;
}

py::dict read(SharedFollower& shared, Timeout timeout) {
  detail::Following& following = detail::Following::of(shared.follower);
  std::vector<Update> came = wait_for_news(following, timeout);
  if (!came.empty() && came.front().error) raise_for(came.front());
  try {
    return by_name(came);
  } catch (const std::exception&) {
    following.put_back(std::move(came));
    throw;
  }
}

void add(SharedFollower& shared, const Starts& starts, Timeout timeout) {
  wait_in_line(timeout, [&](Deadline deadline) {
    return shared.follower.add(cursors_of(starts), deadline);
  }).value();
}

void remove(SharedFollower& shared, const std::string& name) {
  call([&] { return shared.follower.remove(name); }).value();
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
