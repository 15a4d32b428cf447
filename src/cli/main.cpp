#include <sysexits.h>

#include "cli/command.hpp"
#include "cli/output.hpp"
#include "cli/run/reaper.hpp"
#include "cli/run/witness.hpp"
#include "fablock/error.hpp"
#include "fabric/file/medium.hpp"

namespace fablock::cli {
namespace {

struct Subcommand {
  const char* name;
  const char* summary;
  Action (*declare)(CLI::App&);
};

constexpr std::array kSubcommands{
    Subcommand{"init", "Format a region", declare_init},
    Subcommand{"append", "Append standard input to a column", declare_append},
    Subcommand{"settle", "Find out whether an append that was cut short went in", declare_settle},
    Subcommand{"cat", "Print a column's rows", declare_cat},
    Subcommand{"import", "Add the rows of a CSV or Parquet file to a dataset", declare_import},
    Subcommand{"export", "Write a dataset to a CSV or Parquet file", declare_export},
    Subcommand{"truncate", "Drop a column's rows", declare_truncate},
    Subcommand{"ls", "List the domains and their sizes", declare_ls},
    Subcommand{"describe", "Show a domain's schema, limits, sources and holds", declare_describe},
    Subcommand{"consumers", "Show how far each consumer is behind", declare_consumers},
    Subcommand{"keep", "Limit the age and the size of a column's rows", declare_keep},
    Subcommand{"grow", "Make a domain larger", declare_grow},
    Subcommand{"resize", "Raise the quotas of a mirrored region", declare_resize},
    Subcommand{"rm", "Delete a domain", declare_rm},
    Subcommand{"status", "Show holders, waiters, peers and revocations", declare_status},
    Subcommand{"top", "Show the same, live", declare_top},
    Subcommand{"metrics", "Print metrics for Prometheus", declare_metrics},
    Subcommand{"check", "Verify a region, and name each fault", declare_check},
    Subcommand{"revoke", "End a peer's life, so that its domains are reclaimed", declare_revoke},
    Subcommand{"self-test", "Test real fabric memory from two hosts", declare_self_test},
    Subcommand{"serve", "Serve a region to other machines", declare_serve},
    Subcommand{"rebalance", "Spread a cluster's mirrors and leads over its machines", declare_rebalance},
    Subcommand{"drain", "Move every mirror off a machine, or replace a dead one", declare_drain},
    Subcommand{"steward", "Commit the rows that peers send", declare_steward},
    Subcommand{"relay", "Send the rows of this host's peers in shared packets", declare_relay},
    Subcommand{"key", "Add, list and remove the keys that servers accept", declare_key},
    Subcommand{"backup", "Copy a live region as it is at one moment", declare_backup},
    Subcommand{"restore", "Put a region back into service after it lost writes", declare_restore},
};

// The statuses of sysexits.h, which flock(1) uses too.
int exit_status(Errc code) {
  switch (code) {
    case Errc::invalid_argument:
    case Errc::out_of_range:
      return EX_USAGE;
    case Errc::bad_region:
    case Errc::corrupt:
      return EX_DATAERR;
    case Errc::not_found:
    case Errc::deleted:
      return EX_NOINPUT;
    case Errc::unavailable:
      return EX_UNAVAILABLE;
    case Errc::already_exists:
    case Errc::table_full:
    case Errc::pool_full:
    case Errc::column_full:
    case Errc::no_space:
      return EX_CANTCREAT;
    case Errc::timeout:
    case Errc::busy:
    case Errc::revoked:
    case Errc::no_seat:
    case Errc::truncated:
      return EX_TEMPFAIL;
    case Errc::refused:
      return EX_NOPERM;
    case Errc::system:
      return EX_OSERR;
    default:
      return EX_SOFTWARE;
  }
}

// CLI11 would find options and lists in the command given to `run` or `cluster`, so it never sees those
// words.
std::span<char* const> cut_off_command(int& count, char** arguments) {
  const std::span<char* const> all(arguments, count);
  const auto dashes = std::ranges::find(all, std::string_view("--"));
  if (dashes == all.end()) return {};
  if (const std::string_view name = all[1]; name != "run" && name != "cluster") return {};
  count = static_cast<int>(dashes - all.begin());
  return all.subspan(count + 1);
}

// As CLI11 takes them.
std::vector<std::string> in_reverse(std::span<char* const> arguments) {
  std::vector<std::string> words(arguments.rbegin(), arguments.rend());
  if (!words.empty() && words.back() == "run")
    std::ranges::transform(words, words.begin(), spell_out_flock_option);
  return words;
}

int dispatch(int count, char** arguments) {
  CLI::App program("A recoverable lock table in shared memory", "fablock");
  program.set_version_flag("--version", "fablock " FABLOCK_VERSION);
  program.require_subcommand(0, 1);  // Requiring one would hide the name of a mistyped one.
  const std::span<char* const> words = cut_off_command(count, arguments);
  std::map<std::string, Action> actions;
  actions["run"] =
      declare_run(*program.add_subcommand("run", "Run a command while holding a domain's lock"), words);
  for (const auto& [name, summary, declare] : kSubcommands) {
    actions[name] = declare(*program.add_subcommand(name, summary));
  }
  actions["cluster"] = declare_cluster(
      *program.add_subcommand("cluster", "Run word servers and peers on this machine"), words);
  program.get_subcommand("self-test")->alias("selftest");
  add_examples(program, {"fablock init /dev/shm/pool", "fablock run /dev/shm/pool nightly -- ./rebuild-index",
                         "fablock run --help"});
  try {
    program.parse(in_reverse({arguments + 1, arguments + count}));
  } catch (const CLI::ParseError& error) {
    return program.exit(error) == 0 ? EX_OK : EX_USAGE;
  }
  if (program.get_subcommands().empty()) {
    std::fputs(program.help().c_str(), stderr);
    return EX_USAGE;
  }
  return actions.at(program.get_subcommands().front()->get_name())();
}

}  // namespace
}  // namespace fablock::cli

int main(int count, char** arguments) {
  const std::span<char* const> all(arguments, count);
  fablock::cli::act_if_witness(all);
  fablock::detail::reserve_standard_streams();  // From sockets and pipes too.
  try {
    if (const std::optional<int> status = fablock::cli::act_if_reaper(all)) return *status;
    return fablock::cli::dispatch(count, arguments);
  } catch (const fablock::Error& error) {
    fablock::cli::complain(error.what());
    return fablock::cli::exit_status(error.code());
  } catch (const std::exception& error) {
    fablock::cli::complain(error.what());
    return EX_SOFTWARE;
  }
}
