#include "report/history.hpp"

#include <fmt/compile.h>

#include <nlohmann/json.hpp>

namespace fablock::bench {
namespace {

using nlohmann::json;

constexpr std::array<std::string_view, 10> kOpNames{"append",     "read", "submit", "peek",    "stored",
                                                    "unreadable", "kill", "pause",  "revoked", "swept"};
constexpr std::array<std::string_view, 4> kAnswerNames{"crashed", "done", "refused", "unknown"};

// The fields that are left out of a line while they have their default value.
void plain_fields(auto& event, auto&& field) {
  static constexpr Event kDefault;
  const auto each = [&](std::string_view name, auto member) { field(name, event.*member, kDefault.*member); };
  each("clock", &Event::clock), each("peer", &Event::peer), each("id", &Event::id);
  each("part", &Event::part), each("parts", &Event::parts), each("bytes", &Event::bytes);
  each("epoch", &Event::epoch), each("position", &Event::position), each("digest", &Event::digest);
  each("dirty", &Event::dirty), each("abandoned", &Event::abandoned), each("shared", &Event::shared);
  each("repeat", &Event::repeat), each("settled", &Event::settled), each("host_lost", &Event::host_lost);
  each("last_try", &Event::last_try), each("misread", &Event::misread);
  each("truncates", &Event::truncates), each("first_second", &Event::first_second);
  each("warm_up", &Event::warm_up), each("of_mix", &Event::of_mix);
  each("seat", &Event::seat), each("life", &Event::life), each("accesses", &Event::accesses);
  each("lock_trips", &Event::lock_trips), each("trips", &Event::trips);
  each("intended_ns", &Event::intended), each("called_ns", &Event::called);
  each("announced_ns", &Event::announced), each("granted_ns", &Event::granted);
  each("written_ns", &Event::written), each("unlocking_ns", &Event::unlocking),
      each("ended_ns", &Event::ended);
  each("absent_ns", &Event::absent);
}

auto plain(auto value) { return value; }
auto plain(Duration value) { return value.count(); }

template <class Enum>
Enum named(const auto& names, const json& name) {
  const auto found = std::ranges::find(names, name.get<std::string>());
  if (found == names.end()) throw std::invalid_argument("unknown word " + name.dump());
  return static_cast<Enum>(found - names.begin());
}

Errc error_named(const json& wanted) {
  for (int code = 1; code <= static_cast<int>(Errc::system); ++code) {
    if (wanted == name(static_cast<Errc>(code))) return static_cast<Errc>(code);
  }
  throw std::invalid_argument("unknown error " + wanted.dump());
}

// Hands over each whole line.
void for_each_line(const std::string& path, const std::function<void(const std::string&)>& take) {
  std::ifstream file(path);
  if (!file) detail::fail_errno("cannot read the history " + path);
  std::string line;
  for (std::size_t number = 1; std::getline(file, line) && !file.eof(); ++number) {
    try {
      take(line);
    } catch (const std::exception& error) {
      detail::fail(Errc::invalid_argument, "history ", path, ": line ", number, ": ", error.what());
    }
  }
}

}  // namespace

json shape_of(const Plan& plan) {
  const Settings& settings = plan.settings();
  return {{"peers", settings.peers}, {"workers", settings.workers}, {"domains", settings.domains},
          {"seed", settings.seed},   {"seconds", settings.seconds}, {"warm_up", settings.warm_up}};
}

HistoryWriter::HistoryWriter(std::string path, const Plan& plan)
    : path_(std::move(path)), plan_(plan), file_(path_) {
  const Settings& settings = plan.settings();
  file_ << json{{"op", "begin"}, {"part", settings.part}, {"parts", settings.parts}, {"run", shape_of(plan)}}
        << '\n';
  check();
}

// By hand, because building a JSON tree for each event would not keep up. No value here needs escaping.
void HistoryWriter::write(const Event& event) {
  fmt::memory_buffer line;
  const auto put = [&](auto... pieces) { (line.append(std::string_view(pieces)), ...); };
  put(R"({"op":")", kOpNames[static_cast<std::size_t>(event.op)]);
  if (event.op <= Op::unreadable) put(R"(","domain":")", std::string_view(plan_.names()[event.domain]));
  if (event.has_answer()) put(R"(","answer":")", kAnswerNames[static_cast<std::size_t>(event.answer)]);
  if (event.error != Errc{}) put(R"(","error":")", name(event.error));
  put("\"");
  plain_fields(event, [&](std::string_view key, auto value, auto unset) {
    if (value == unset) return;
    put(",\"", key, "\":");
    fmt::format_to(fmt::appender(line), FMT_COMPILE("{}"), plain(value));
  });
  put("}\n");
  file_.write(line.data(), static_cast<std::streamsize>(line.size()));
  check();
}

void HistoryWriter::close(const Totals& totals) {
  file_ << json{{"op", "end"}, {"totals", totals}} << '\n';
  file_.close();
  check();
}

void HistoryWriter::check() {
  if (!file_) detail::fail_errno("cannot write the history " + path_);
}

void read_history(const std::string& path, const Plan& plan, Totals& totals,
                  const std::function<void(const Event&)>& take) {
  std::unordered_map<std::string, std::uint32_t> numbers;
  for (const std::string& name : plan.names()) numbers.emplace(name, numbers.size());
  for_each_line(path, [&](const std::string& line) {
    const json object = json::parse(line);
    if (object.at("op") == "begin") return;
    if (object.at("op") == "end") {
      return add_totals(totals, object.at("totals"));
    }
    Event event{.op = named<Op>(kOpNames, object.at("op"))};
    if (event.op <= Op::unreadable) event.domain = numbers.at(object.at("domain"));
    if (event.has_answer()) event.answer = named<Answer>(kAnswerNames, object.at("answer"));
    if (object.contains("error")) event.error = error_named(object.at("error"));
    plain_fields(event, [&]<class T>(std::string_view key, T& value, T unset) {
      value = T(object.value(std::string(key), plain(unset)));
    });
    if (event.peer >= plan.settings().peers) throw std::invalid_argument("the run has no such peer");
    take(event);
  });
}

std::set<std::uint32_t> peers_missing_from(const std::vector<std::string>& paths, const Plan& plan) {
  std::set<std::uint32_t> missing;
  std::set<std::uint32_t> parts_seen;
  for (std::uint32_t peer = 0; peer < plan.settings().peers; ++peer) missing.insert(peer);
  for (const std::string& path : paths) {
    std::optional<Settings> part;
    for_each_line(path, [&](const std::string& line) {
      if (!part) {
        const json begin = json::parse(line);
        if (begin.at("run") != shape_of(plan)) {
          throw std::invalid_argument("it is of the run " + begin.at("run").dump() + "; give the same flags");
        }
        part = Settings{.part = begin.at("part"), .parts = begin.at("parts")};
        if (part->parts == 0) throw std::invalid_argument("it was not written with --part");
        if (!parts_seen.insert(part->part).second) throw std::invalid_argument("that part was given already");
      } else if (line.starts_with(R"({"op":"end")")) {
        std::erase_if(missing, [&](std::uint32_t peer) { return part->runs_here(peer); });
      }
    });
  }
  return missing;
}

}  // namespace fablock::bench
