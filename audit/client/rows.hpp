// How a row and its receipt are recorded, whichever call brings it in.
#pragma once

#include <vector>

#include "workload.hpp"

namespace audit {

inline std::string result_of(const fablock::Receipt& receipt) {
  return receipt.error ? std::string(fablock::name(receipt.error->code())) : "ok";
}

Call begin_append(const std::vector<fablock::Column>& columns, const Text& text, Json more = Json::object());
void end_append(const Call& call, const fablock::Receipt& receipt);
// Settles every unknown outcome, and a few known ones.
void settle_if_need_be(const Handles& handles, const Text& text, const fablock::Receipt& receipt);
// Reads all the rows of a column that is held.
fablock::Result<fablock::Rows> read_under(Grant& grant, const fablock::Column& column);
// A blocking append, with a deadline that is often too near.
void append_to(const Handles& handles, const fablock::Column& column, Json more = Json::object());

}  // namespace audit
