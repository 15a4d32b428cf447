#include "cli/transfer/import_sources.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "cli/retry.hpp"
#include "platform/fail.hpp"
#include "platform/hash.hpp"

namespace fablock::cli {
namespace {

using namespace detail;

constexpr std::string_view kPrefix = "import ";
// The rest of a dataset's sources are for its other writers.
constexpr std::size_t kMostFinishedImports = kMaxSources / 4;

bool is_finished(const SourceInfo& import) { return import.offset >= kFinishedImport; }

// The finished ones come last, with the oldest of them first.
std::vector<SourceInfo> imports_of(const Dataset& dataset) {
  std::vector<SourceInfo> all = across_lives([&] { return dataset.sources(); }).value();
  std::erase_if(all, [](const SourceInfo& source) { return !source.name.starts_with(kPrefix); });
  std::ranges::sort(all, {}, &SourceInfo::offset);
  return all;
}

void forget(const Dataset& dataset, const SourceInfo& import) {
  const Result<> removed = across_lives([&] { return dataset.remove_source(import.name); });
  if (!removed.is(Errc::not_found)) removed.value();
}

// False unless there are more than so many.
bool forget_oldest_beyond(const Dataset& dataset, std::span<const SourceInfo> imports, std::size_t count) {
  const auto oldest = std::ranges::find_if(imports, is_finished);
  if (std::cmp_less_equal(imports.end() - oldest, count)) return false;
  forget(dataset, *oldest);
  return true;
}

}  // namespace

std::uint64_t offset_of_an_import_that_ends_now() {
  return kFinishedImport + std::max<std::time_t>(std::time(nullptr), 0);
}

std::string choose_import_source(const Dataset& dataset, const InputFile& file, const std::string& checksum,
                                 std::uint64_t hash_of_first_row, bool again) {
  const std::string of_contents = text(kPrefix, checksum);
  const std::string of_first_row = fmt::format("-{:016x}", hash_of_first_row);
  const std::string of_path =
      file.full_path().empty() ? "" : fmt::format(" {:016x}", hash(std::span(file.full_path())));
  const std::vector<SourceInfo> imports = imports_of(dataset);
  const auto same = std::ranges::find_if(
      imports, [&](const SourceInfo& each) { return each.name.starts_with(of_contents); });
  if (same != imports.end()) {
    if (again && is_finished(*same)) forget(dataset, *same);
    return same->name;
  }
  for (const SourceInfo& import : imports) {
    if (is_finished(import)) continue;
    const bool may_double_rows = !again && import.offset != 0;
    if (of_path.empty() || !import.name.ends_with(of_path)) {
      // It is never forgotten here, since it may be of another file, which is yet to go on.
      if (!may_double_rows || import.name.find(of_first_row) == std::string::npos) continue;
      fail(Errc::already_exists, file.name(), " has the first row of another file, whose import has added ",
           import.offset, " rows and is not finished, so rows may be doubled. Finish that import, or give ",
           "--again to add all of this one's rows");
    }
    if (may_double_rows) {
      fail(Errc::already_exists, file.name(), " has changed since an import of it stopped after ",
           import.offset,
           " rows. Put the old file back to finish that, or give --again to add all of this one's rows");
    }
    forget(dataset, import);
  }
  forget_oldest_beyond(dataset, imports, kMostFinishedImports - 1);
  return of_contents + of_first_row + of_path;
}

Dataset::Source open_import_source(const Dataset& dataset, const std::string& name) {
  for (;;) {
    const Result<Dataset::Source> source = dataset.source(name);
    if (!source.is(Errc::exhausted) || !forget_oldest_beyond(dataset, imports_of(dataset), 0))
      return source.value();
  }
}

}  // namespace fablock::cli
