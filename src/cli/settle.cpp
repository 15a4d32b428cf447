#include <sysexits.h>

#include "cli/command.hpp"
#include "cli/output.hpp"
#include "cli/retry.hpp"
#include "steward/settle.hpp"

namespace fablock::cli {
namespace {

constexpr int kNotCommittedStatus = 1;

struct SettleArguments {
  RegionArguments region;
  std::string token;
  Patience patience;
  bool json = false;
};

int settle(const SettleArguments& arguments) {
  const Token token = Token::parse(arguments.token).value();
  const Deadline deadline = deadline_after(arguments.patience);
  const Table table = open_as_tool(arguments.region, deadline);
  const std::optional<detail::Located> located =
      across_lives([&] { return detail::locate(table, token, deadline); }).value();
  const bool committed = located.has_value();
  if (arguments.json) {
    const bool exact = located && detail::is_located_exactly(token);
    print_json({{"committed", committed}, {"position", exact ? Json(located->row.position) : Json()}});
  } else {
    print(committed ? "committed\n" : "not committed\n");
  }
  return committed ? EX_OK : kNotCommittedStatus;
}

}  // namespace

Action declare_settle(CLI::App& command) {
  const auto arguments = std::make_shared<SettleArguments>();
  add_region(command, arguments->region);
  command.add_option("TOKEN", arguments->token, "What an append gave when it could not tell")->required();
  add_patience(command, arguments->patience);
  add_json_flag(command, arguments->json);
  add_examples(command, {"fablock settle tcp://127.0.0.1:7411 5f0c9d2e41b7a863-1-1-2a-40"});
  return [arguments] { return settle(*arguments); };
}

}  // namespace fablock::cli
