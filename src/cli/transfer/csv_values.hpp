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
  // Whether it is text though most values begin like a number or a date, which the user may not have meant.
  bool is_surprising() const { return type() == "string" && 2 * like_numbers_ > values_; }
  bool may_be_typed() const {
    return boolean_ || integer_ || floating_ || decimal_ || date_ || local_time_ || utc_time_;
  }

 private:
  void see_number(std::string_view text);
  void see_time(std::string_view text, const Spelling& spelling);

  std::uint64_t values_ = 0, like_numbers_ = 0;
  bool boolean_ = true, integer_ = true, floating_ = true, decimal_ = true;
  bool date_ = true, local_time_ = true, utc_time_ = true, has_nanoseconds_ = false;
  std::optional<std::size_t> scale_;
};

}  // namespace fablock::cli
