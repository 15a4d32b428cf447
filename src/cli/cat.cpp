#include <fmt/core.h>
#include <sysexits.h>

#include "cli/command.hpp"
#include "cli/output.hpp"
#include "cli/records.hpp"
#include "fablock/follow.hpp"

namespace fablock::cli {
namespace {

// Small enough to stay in the processor's cache between the read and the write.
constexpr std::size_t kBatchBytes = 1 << 20;
// Through servers each read takes several round trips.
constexpr std::size_t kServedBatchBytes = 8 << 20;

struct CatArguments {
  RegionArguments region;
  std::string name;
  std::optional<Position> from;
  std::vector<std::string> columns;
  // See Range::skip_damage for what it gains and risks, and journal/switches.md.
  bool skip_damaged = false;
  bool json = false;
  bool follow = false;
};

// A row may have a gibibyte, so its text goes out a piece at a time.
void print_as_json(const Rows& batch) {
  constexpr std::size_t kPieceBytes = 3 << 16;
  std::string text;
  for (std::size_t index = 0; index < batch.rows.size(); ++index) {
    const Row& row = batch.rows[index];
    const Position next = index + 1 < batch.rows.size() ? batch.rows[index + 1].position : batch.next;
    text += fmt::format(R"({{"position":{},"next":{},"epoch":{},"bytes":{},"base64":")", row.position, next,
                        row.epoch, row.size);
    for (std::size_t done = 0; done < row.size; done += kPieceBytes) {
      text += base64(batch[index].subspan(done, std::min(kPieceBytes, row.size - done)));
      if (text.size() < kPieceBytes) continue;
      print(text);
      text.clear();
    }
    text += "\"}\n";
  }
  print(text);
}

// Calls `show(news)` for each that comes, until the process is stopped. It gives where to go on.
template <class Show>
[[noreturn]] void follow(const CatArguments& arguments, std::uint64_t from, Show&& show) {
  std::array cursors{Cursor{arguments.name, from}};
  const Follower follower = Follower::open(arguments.region.path, cursors, arguments.region.options).value();
  for (;;) {
    for (const Update& news : follower.read().value()) {
      cursors[0].next = show(news);
      if (news.error) follower.add(cursors).value();
    }
  }
}

std::vector<std::string> names_in(const Schema& schema) {
  std::vector<std::string> names;
  for (const Field& field : schema) names.push_back(field.name);
  return names;
}

int cat_dataset(const CatArguments& arguments) {
  const auto dataset =
      DatasetReader::open(arguments.region.path, arguments.name, arguments.region.options).value();
  if (arguments.skip_damaged)
    throw Error(Errc::invalid_argument,
                "--skip-damaged is for columns: pass a dataset's damage with --from, or restore the region");
  Selection selection{.from = arguments.from};
  if (!arguments.columns.empty()) selection.columns = arguments.columns;
  const auto print_selection = [&](bool with_header) {
    const Snapshot snapshot = dataset.snapshot(selection).value();
    arguments.json ? print_json_lines(snapshot) : print_csv(snapshot, with_header);
    if (!arguments.json && !selection.columns) selection.columns = names_in(snapshot.schema());
    return selection.from.emplace(snapshot.range().end);
  };
  const RowNumber end = print_selection(/*with_header=*/true);
  if (!arguments.follow) return EX_OK;
  // The follower's own snapshots have every column.
  std::size_t told =
      arguments.json || !arguments.columns.empty() ? SIZE_MAX : selection.columns.value().size();
  follow(arguments, end, [&](const Update& news) {
    for (; news.snapshot && told < news.snapshot->schema().size(); ++told) {
      complain(fmt::format(
          "the new column '{}' is left out, since the header lacks it: start again, or use --json",
          news.snapshot->schema()[told].name));
    }
    return print_selection(/*with_header=*/false);
  });
}

int cat(const CatArguments& arguments) {
  const Result<ColumnReader> opened =
      ColumnReader::open(arguments.region.path, arguments.name, arguments.region.options);
  if (opened.is(Errc::invalid_argument) || !arguments.columns.empty()) return cat_dataset(arguments);
  const ColumnReader& column = opened.value();
  const Position tail = column.bounds().value().tail;  // Or a busy writer could keep this going for ever.
  std::optional<Position> from = arguments.from;
  int status = EX_OK;
  const auto print_rows = [&](const Rows& batch) {
    for (const Bounds& damage : batch.skipped) {
      complain(fmt::format("skipped damaged rows from position {} to {}", damage.head, damage.tail));
      status = EX_DATAERR;
    }
    if (arguments.json) {
      print_as_json(batch);
    } else {
      print({reinterpret_cast<const char*>(batch.bytes.data()), batch.bytes.size()});
    }
    return from.emplace(batch.next);
  };
  const std::size_t batch_bytes =
      arguments.region.path.starts_with("tcp://") ? kServedBatchBytes : kBatchBytes;
  const auto read_on = [&] {
    return print_rows(
        column.read({.from = from, .max_bytes = batch_bytes, .skip_damage = arguments.skip_damaged}).value());
  };
  while (read_on() < tail) continue;
  if (!arguments.follow) return status;
  // A read meets the same error, or passes the damage.
  follow(arguments, *from,
         [&](const Update& news) { return news.error ? read_on() : print_rows(news.rows); });
}

}  // namespace

Action declare_cat(CLI::App& command) {
  const auto arguments = std::make_shared<CatArguments>();
  add_region(command, arguments->region);
  add_domain_name(command, arguments->name);
  add_position(command, "--from", arguments->from,
               "Start at the row with this position, or in a dataset this number");
  command.add_option("--column", arguments->columns, "Print this column of a dataset. It may be repeated")
      ->type_name("NAME")
      ->allow_extra_args(false);
  command.add_flag("--skip-damaged", arguments->skip_damaged,
                   "Go on after a damaged row, and fail only at the end");
  command.add_flag("-f,--follow", arguments->follow, "Keep printing rows as they are committed");
  add_json_flag(command, arguments->json);
  add_examples(command,
               {"fablock cat /dev/shm/pool events", "fablock cat --json --from 4096 /dev/shm/pool events"});
  return [arguments] { return cat(*arguments); };
}

}  // namespace fablock::cli
