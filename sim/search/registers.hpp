// The domains that transactions change. Each is a register: it holds how many transactions have changed it,
// and which was the last. Every owner reads before it writes, so each one that commits is seen.
#pragma once

#include "fablock/raw.hpp"
#include "sim/check/checker.hpp"

namespace fablock::sim {

struct Version {
  std::uint64_t count = 0;
  std::uint64_t transaction = 0;

  bool operator==(const Version&) const = default;
};

// Even ones are plain bytes, with a pointer to a version that moves about. Odd ones are columns that hold
// only the rows of their last transaction.
class Register {
 public:
  using Number = std::uint32_t;

  Register(Number number, Domain domain) : number(number), domain(std::move(domain)) {}
  static std::string name(Number number) { return "register" + std::to_string(number); }

  bool is_plain() const { return number % 2 == 0; }
  // These fail with Errc::corrupt if the register is half changed.
  Result<Version> read(Guard& guard) const;
  Result<Version> read_unlocked(Deadline deadline) const;
  Result<> add_write(Transaction& transaction, Guard& guard, Version next) const;
  // With plain writes, sets or clears a word that no owner leaves set, unless it leaves the domain dirty.
  static Result<> scribble(Guard& guard, std::uint64_t word);

  const Number number;
  const Domain domain;
};

class RegisterBook {
 public:
  explicit RegisterBook(Checker& checker) : checker_(checker) {}

  // `counts` has what each of its registers will hold.
  std::uint64_t begin(std::map<Register::Number, std::uint64_t> counts);
  void acknowledge(std::uint64_t transaction, Outcome outcome);

  // A read that starts now must find at least this count.
  std::uint64_t known_count(Register::Number number) { return histories_[number].size(); }
  void observe(Register::Number number, Version found, std::uint64_t known_count);

 private:
  struct Attempt {
    std::map<Register::Number, std::uint64_t> counts;
    Outcome outcome = Outcome::unknown;
  };

  void commit(std::uint64_t transaction);

  Checker& checker_;
  std::vector<Attempt> attempts_{1};
  std::map<Register::Number, std::vector<std::uint64_t>> histories_;  // Of committed transactions.
};

}  // namespace fablock::sim
