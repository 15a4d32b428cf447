// Asks the catalogue whether some domains still lie where their entries say, and waits for no answer.
// A busy stripe has such a question at almost every look, since a domain's first grant raises its epoch far.
#pragma once

#include "fabric/batch_stream.hpp"
#include "follow/followed.hpp"

namespace fablock::detail {

// Not thread-safe.
class CatalogueCheck {
 public:
  explicit CatalogueCheck(const Onlooker& onlooker) : onlooker_(onlooker), batch_(onlooker.pool->spec(), 0) {}

  // Takes in the last answer if it has come, and then asks about those that are still unconfirmed. One whose
  // entry may have changed is left to an ordinary read. False if the catalogue's server seems silent.
  bool advance(std::span<Followed* const> domains);

 private:
  struct Question {
    std::shared_ptr<Followed> domain;
    Epoch epoch;  // Of a record that was read before.
    ReadSlot line;
  };

  void take_answer(const Question& question);

  const Onlooker& onlooker_;
  std::shared_ptr<BatchStream> stream_;
  AccessBatch batch_;
  std::vector<Question> questions_;
  std::optional<BatchTicket> ticket_;
  Time asked_at_{};
};

}  // namespace fablock::detail
