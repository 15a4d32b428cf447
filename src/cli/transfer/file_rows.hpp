// The rows of a file that is being imported, whatever its format.
#pragma once

#include <algorithm>
#include <map>

#include "cli/transfer/csv_values.hpp"
#include "cli/transfer/input_file.hpp"

namespace fablock::cli {

struct ReadOptions {
  std::vector<std::string> columns{};          // If there are any, the file's others are left out.
  std::map<std::string, std::string> types{};  // By column.

  // These are for CSV.
  std::optional<char> separator{};
  std::optional<std::uint64_t> lines_to_skip{};
  std::vector<std::string> nulls{};
  Spelling spelling{};

  bool wants(const std::string& column) const {
    return columns.empty() || std::ranges::count(columns, column) != 0;
  }
};

// One of Arrow's structures, which is released at its end.
template <class Arrow>
struct Released : Arrow {
  Released() : Arrow{} {}
  Released(const Released&) = delete;
  ~Released() {
    if (this->release != nullptr) this->release(this);
  }
};

class FileRows {
 public:
  // It is given an array for each column, and how many rows they have.
  using Take = std::function<void(std::vector<detail::Array>, std::size_t)>;

  virtual ~FileRows() = default;

  // The columns that are imported, with the types that they get.
  const Schema& schema() const { return shape_.value().schema; }
  // Gives the rows from that one on, in batches of about so many bytes. It fails with Errc::corrupt for a
  // value that its column cannot hold, and says where that is.
  virtual void read(std::uint64_t from, std::size_t batch_bytes, const Take& take) = 0;
  // What a whole read has passed over, for the user.
  virtual std::vector<std::string> remarks() const { return {}; }

 protected:
  // Takes the wanted ones among a file's columns. A dataset that exists decides their types, and then the
  // options do. `place` says where the names are.
  void choose_columns(Schema of_the_file, const Schema& known, const ReadOptions& options,
                      std::string_view place);

  std::optional<detail::Shape> shape_;
};

// `known` is the dataset's schema, or empty if it is new. The file and the options must outlast the result.
std::unique_ptr<FileRows> csv_rows(const InputFile& file, const Schema& known, const ReadOptions& options);
std::unique_ptr<FileRows> parquet_rows(const InputFile& file, const Schema& known,
                                       const ReadOptions& options);

}  // namespace fablock::cli
