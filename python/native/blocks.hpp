// Whom the guards of an `async with` block fence. A context variable lists the blocks that a task is in, so
// tasks and asyncio.to_thread() calls inherit them. Everything here needs the interpreter's lock, unless it
// says otherwise.
#pragma once

#include <pybind11/pybind11.h>

#include "fablock/table.hpp"
#include "table/caller_guards.hpp"
#include "table/pins.hpp"

namespace fablock::python {

namespace py = pybind11;

class Block {
 public:
  // What the tasks inside the block have of it. They may outlive it.
  class Fence {
   public:
    // For any thread, once the guards have been unlocked. Without this the tasks stay fenced for good.
    void lift();

   private:
    friend Block;

    bool may_refuse() const { return open_ || stands_; }

    const detail::Caller::Pointer keeper_ = std::make_shared<detail::Caller>();
    detail::Borrowers counts_;
    bool open_ = true;
    std::atomic<bool> stands_ = false;
  };

  Block() = default;
  Block(const Block&) = delete;
  ~Block() { fence_->open_ = false; }

  // The callers that keep the guards of the present context's blocks.
  static std::vector<detail::Caller::Pointer> keepers();
  // This one keeps the guards of all of this thread's blocks. It fences what no task has started, since
  // nothing says whose work that is.
  static const detail::Caller::Pointer& keeper_of_strays();
  // From now on it fences the tasks of that context too.
  static void add_stray(py::handle context);

  // Tasks that the present one starts are inside the block, from now until leave().
  void enter();
  void leave();

  // The present caller is the guard's holder, who must not wait for it.
  void keep(Guard& guard);
  // Lets the holder wait after all. With `only_own`, only if it is the present caller. False if it could.
  bool unpin(bool only_own);

  const std::shared_ptr<Fence>& fence() const { return fence_; }

 private:
  static const std::shared_ptr<Fence>& strays_fence();
  static void join(const std::shared_ptr<Fence>& fence);

  const std::shared_ptr<Fence> fence_ = std::make_shared<Fence>();
  std::vector<py::weakref> entered_in_;
  std::vector<std::shared_ptr<detail::Pin>> pins_;
};

}  // namespace fablock::python
