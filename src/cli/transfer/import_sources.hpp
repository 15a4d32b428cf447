// How a dataset remembers its imports. Each is a source that is named after the file's contents, and whose
// offset counts the rows that are in. So the same file goes on from there, whatever it is called.
#pragma once

#include "cli/transfer/input_file.hpp"
#include "fablock/source.hpp"

namespace fablock::cli {

// A finished import's offset is this and the date in seconds, by which the oldest are forgotten.
inline constexpr std::uint64_t kFinishedImport = 1'000'000'000'000'000'000;
std::uint64_t offset_of_an_import_that_ends_now();

// Gives the name of the file's source, and makes room for it if it is new. It refuses the file while other
// contents with the same path or first row are imported in part. With `again` it takes the file, and forgets
// that the file has been imported, and that other contents of its path were in part.
std::string choose_import_source(const Dataset& dataset, const InputFile& file, const std::string& checksum,
                                 std::uint64_t hash_of_first_row, bool again);
// As Dataset::source(), but a finished import gives way if the dataset has room for no more sources.
Dataset::Source open_import_source(const Dataset& dataset, const std::string& name);

}  // namespace fablock::cli
