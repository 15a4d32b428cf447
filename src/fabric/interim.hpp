// Where a region is opened by path, complete() and secure() ask the kernel whether the path still leads to
// its file. An answer to a caller needs that once, after its last write. Each of them asks unless it is
// marked as an interim step, so a call that forgets this file is only slower.
#pragma once

#include <utility>

#include "fabric/fabric.hpp"

namespace fablock::detail {

// Marks the next complete() or secure() in its scope. Another must follow before any grant or receipt.
class InterimStep {
 public:
  // During a wait for a network the thread runs other tasks, which may use a file.
  explicit InterimStep(const Costs& costs, bool applies = true) { marked_ = applies && !costs.network; }
  InterimStep(const InterimStep&) = delete;
  ~InterimStep() { marked_ = false; }

  // For the back end. It is true once for each mark.
  static bool take() { return std::exchange(marked_, false); }

 private:
  static inline thread_local constinit bool marked_ = false;
};

// For a thread that gives out no grant or receipt. While it lives, that thread's complete() does not wait for
// the WriteWitness. Whoever answers next waits for those writes too.
class AnswersNobody {
 public:
  AnswersNobody() { applies_ = true; }
  AnswersNobody(const AnswersNobody&) = delete;
  ~AnswersNobody() { applies_ = false; }

  static bool applies() { return applies_; }

 private:
  static inline thread_local constinit bool applies_ = false;
};

}  // namespace fablock::detail
