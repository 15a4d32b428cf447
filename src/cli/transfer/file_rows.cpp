#include "cli/transfer/file_rows.hpp"

#include "platform/fail.hpp"

namespace fablock::cli {

using namespace detail;

void FileRows::choose_columns(Schema of_the_file, const Schema& known, const ReadOptions& options,
                              std::string_view place) {
  const auto count = [&](const std::string& name) {
    return std::ranges::count(of_the_file, name, &Field::name);
  };
  const auto require_present = [&](const std::string& name) {
    if (count(name) == 0) fail(Errc::invalid_argument, place, ": there is no column '", name, "'");
  };
  std::ranges::for_each(options.columns, require_present);
  for (const auto& [name, type] : options.types) require_present(name);
  std::erase_if(of_the_file, [&](const Field& field) { return !options.wants(field.name); });
  for (Field& field : of_the_file) {
    if (count(field.name) > 1) fail(Errc::corrupt, place, ": two columns are named '", field.name, "'");
    const auto given = options.types.find(field.name);
    if (given != options.types.end()) field.type = Type::named(field.name, given->second).name;
    if (known.empty()) continue;
    const auto stored = std::ranges::find(known, field.name, &Field::name);
    if (stored == known.end()) {
      fail(Errc::corrupt, place, ": the dataset has no column '", field.name,
           "'. Add that to it, or name the columns to import with --column");
    }
    if (given != options.types.end() && field.type != stored->type)
      fail(Errc::invalid_argument, "the dataset's column '", field.name, "' is ", stored->type, ", not ",
           field.type);
    field = *stored;
  }
  for (const Field& field : known) {
    if (!field.nullable && count(field.name) == 0)
      fail(Errc::corrupt, place, ": the column '", field.name, "' is missing, and cannot be null");
  }
  shape_.emplace(std::move(of_the_file));
}

}  // namespace fablock::cli
