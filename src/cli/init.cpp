#include <fmt/core.h>
#include <sysexits.h>

#include "cli/command.hpp"
#include "cli/output.hpp"
#include "cli/stopped_server.hpp"
#include "fablock/table.hpp"
#include "fabric/file/label.hpp"
#include "fabric/locate.hpp"
#include "fabric/word/client.hpp"
#include "platform/fail.hpp"
#include "platform/system.hpp"
#include "restore/format.hpp"
#include "restore/notes.hpp"
#include "server/server.hpp"
#include "table/assemble.hpp"

namespace fablock::cli {
namespace {

struct InitArguments {
  std::string region;
  FormatOptions options;
  std::uint32_t mirrors = 1;
  std::optional<std::uint32_t> stripes;
  std::uint32_t dead_after_ms = static_cast<std::uint32_t>(options.dead_after.count());
};

// Declares an option that takes one of a few words.
template <class Value>
void add_choice(CLI::App& command, const std::string& name, Value& value,
                const std::map<std::string, Value>& choices, const std::string& description) {
  command
      .add_option_function<std::string>(
          name, [&value, choices](const std::string& word) { value = choices.at(word); }, description)
      ->check(CLI::IsMember(choices))
      ->type_name("");
}

// A stopped server's file is read through a server, which refuses a copy.
detail::OldTable read_any_table(const std::string& region) {
  if (detail::word::is_remote(region) || detail::opens_by_path(region)) return detail::read_old_table(region);
  const detail::word::LocalServers servers({.region = region, .threads = 1});
  return detail::read_old_table(servers.url());
}

std::vector<detail::OldJob> read_jobs_of_stopped_server(const std::string& region) {
  if (detail::word::is_remote(region)) return {};
  const Result<bool> by_path = detail::attempt([&] { return detail::opens_by_path(region); });
  if (!by_path || *by_path) return {};
  return jobs_of_stopped_server(region).value_or(std::vector<detail::OldJob>());
}

// Peers sync nothing, and the kernel tells only one program of a write that the disk has refused.
void warn_of_hidden_errors(const detail::Medium& file) {
  if (file.is_device() || file.in_memory() || file.warnings() != 0) return;
  fmt::print(stderr,
             "fablock: warning: the file system of {} shows no count of its errors, so peers that open it by "
             "path could miss a write that the disk refuses. For data that matters, use `fablock serve`\n",
             printable(file.path()));
}

int init(InitArguments& arguments) {
  const bool mirrored = arguments.mirrors > 1;
  if (mirrored && (arguments.region.starts_with("tcp://") || arguments.options.backend == Backend::direct)) {
    detail::fail(Errc::invalid_argument, "--mirrors is for a file that word servers will serve");
  }
  arguments.options.stripes = arguments.stripes.value_or(mirrored ? detail::kUsualMirroredStripes : 1);
  arguments.options.dead_after = std::chrono::milliseconds(arguments.dead_after_ms);
  const Result<> formatted = detail::attempt([&] {
    detail::format_region(arguments.region, arguments.options, {read_any_table, read_jobs_of_stopped_server},
                          mirrored);
  });
  if (formatted.is(Errc::already_exists) && !arguments.options.overwrite) {
    detail::fail(Errc::already_exists, formatted.error().what(), " (--force destroys what is there)");
  }
  formatted.value();
  detail::NoteFiles(arguments.region).link();
  if (mirrored) {
    mark_as_mirrored(arguments.region);
  } else if (!detail::word::is_remote(arguments.region)) {
    warn_of_hidden_errors(detail::Medium(arguments.region));
  }
  return EX_OK;
}

}  // namespace

void mark_as_mirrored(const std::string& path) {
  detail::NoteFiles(path).outdate(0);  // The file may be sent to the mirrors, and its note stay behind.
  const detail::Medium file(path);
  detail::Label label = detail::read_label(file);
  label.mirrored = true;
  detail::write_label(file, label);
  file.sync();
}

Action declare_init(CLI::App& command) {
  const auto arguments = std::make_shared<InitArguments>();
  FormatOptions& options = arguments->options;
  command
      .add_option("REGION", arguments->region, "A path, tcp://HOST:PORT[,...], or tcp://A+B+C for mirrors")
      ->required();
  command.add_option("--peers", options.peers, "The most peers at one time")
      ->transform(whole_number())
      ->capture_default_str();
  command.add_option("--domains", options.domains, "The most domains at one time")
      ->transform(whole_number())
      ->capture_default_str();
  add_size_option(command, "--size", options.size, "The region's size; a file is sparse (default: 64G)");
  add_choice(command, "--fabric", options.backend, {{"shim", Backend::shim}, {"direct", Backend::direct}},
             "An emulated cache, or the processor's own flushes (default: shim)");
  add_choice(command, "--profile", options.profile,
             {{"serial", Profile::serial}, {"overlapped", Profile::overlapped}, {"free", Profile::free}},
             "What the shim charges for an access (default: serial)");
  command
      .add_option("--dead-after-ms", arguments->dead_after_ms, "Revoke a peer that is silent for this long")
      ->transform(whole_number())
      ->capture_default_str();
  command
      .add_option("--stripes", arguments->stripes,
                  "The parts that servers share out (default: 1, or 12 with mirrors)")
      ->transform(whole_number());
  command.add_option("--mirrors", arguments->mirrors, "The servers that keep each stripe")
      ->check(CLI::IsMember({1, 3}))
      ->capture_default_str();
  command
      .add_option("--hosts", options.hosts,
                  "Direct only: the hosts that share the seats (default: this machine)")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->type_name("HOST,...");
  command.add_flag("--force", options.overwrite, "Replace what is there, revoking its peers");
  command
      .add_option("--above", options.epochs_above, "An epoch known to have been granted; new ones are higher")
      ->transform(whole_number(detail::low_bits(detail::kEpochBits)))
      ->type_name("EPOCH");
  add_examples(command, {"fablock init /dev/shm/pool",
                         "fablock init /dev/shm/pool --peers 64 --domains 4096 --size 2T",
                         "fablock init /dev/dax0.0 --fabric direct --size 2T --hosts alpha,beta"});
  return [arguments] { return init(*arguments); };
}

}  // namespace fablock::cli
