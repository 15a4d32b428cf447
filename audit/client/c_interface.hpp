// The same sections and appends through the C interface.
#pragma once

#include <fablock/fablock.h>

#include <string>
#include <vector>

namespace audit {

struct CannotJoin {
  std::string result;
};

// Its handles stay open until the process ends, so the others always have a life to revoke.
class CPeer {
 public:
  // Throws CannotJoin.
  CPeer(const std::string& region, const std::string& host);

  void use_ledger() const;
  void append() const;
  bool lock_once() const;

 private:
  fablock_table* table_ = nullptr;
  std::vector<fablock_domain*> ledgers_;
  std::vector<fablock_column*> columns_;
};

}  // namespace audit
