#include <fcntl.h>
#include <fmt/format.h>
#include <strings.h>
#include <sysexits.h>

#include <filesystem>

#include "cli/command.hpp"
#include "cli/output.hpp"
#include "cli/records.hpp"
#include "cli/transfer/input_file.hpp"
#include "cli/transfer/parquet.hpp"
#include "cli/transfer/progress.hpp"
#include "platform/fail.hpp"

namespace fablock::cli {
namespace {

using namespace detail;
namespace fs = std::filesystem;

struct ExportArguments {
  RegionArguments region;
  std::string name, file, format;
  std::optional<RowNumber> from;
  std::vector<std::string> columns;
  std::string null;
  bool force = false, progress = false, json = false;
};

bool wants_parquet(const ExportArguments& arguments) {
  if (!arguments.format.empty()) return arguments.format == "parquet";
  const std::string ending = fs::path(arguments.file).extension();
  if (strcasecmp(ending.c_str(), ".parquet") == 0) return true;
  if (arguments.file == "-" || strcasecmp(ending.c_str(), ".csv") == 0) return false;
  fail(Errc::invalid_argument, arguments.file, " ends in neither .csv nor .parquet: give --format");
}

// Gives how many rows it has written.
std::uint64_t write_rows(const ExportArguments& arguments, const Snapshot& snapshot, int file,
                         std::string_view name) {
  Progress progress("exported", arguments.progress, snapshot.count().value());
  std::uint64_t rows = 0;
  const auto wrote = [&](std::size_t count) { progress.reach(rows += count); };
  if (wants_parquet(arguments)) return write_parquet(snapshot, file, name, wrote), rows;
  write_csv(snapshot, {.null = arguments.null, .is_exact = true},
            [&](std::string_view text, std::size_t count) {
              write_to(file, text, name);
              wrote(count);
            });
  return rows;
}

// The file gets its name only once it is whole and on the disk.
std::uint64_t write_file(const ExportArguments& arguments, const Snapshot& snapshot) {
  const fs::path path = fs::absolute(arguments.file);
  const fs::file_status there = fs::symlink_status(path);
  if (exists(there) && !(arguments.force && is_regular_file(there))) {
    fail(Errc::already_exists, arguments.file,
         is_regular_file(there) ? " exists: give --force to replace it" : " exists, and is no plain file");
  }
  const Descriptor file = make_nameless_file(path.parent_path());
  const std::uint64_t rows = write_rows(arguments, snapshot, file.get(), arguments.file);
  const std::string linked = arguments.force ? text(path.string(), ".", getpid(), ".new") : path.string();
  if (fsync(file.get()) != 0 ||
      linkat(AT_FDCWD, text("/proc/self/fd/", file.get()).c_str(), AT_FDCWD, linked.c_str(),
             AT_SYMLINK_FOLLOW) != 0 ||
      rename(linked.c_str(), path.c_str()) != 0)
    fail_errno(text("cannot write ", arguments.file));
  return rows;
}

int export_dataset(const ExportArguments& arguments) {
  if (arguments.null.find_first_of(",\"\r\n") != std::string::npos)
    fail(Errc::invalid_argument, "--null cannot have a comma, a quote or a line end");
  if (arguments.json && arguments.file == "-")
    fail(Errc::invalid_argument, "--json needs a FILE other than -");
  const auto dataset =
      DatasetReader::open(arguments.region.path, arguments.name, arguments.region.options).value();
  Selection selection{.from = arguments.from};
  if (!arguments.columns.empty()) selection.columns = arguments.columns;
  const Snapshot snapshot = dataset.snapshot(selection).value();
  if (arguments.file == "-") return write_rows(arguments, snapshot, STDOUT_FILENO, "standard output"), EX_OK;
  const std::uint64_t rows = write_file(arguments, snapshot), next = snapshot.range().end;
  arguments.json
      ? print_json({{"rows", rows}, {"first", snapshot.range().first}, {"next", next}})
      : print(fmt::format("exported {}; --from {} goes on after them\n", counted(rows, "row"), next));
  return EX_OK;
}

}  // namespace

Action declare_export(CLI::App& command) {
  const auto arguments = std::make_shared<ExportArguments>();
  add_region(command, arguments->region);
  command.add_option("NAME", arguments->name, "The dataset")->required();
  command.add_option("FILE", arguments->file, "The file to make, or - for standard output")->required();
  command.add_option("--format", arguments->format, "The format, if the file's name does not end in it")
      ->check(CLI::IsMember({"csv", "parquet"}));
  add_position(command, "--from", arguments->from, "Start at the row with this number");
  command.add_option("--column", arguments->columns, "Export only this column. It may be repeated")
      ->type_name("NAME")
      ->allow_extra_args(false);
  command.add_option("--null", arguments->null, "In CSV, write this for a null")->type_name("TEXT");
  command.add_flag("--force", arguments->force, "Replace the file if it exists");
  command.add_flag("--progress", arguments->progress, "Show progress even if standard error is no terminal");
  add_json_flag(command, arguments->json);
  add_examples(command, {"fablock export /dev/shm/pool sales sales.parquet",
                         "fablock export --from 5000 /dev/shm/pool sales - | gzip > sales.csv.gz"});
  return [arguments] { return export_dataset(*arguments); };
}

}  // namespace fablock::cli
