// What the subcommands of `fablock` share. Each has a file of its own, and a row in main.cpp.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>
#include <optional>
#include <span>

#include "fablock/table.hpp"

namespace fablock::cli {

// Does a subcommand's work and gives the exit status. A thrown Error is printed, and picks the status.
using Action = std::function<int()>;

// Each declares its subcommand's arguments and examples, and gives what to do once they are parsed.
// `words` are those after "--", which reach the command untouched.
Action declare_run(CLI::App& command, std::span<char* const> words);
Action declare_cluster(CLI::App& command, std::span<char* const> words);
Action declare_init(CLI::App& command);
Action declare_serve(CLI::App& command);
Action declare_rebalance(CLI::App& command);
Action declare_drain(CLI::App& command);
Action declare_steward(CLI::App& command);
Action declare_relay(CLI::App& command);
Action declare_key(CLI::App& command);
Action declare_backup(CLI::App& command);
Action declare_restore(CLI::App& command);
Action declare_append(CLI::App& command);
Action declare_settle(CLI::App& command);
Action declare_cat(CLI::App& command);
Action declare_import(CLI::App& command);
Action declare_export(CLI::App& command);
Action declare_truncate(CLI::App& command);
Action declare_ls(CLI::App& command);
Action declare_describe(CLI::App& command);
Action declare_consumers(CLI::App& command);
Action declare_keep(CLI::App& command);
Action declare_grow(CLI::App& command);
Action declare_resize(CLI::App& command);
Action declare_rm(CLI::App& command);
Action declare_status(CLI::App& command);
Action declare_top(CLI::App& command);
Action declare_revoke(CLI::App& command);
Action declare_check(CLI::App& command);
Action declare_metrics(CLI::App& command);
Action declare_self_test(CLI::App& command);

// Gives an argument of `run` with any option that flock(1) has too written in full.
std::string spell_out_flock_option(const std::string& word);

// Raises the limit on open files as far as it may go.
void allow_many_connections();

// From now on three mirrors serve each stripe of that new file, and never one server alone.
void mark_as_mirrored(const std::string& path);

struct RegionArguments {
  std::string path;
  OpenOptions options;
};

// How long to wait for a lock. Empty means for ever.
using Patience = std::optional<std::chrono::duration<double>>;

// Counts from now.
Deadline deadline_after(const Patience& patience);

// The region's options, changed so that taking a seat gives up at about the deadline.
OpenOptions joining_by(const RegionArguments& region, Deadline deadline);
// Unlike a worker, which may start before its servers, it soon gives up on an address where nobody answers.
Table open_as_tool(const RegionArguments& region, Deadline deadline);

// Declares REGION and the options for opening it.
void add_region(CLI::App& command, RegionArguments& region);
void add_domain_name(CLI::App& command, std::string& name);
// Shows COMMAND in the help, and refuses one that comes before the dashes.
void add_command_words(CLI::App& command, const std::string& description);
void add_patience(CLI::App& command, Patience& patience);
void add_position(CLI::App& command, const std::string& name, std::optional<std::uint64_t>& position,
                  const std::string& description);
void add_seconds(CLI::App& command, const std::string& name, std::chrono::nanoseconds& duration,
                 const std::string& description);
// A transform for a decimal integer. CLI11 alone would read 010 as 8, and -1 as a large unsigned number.
CLI::Validator whole_number(std::uint64_t most = UINT32_MAX);
// Checks for a number, which may have a fraction.
CLI::Validator number_between(double least, double most);
CLI::Validator host_and_port();
void add_json_flag(CLI::App& command, bool& json);
// Declares an option that takes a number of bytes, such as 4096, 64K or 2T.
CLI::Option* add_size_option(CLI::App& command, const std::string& name, std::uint64_t& bytes,
                             const std::string& description);
// Ends --help with these command lines.
void add_examples(CLI::App& command, std::initializer_list<std::string_view> examples);

}  // namespace fablock::cli
