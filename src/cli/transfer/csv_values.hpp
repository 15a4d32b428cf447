// The text of a CSV file's cells as values: the inverse of Batch::text(), and the spellings that people use.
#pragma once

#include "packed/array.hpp"

namespace fablock::cli {

// What only the user can say of a file.
struct Spelling {
  bool decimal_comma = false;
  std::string date_order{};  // "dmy" or "mdy", for dates that do not start with the year.
};

// Adds text that is no null to the column, or fails with Errc::invalid_argument and says why.
void add_text(detail::Array& column, const Field& field, std::string_view text, const Spelling& spelling);

// Chooses a new column's type. It is text, unless another type would print all the values as they are
// written. So leading zeros, signs and long numbers stay.
class TypeGuess {
 public:
  void see(std::string_view text, const Spelling& spelling);
  std::string type() const;

 private:
  void see_number(std::string_view text);
  void see_time(std::string_view text, const Spelling& spelling);

  bool has_values_ = false;
  bool boolean_ = true, integer_ = true, floating_ = true, decimal_ = true;
  bool date_ = true, local_time_ = true, utc_time_ = true, has_nanoseconds_ = false;
  std::optional<std::size_t> scale_;
};

}  // namespace fablock::cli
