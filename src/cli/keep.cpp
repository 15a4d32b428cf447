#include <fmt/core.h>
#include <sysexits.h>

#include "cli/command.hpp"
#include "cli/limits.hpp"
#include "cli/retry.hpp"
#include "fablock/dataset.hpp"
#include "platform/fail.hpp"

namespace fablock::cli {
namespace {

struct KeepArguments {
  RegionArguments region;
  std::string name;
  std::optional<std::chrono::nanoseconds> age;
  std::uint64_t bytes = 0;
  bool has_bytes = false, no_age = false, no_bytes = false;
  Patience patience;
  bool json = false;

  bool sets_age() const { return age || no_age; }
  bool sets_bytes() const { return has_bytes || no_bytes; }
};

// A limit that is not named stays, since to lose one unawares would fill the domain.
template <class Rows>
Retention change_limits(const Rows& rows, const KeepArguments& arguments, Deadline deadline) {
  Retention limits;
  if (!arguments.sets_age() || !arguments.sets_bytes()) {
    const Result<Retention> stored = across_lives([&] { return rows.retention(deadline); });
    if (stored.is(Errc::corrupt))
      detail::fail(Errc::corrupt, "the limits of '", arguments.name, "' are damaged, so set or clear both");
    limits = stored.value();
  }
  if (arguments.sets_age()) limits.age = arguments.age;
  if (arguments.sets_bytes())
    limits.bytes = arguments.has_bytes ? std::optional(arguments.bytes) : std::nullopt;
  across_lives([&] { return rows.keep(limits, deadline); }).value();
  return limits;
}

int keep(const KeepArguments& arguments) {
  if (!arguments.sets_age() && !arguments.sets_bytes())
    detail::fail(Errc::invalid_argument,
                 "give --age, --bytes, --no-age or --no-bytes. `fablock describe` shows the limits");
  if (arguments.has_bytes && arguments.bytes == 0)
    detail::fail(Errc::invalid_argument, "--bytes must be above zero. --no-bytes removes the limit");
  const Deadline deadline = deadline_after(arguments.patience);
  const Table table = open_as_tool(arguments.region, deadline);
  const Domain domain = across_lives([&] { return table.find(arguments.name, deadline); }).value();
  const Result<Dataset> dataset =
      across_lives([&] { return Dataset::find(table, arguments.name, deadline); });
  const Retention limits = dataset.is(Errc::invalid_argument)
                               ? change_limits(Column(domain), arguments, deadline)
                               : change_limits(*dataset, arguments, deadline);
  const bool exceeds = limits.bytes > domain.size();
  if (arguments.json) {
    print_json({{"name", arguments.name},
                {"size_bytes", domain.size()},
                {"limits", limits_json(limits)},
                {"exceeds_size", exceeds}});
  } else {
    print(fmt::format("{} keeps {}\n", printable(arguments.name), limits_text(limits)));
  }
  if (exceeds) {
    complain(
        fmt::format("warning: the limit of {} exceeds the domain, so '{}' keeps at most its size of {}: see "
                    "`fablock grow`",
                    human_bytes(*limits.bytes), printable(arguments.name), human_bytes(domain.size())));
  }
  return EX_OK;
}

}  // namespace

Action declare_keep(CLI::App& command) {
  const auto arguments = std::make_shared<KeepArguments>();
  add_region(command, arguments->region);
  add_domain_name(command, arguments->name);
  const auto complaint = [](const std::string& word) {
    return parse_age(word)
               ? std::string()
               : fmt::format(
                     "needs a time above zero, of up to 200 years, that ends in ms, s, m, h or d, not '{}'",
                     word);
  };
  CLI::Option* const age =
      command
          .add_option_function<std::string>(
              "--age", [arguments](const std::string& word) { arguments->age = parse_age(word); },
              "Drop rows once they are this old")
          ->check(CLI::Validator(complaint, ""))
          ->type_name("TIME[ms|s|m|h|d]");
  CLI::Option* const bytes =
      add_size_option(command, "--bytes", arguments->bytes, "Drop the oldest rows beyond this size");
  command.add_flag("--no-age", arguments->no_age, "Remove the limit of age")->excludes(age);
  command.add_flag("--no-bytes", arguments->no_bytes, "Remove the limit of size")->excludes(bytes);
  add_patience(command, arguments->patience);
  add_json_flag(command, arguments->json);
  add_examples(command, {"fablock keep /dev/shm/pool events --age 30d --bytes 10G",
                         "fablock keep /dev/shm/pool events --no-age"});
  return [arguments, bytes] {
    arguments->has_bytes = bytes->count() > 0;
    return keep(*arguments);
  };
}

}  // namespace fablock::cli
