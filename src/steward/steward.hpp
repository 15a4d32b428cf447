// The holder of an office at work: it commits every sender's rows, in passes that span columns.
#pragma once

#include <stop_token>

#include "lock/office/load.hpp"
#include "lock/office/term.hpp"

namespace fablock::detail {

struct MachineStewards;

// It uses no stripe but its own. Any call throws Errc::revoked once its life has ended.
// After any failure, destroy it and the term: the next holder finishes what is left. Not thread-safe.
class Steward {
 public:
  // It reads where each sender had got to, in a few round trips. The term must outlive it, and so must the
  // machine, if it shares one with other stewards.
  explicit Steward(Term& term, MachineStewards* machine = nullptr);
  Steward(const Steward&) = delete;
  ~Steward();

  // Does a bounded amount of work, and says when there may be more. On memory, one step commits what had been
  // sent for the columns that it holds or finds free.
  Time step();
  // Serves, on a thread or as a task, until it is stopped or has had no parcel for `idle_limit`. Meanwhile it
  // lets go of its columns whenever it has been idle for a while. It leaves the term open.
  void run(const std::stop_token& stop, Duration idle_limit = Duration::max());
  // Lets go of every column, and closes the term. False if the deadline came first. To hand the office over
  // with its columns, call only Term::close().
  bool resign(Time deadline = kNever);

  const StewardCounts& counts() const;
  // The rows of those. Any thread may ask.
  std::uint64_t rows() const;

 private:
  class Work;
  const std::unique_ptr<Work> work_;
};

}  // namespace fablock::detail
