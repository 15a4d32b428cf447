#include <sysexits.h>

#include "cli/command.hpp"
#include "cli/output.hpp"
#include "cli/retry.hpp"
#include "platform/fail.hpp"

namespace fablock::cli {
namespace {

struct ResizeArguments {
  RegionArguments region;
  RegionSize least;
  Patience patience;
};

int resize(const ResizeArguments& arguments) {
  const Deadline deadline = deadline_after(arguments.patience);
  const Table table = open_as_tool(arguments.region, deadline);
  const RegionSize now = across_lives([&] { return table.resize(arguments.least, deadline); }).value();
  print(detail::text("the region has room for ", now.peers, " peers, ", now.domains, " domains and ",
                     now.size, " bytes\n"));
  return EX_OK;
}

}  // namespace

Action declare_resize(CLI::App& command) {
  const auto arguments = std::make_shared<ResizeArguments>();
  RegionSize& least = arguments->least;
  add_region(command, arguments->region);
  command.add_option("--peers", least.peers, "Allow at least so many peers at one time")
      ->transform(whole_number(kMaxPeers));
  command.add_option("--domains", least.domains, "Allow at least so many domains")
      ->transform(whole_number(kMaxDomains));
  add_size_option(command, "--size", least.size, "Allow the domains at least so many bytes together");
  add_patience(command, arguments->patience);
  add_examples(command, {"fablock resize tcp://a:7411+b:7411+c:7411 --peers 512 --domains 200000 --size 4T"});
  return [arguments] { return resize(*arguments); };
}

}  // namespace fablock::cli
