#include <fmt/format.h>
#include <sysexits.h>

#include "catalogue/catalogue.hpp"
#include "cli/command.hpp"
#include "cli/output.hpp"
#include "cli/retry.hpp"
#include "cli/transfer/file_rows.hpp"
#include "cli/transfer/import_sources.hpp"
#include "cli/transfer/progress.hpp"
#include "dataset/snapshot.hpp"
#include "platform/hash.hpp"

namespace fablock::cli {
namespace {

using namespace detail;

constexpr std::size_t kMostBytesOfABatch = 4 << 20;
constexpr int kMostTriesWithNoProgress = 5;

struct ImportArguments {
  RegionArguments region;
  std::string name, file;
  ReadOptions reading;
  std::uint64_t size = 0;
  bool again = false, progress = false, json = false;
};

// Empty if there is no such dataset. It takes no seat, since a large file may take long to check.
Schema schema_so_far(const ImportArguments& arguments) {
  check_name(arguments.name);
  const Result<DatasetReader> dataset =
      DatasetReader::open(arguments.region.path, arguments.name, arguments.region.options);
  return dataset.is(Errc::not_found) ? Schema() : dataset->schema();
}

std::unique_ptr<FileRows> rows_of(const InputFile& file, const Schema& known, const ReadOptions& options) {
  constexpr std::string_view kParquetMark = "PAR1", kZipMark = "PK\x03\x04";
  if (file.has_at(0, kZipMark)) {
    fail(Errc::corrupt, file.name(),
         " is a workbook, such as .xlsx, or another zip archive. Save the sheet as ",
         "CSV in UTF-8, or unpack the archive");
  }
  // A CSV file may begin so too. One of Parquet that is cut short still has its first page's header next.
  const bool is_parquet =
      file.has_at(0, kParquetMark) && (file.has_at(kParquetMark.size(), "\x15") ||
                                       file.has_at(file.size() - kParquetMark.size(), kParquetMark));
  return is_parquet ? parquet_rows(file, known, options) : csv_rows(file, known, options);
}

// What the check of a file has found.
struct Contents {
  std::uint64_t rows = 0, bytes = 0;
  std::uint64_t hash_of_first_row = 0;
};

// Adds the rows that the file's source does not have yet.
class Loading {
 public:
  Loading(const Dataset& dataset, const InputFile& file, FileRows& rows, const Contents& contents,
          const ImportArguments& arguments)
      : dataset_(dataset),
        file_(file),
        rows_(rows),
        total_(contents.rows),
        bytes_(contents.bytes),
        may_grow_(arguments.size == 0),
        progress_("imported", arguments.progress, total_) {
    export_schema(rows.schema(), schema_).value();
  }

  // Gives how many were there before. After a failure, the source's next opening tells what has landed.
  std::uint64_t run(const std::string& source) {
    for (int tries = 1;; ++tries) {
      const std::uint64_t before = done_;
      const Result<> loaded = attempt([&] { go_on(open_import_source(dataset_, source)); });
      if (loaded) return at_first_.value();
      if (done_ != before) tries = 0;
      const bool has_grown = loaded.is(Errc::column_full) && grow(2 * dataset_.domain().size());
      if (!has_grown && (!loaded.error().transient() || tries == kMostTriesWithNoProgress))
        give_up(loaded.error());
    }
  }

 private:
  // A growth holds up other writers, so only a dataset that has nothing but this file's rows gets one.
  bool grow(std::uint64_t size) const {
    if (!may_grow_) return false;
    const RowRange rows = dataset_.bounds().value();
    if (rows.end - rows.first != done_) return false;
    return bool(across_lives([&] { return dataset_.domain().grow(size); }));
  }

  // A batch that finds the dataset full counts as refused rows, on which operators alert.
  void grow_ahead() const {
    std::uint64_t size = dataset_.domain().size();
    const std::uint64_t needed = bytes_ + bytes_ / 8;  // The log and the blocks' heads take the rest.
    if (size >= needed) return;
    const Result<Retention> limits = dataset_.retention();
    if (!limits || limits->bytes) return;  // With that limit it drops rows to make room.
    while (size < needed) size *= 2;
    grow(size);
  }

  [[noreturn]] void give_up(const Error& error) const {
    if (error.code() == Errc::source_closed)
      fail(Errc::busy,
           "another import of the same rows has taken over, or their source was removed: ", error.what());
    fail(error.code(), error.what(), ". At least ", done_, " of the ", total_,
         " rows are in: ", error.code() == Errc::column_full ? "make room, as with `fablock grow`, and " : "",
         "run this again to go on");
  }

  void go_on(const Dataset::Source& source) {
    done_ = std::min(source.offset(), total_);
    at_first_ = at_first_.value_or(done_);
    if (source.offset() >= kFinishedImport) return;
    grow_ahead();
    const std::size_t batch_bytes =
        std::min<std::uint64_t>(dataset_.domain().size() / 16, kMostBytesOfABatch);
    rows_.read(done_, batch_bytes, [&](std::vector<Array> columns, std::size_t count) {
      file_.require_unchanged();
      const auto data =
          std::make_shared<BatchData>(BatchData{.stored = {}, .columns = std::move(columns), .size = count});
      Released<ArrowArray> batch;
      Batch(data).export_to(batch);
      const std::uint64_t end = done_ + count;
      source.append(schema_, batch, end == total_ ? offset_of_an_import_that_ends_now() : end).value();
      progress_.reach(done_ = end);
    });
    if (done_ != total_)
      fail(Errc::corrupt, file_.name(), " gave ", done_, " rows, and not ", total_, " as before");
  }

  const Dataset& dataset_;
  const InputFile& file_;
  FileRows& rows_;
  const std::uint64_t total_, bytes_;
  const bool may_grow_;
  Progress progress_;
  Released<ArrowSchema> schema_;
  std::uint64_t done_ = 0;
  std::optional<std::uint64_t> at_first_;
};

// It goes by the values, so a file that is saved in another way, or with its columns in another order,
// agrees.
std::uint64_t hash_first_row(const Schema& schema, std::span<const Array> columns) {
  std::uint64_t sum = 0;
  for (std::size_t i = 0; i < columns.size(); ++i) {
    if (const std::optional<Bytes> value = columns[i].view().at(*columns[i].type, 0))
      sum += hash(*value, hash(std::span(schema[i].name)));
  }
  return sum;
}

Contents check_every_row(FileRows& rows, bool shows_progress) {
  Progress progress("checked", shows_progress);
  Contents contents;
  rows.read(0, kMostBytesOfABatch, [&](const std::vector<Array>& columns, std::size_t count) {
    if (contents.rows == 0) contents.hash_of_first_row = hash_first_row(rows.schema(), columns);
    for (const Array& column : columns)
      contents.bytes += column.validity.size() + column.offsets.size() + column.values.size();
    progress.reach(contents.rows += count);
  });
  for (const std::string& remark : rows.remarks()) complain(remark);
  return contents;
}

void report(const ImportArguments& arguments, const Schema& made, std::uint64_t total,
            std::uint64_t earlier) {
  if (arguments.json)
    return print_json({{"rows", total}, {"added", total - earlier}, {"created", !made.empty()}});
  std::vector<std::string> columns;
  for (const Field& field : made) columns.push_back(printable(field.name + " " + field.type));
  if (!made.empty())
    print(fmt::format("made the dataset '{}': {}\n", arguments.name, fmt::join(columns, ", ")));
  print(fmt::format(
      "imported {}{}\n", counted(total - earlier, "row"),
      earlier == 0 ? ""
      : earlier != total
          ? fmt::format(", after the {} that were in already", earlier)
          : fmt::format(", since all {} were imported before: --again adds them once more", total)));
}

// A bad row is found before any is added. So the file can be mended, though that makes it another file.
int import_file(const ImportArguments& arguments) {
  const Schema known = schema_so_far(arguments);
  const InputFile file(arguments.file);
  const std::unique_ptr<FileRows> rows = rows_of(file, known, arguments.reading);
  const Contents contents = check_every_row(*rows, arguments.progress);
  const std::string checksum = file.checksum();
  file.require_unchanged();

  const Table table = open_as_tool(arguments.region, Deadline::never());
  const Dataset dataset = across_lives([&] {
                            return known.empty()
                                       ? Dataset::open(table, arguments.name, rows->schema(), arguments.size)
                                       : Dataset::find(table, arguments.name);
                          }).value();
  std::uint64_t earlier = 0;
  if (contents.rows != 0) {
    const std::string source =
        choose_import_source(dataset, file, checksum, contents.hash_of_first_row, arguments.again);
    earlier = Loading(dataset, file, *rows, contents, arguments).run(source);
  }
  report(arguments, known.empty() ? rows->schema() : Schema(), contents.rows, earlier);
  return EX_OK;
}

void declare_csv_options(CLI::App& command, ReadOptions& reading) {
  const auto set_separator = [&](const std::string& word) {
    if (word == "tab" || word == "\\t") return void(reading.separator = '\t');
    if (word.size() != 1 || word.find_first_of("\"\r\n") == 0)
      throw CLI::ValidationError("--separator", "needs one character, or the word tab");
    reading.separator = word.front();
  };
  command
      .add_option_function<std::string>("--separator", set_separator,
                                        "What parts a CSV file's values, if its header does not show it")
      ->type_name("CHARACTER");
  command
      .add_option("--skip", reading.lines_to_skip,
                  "Pass over so many lines, and take the next for the header")
      ->transform(whole_number())
      ->type_name("LINES");
  command
      .add_option("--null", reading.nulls, "Take this for a null, unless it is quoted. It may be repeated")
      ->type_name("TEXT")
      ->allow_extra_args(false);
  command.add_flag("--decimal-comma", reading.spelling.decimal_comma, "Numbers are written like 1.234,5");
  command
      .add_option("--date-order", reading.spelling.date_order, "How dates are written that end with the year")
      ->check(CLI::IsMember({"dmy", "mdy"}));
}

}  // namespace

Action declare_import(CLI::App& command) {
  const auto arguments = std::make_shared<ImportArguments>();
  ReadOptions& reading = arguments->reading;
  add_region(command, arguments->region);
  command.add_option("NAME", arguments->name, "The dataset, which is made if need be")->required();
  command.add_option("FILE", arguments->file, "CSV or Parquet, or - for standard input")->required();
  command.add_option("--column", reading.columns, "Import only this column. It may be repeated")
      ->type_name("NAME")
      ->allow_extra_args(false);
  const auto set_types = [&reading](const std::vector<std::string>& words) {
    for (const std::string& word : words) {
      const std::size_t equals =
          word.rfind('=', word.find("tz=") == std::string::npos ? word.npos : word.find("tz="));
      if (equals == std::string::npos)
        throw CLI::ValidationError("--type", "needs NAME=TYPE, such as zip=string");
      reading.types[word.substr(0, equals)] = word.substr(equals + 1);
    }
  };
  command
      .add_option_function<std::vector<std::string>>(
          "--type", set_types, "A new column's type, such as zip=string. It may be repeated")
      ->type_name("CHOICE")
      ->allow_extra_args(false);
  add_size_option(command, "--size", arguments->size,
                  "The size of a new dataset, which then does not grow to fit");
  declare_csv_options(command, reading);
  command.add_flag("--again", arguments->again, "Add the rows even if this file has been imported before");
  command.add_flag("--progress", arguments->progress, "Show progress even if standard error is no terminal");
  add_json_flag(command, arguments->json);
  add_examples(command, {"fablock import /dev/shm/pool sales sales.parquet",
                         "fablock import --type zip=string --null NA /dev/shm/pool people people.csv"});
  return [arguments] { return import_file(*arguments); };
}

}  // namespace fablock::cli
