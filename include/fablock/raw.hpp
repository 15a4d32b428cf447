// Plain bytes beyond Guard::read() and write(): changes that are all or nothing, and reads with no lock.
// docs/raw.md is the manual. Guard::write_all() and Domain::peek() are in table.hpp.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "fablock/column.hpp"

namespace fablock {

class DomainReader;

class Transaction;

namespace detail {
DomainReader reader_of(std::shared_ptr<SeatlessDomain> domain);
// Gives the transaction as it was, and leaves it as a commit that has failed does.
Transaction take_steps(Transaction& transaction);
}  // namespace detail

// Writes, appends and truncations in domains whose guards the caller holds. After any crash the next owners,
// and readers with no lock, find all of them or none.
//
// It copies its arguments and touches nothing until commit(), so reads do not see its steps before then. The
// guards must stay where they are, and come from one Table::open call.
class Transaction {
 public:
  // Where writes overlap, the later one counts.
  Transaction& write(Guard& guard, std::uint64_t offset, Bytes bytes);
  // The row must fit before the transaction's truncations.
  Transaction& append(Guard& guard, Bytes row);
  // Drops the rows before that position, which is at most the tail as it was before the transaction.
  Transaction& truncate(Guard& guard, Position position);
  // Changes nothing there. The transaction never lands once another owner has that guard's domain.
  Transaction& under(Guard& guard);

  // Keeps the locks, unless it is cut short, and leaves the transaction empty. The receipt's position, epoch
  // and token are those of the first row. With no row there is no token: lock again, and read what is there.
  // Writes past a domain's Domain::write_limit() fail with Errc::out_of_range.
  // To try again after a failure, add the steps again. With none, that commit gets Errc::invalid_argument.
  Receipt commit();

 private:
  friend Transaction detail::take_steps(Transaction& transaction);

  enum class Kind : std::uint8_t { write, append, truncate, under };
  struct Step {
    Guard* guard;
    Kind kind;
    std::uint64_t at;
    std::size_t size;
  };

  Transaction& add(Guard& guard, Kind kind, std::uint64_t at, Bytes bytes);

  std::vector<Step> steps_;
  std::vector<std::byte> bytes_;  // Those of the steps, end to end.
  bool has_lost_steps_ = false;
};

// Peeks as Domain does, from a process that has no seat. It cannot take the lock, so it fails with
// Errc::timeout if writers are in the way until the deadline. Any number of threads may copy and use it.
class DomainReader {
 public:
  static constexpr std::chrono::seconds kPatience{5};

  static Result<DomainReader> open(const std::string& region, std::string_view name,
                                   const OpenOptions& options = {});

  // As it was when the reader last looked.
  std::uint64_t size() const noexcept;
  Result<Seen> peek(std::span<const Read> reads, Deadline deadline = kPatience) const;
  Result<Seen> peek(const Steps& steps, Deadline deadline = kPatience) const;

 private:
  friend DomainReader detail::reader_of(std::shared_ptr<detail::SeatlessDomain> domain);
  explicit DomainReader(std::shared_ptr<detail::SeatlessDomain> domain) : domain_(std::move(domain)) {}

  std::shared_ptr<detail::SeatlessDomain> domain_;
};

}  // namespace fablock
