#include "cli/output.hpp"
#include "cli/records.hpp"
#include "cli/transfer/csv_header.hpp"
#include "cli/transfer/file_rows.hpp"
#include "platform/fail.hpp"

namespace fablock::cli {
namespace {

using namespace detail;
using Record = std::span<const CsvCell>;

constexpr std::size_t kMostQuoted = 40;

class CsvRows final : public FileRows {
 public:
  CsvRows(const InputFile& file, const Schema& known, const ReadOptions& options)
      : file_(file),
        options_(options),
        header_(find_header(file, known, options.separator, options.lines_to_skip)) {
    Schema fields;
    for (std::size_t cell = 0; cell < header_.names.size(); ++cell) {
      const std::optional<std::string>& name = header_.names[cell];
      if (!name) continue;
      fields.push_back({*name, "string"});
      if (options.wants(*name)) cells_.push_back(cell);
      fewest_cells_ = cell + 1;
    }
    const std::string place = text(file.name(), ", line ", header_.line);
    choose_columns(fields, known, options, place);
    if (known.empty()) choose_columns(with_guessed_types(std::move(fields)), known, options, place);
  }

  void read(std::uint64_t from, std::size_t batch_bytes, const Take& take) override {
    const Shape& shape = shape_.value();
    std::vector<Array> columns = arrays_for(shape.types);
    std::size_t rows = 0, bytes = 0;
    const auto give = [&] { take(std::exchange(columns, arrays_for(shape.types)), std::exchange(rows, 0)); };
    for_each_row(std::ranges::all_of(shape.types, can_be_empty), [&](Record cells) {
      if (from > 0) return void(--from);
      for (std::size_t column = 0; column < cells_.size(); ++column) {
        add_cell(columns[column], shape.schema[column], cells, cells_[column]);
        bytes += shape.types[column].varies() ? cells[cells_[column]].text.size() : 0;
      }
      ++rows;
      bytes += shape.least_row_bytes + 1;
      if (bytes >= batch_bytes) give(), bytes = 0;
    });
    if (rows != 0) give();
  }

  std::vector<std::string> remarks() const override {
    std::vector<std::string> all = about_types_;
    if (header_.line > 1 && !options_.lines_to_skip)
      all.push_back(
          text("took line ", header_.line, " for the columns' names, and passed over what is above it"));
    if (empty_rows_ != 0) all.push_back("passed over " + counted(empty_rows_, "empty row"));
    return all;
  }

 private:
  // A row of only separators is a spreadsheet's padding, unless that is the only way to write a row of nulls.
  template <class See>
  void for_each_row(bool keeps_bare_rows, See&& see) {
    CsvReader reader(file_, header_.dialect, header_.line - 1);
    reader.next();
    empty_rows_ = 0;
    for (Record cells; !(cells = reader.next()).empty();) {
      if (std::ranges::all_of(cells, is_blank) && (cells.size() == 1 || !keeps_bare_rows)) {
        empty_rows_ += cells.size() > 1 ? 1 : 0;
        continue;
      }
      require_a_name_for_each(cells);
      see(cells);
    }
  }

  void require_a_name_for_each(Record cells) const {
    const auto refuse = [&](std::size_t cell, std::string_view why, std::string_view advice) {
      fail(Errc::corrupt, file_.name(), ", line ", cells[std::min(cell, cells.size() - 1)].line, ", column ",
           cell + 1, ": ", why, " in line ", header_.line, ". ", advice,
           ". If that line is no header, give --skip; if the separator is another, give --separator");
    };
    if (cells.size() < fewest_cells_)
      refuse(cells.size(), "the row ends before the names", "Give each row a value for each name");
    for (std::size_t cell = 0; cell < cells.size(); ++cell) {
      const bool is_named = cell < header_.names.size() && (header_.names[cell] || !options_.columns.empty());
      if (!is_named && !trimmed(cells[cell].text).empty())
        refuse(cell, "this value has no name",
               "Quote values that have the separator, or choose columns with --column");
    }
  }

  bool is_marked_null(const CsvCell& cell) const {
    return !cell.is_quoted && std::ranges::count(options_.nulls, cell.text) != 0;
  }

  // Empty text needs its quotes only where it could be a null.
  bool is_null(const CsvCell& cell, const Field& field, const Type& type) const {
    if (is_marked_null(cell)) return true;
    return can_be_empty(type) ? cell.text.empty() && !cell.is_quoted && field.nullable
                              : trimmed(cell.text).empty();
  }

  void add_cell(Array& column, const Field& field, Record cells, std::size_t number) const try {
    const CsvCell& cell = cells[number];
    if (!is_null(cell, field, *column.type)) return add_text(column, field, cell.text, options_.spelling);
    if (!field.nullable) fail(Errc::invalid_argument, "there is no value, and the column cannot be null");
    column.add(std::nullopt);
  } catch (const Error& error) {
    fail(Errc::corrupt, file_.name(), ", line ", cells[number].line, ", column ", number + 1, " (",
         field.name, "): ", error.what());
  }

  Schema with_guessed_types(Schema fields) {
    std::vector<TypeGuess> guesses(cells_.size());
    std::vector<std::string> first_texts(cells_.size());
    for_each_row(/*keeps_bare_rows=*/false, [&](Record cells) {
      for (std::size_t column = 0; column < cells_.size(); ++column) {
        const CsvCell& cell = cells[cells_[column]];
        if (!is_marked_null(cell)) guesses[column].see(cell.text, options_.spelling);
        if (!guesses[column].may_be_typed() && first_texts[column].empty())
          first_texts[column] =
              text("'", printable(cell.text.substr(0, kMostQuoted)), "' in line ", cell.line);
      }
    });
    std::size_t column = 0;
    for (Field& field : fields) {
      if (!options_.wants(field.name)) continue;
      field.type = guesses[column].type();
      if (guesses[column].is_surprising() && !options_.types.contains(field.name)) {
        about_types_.push_back(
            text("the column '", field.name, "' stays text, because of ", first_texts[column],
                 ": --type gives it another type",
                 first_texts[column].find(',') != std::string::npos && !options_.spelling.decimal_comma
                     ? ", and --decimal-comma reads numbers like 1.234,5"
                     : ""));
      }
      ++column;
    }
    return fields;
  }

  const InputFile& file_;
  const ReadOptions& options_;
  const CsvHeader header_;
  std::vector<std::size_t> cells_;  // Which has each column.
  std::size_t fewest_cells_ = 0;
  std::uint64_t empty_rows_ = 0;
  std::vector<std::string> about_types_;
};

}  // namespace

std::unique_ptr<FileRows> csv_rows(const InputFile& file, const Schema& known, const ReadOptions& options) {
  return std::make_unique<CsvRows>(file, known, options);
}

}  // namespace fablock::cli
