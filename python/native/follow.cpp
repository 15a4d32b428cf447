#include "appending.hpp"
#include "follow/consuming.hpp"

namespace fablock::python {
namespace {

using namespace py::literals;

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

// A consumer hears only of what does reach the caller.
py::dict give_news(const Follower& follower, Timeout timeout, detail::Consuming* consuming) {
  detail::Following& following = detail::Following::of(follower);
  std::vector<Update> came = wait_for_news(following, timeout);
  const bool is_an_error = !came.empty() && came.front().error;
  py::dict all;
  try {
    if (!is_an_error) all = by_name(came);
  } catch (const std::exception&) {
    following.put_back(std::move(came));
    throw;
  }
  if (consuming != nullptr) consuming->note_given(came);
  if (is_an_error) raise_for(came.front());
  return all;
}

py::dict read(SharedFollower& shared, Timeout timeout) {
  return give_news(shared.follower, timeout, nullptr);
}

void add(SharedFollower& shared, const Starts& starts, Timeout timeout) {
  wait_in_line(timeout, [&](Deadline deadline) {
    return shared.follower.add(cursors_of(starts), deadline);
  }).value();
}

void remove(SharedFollower& shared, const std::string& name) {
  call([&] { return shared.follower.remove(name); }).value();
}

Consumer open_consumer(const Table& table, const std::string& name, const std::vector<std::string>& columns,
                       Timeout timeout) {
  return wait_for_repeatable(
      timeout, [&](Deadline deadline) { return Consumer::open(table, name, columns, deadline); });
}

py::dict read_consumer(const Consumer& consumer, Timeout timeout) {
  detail::Consuming& consuming = detail::Consuming::of(consumer);
  consuming.require_open();
  return give_news(consuming.follower, timeout, &consuming);
}

void seek(const Consumer& consumer, const Starts& starts, Timeout timeout) {
  wait_in_line(timeout, [&](Deadline deadline) {
    return consumer.seek(cursors_of(starts), deadline);
  }).value();
}

void commit(const Consumer& consumer, const std::optional<Starts>& cursors, Timeout timeout) {
  wait_for_repeatable(timeout, commit_of(consumer, cursors));
}

py::dict committed_cursors(const Consumer& consumer) {
  py::dict all;
  for (const auto& [name, next] : consumer.committed()) all[py::str(name)] = next;
  return all;
}

}  // namespace

std::function<Result<>(Deadline)> commit_of(const Consumer& consumer, const std::optional<Starts>& cursors) {
  detail::Consuming& consuming = detail::Consuming::of(consumer);
  const auto moves = detail::Following::of(consuming.follower).maker.call([&] {
    return cursors ? consuming.moves_to(cursors_of(*cursors)) : consuming.moves_so_far();
  });
  return [consumer, moves = moves.value()](Deadline deadline) {
    return detail::Consuming::of(consumer).commit(moves, deadline);
  };
}

void bind_follow(py::module_& module) {
  HandleClass<SharedFollower>(module, "Follower")
      .def("read", read, "timeout"_a = py::none())
      .def("add", add, "starts"_a, "timeout"_a = py::none())
      .def("remove", remove, "name"_a)
      .def("fileno", [](const SharedFollower& shared) { return shared.follower.descriptor().value(); });
  HandleClass<Consumer>(module, "Consumer")
      .def_property_readonly("name", &Consumer::name)
      .def_property_readonly("domain", [](const Consumer& of) { return detail::Consuming::of(of).domain(); })
      .def("read", read_consumer, "timeout"_a = py::none())
      .def("seek", seek, "cursors"_a, "timeout"_a = py::none())
      .def("commit", commit, "cursors"_a = py::none(), "timeout"_a = py::none())
      .def("committed", committed_cursors)
      .def("fileno", [](const Consumer& consumer) { return consumer.descriptor().value(); });
  module.def("open_consumer", open_consumer, "peer"_a, "name"_a, "columns"_a, "timeout"_a);
  module.def("follow_table", follow_table, "peer"_a, "starts"_a, "timeout"_a);
  module.def("follow_region", follow_region, "region"_a, "secret_file"_a, "starts"_a, "timeout"_a);
}

}  // namespace fablock::python
