// The `with` blocks that a task is in, or was started in. One context variable lists them, so tasks and
// asyncio.to_thread() calls inherit it. While a block's guards are open they fence the whole process, as
// table/fence.hpp says. This only keeps a task refused that outlives a block which was lost. Everything here
// needs the interpreter's lock.
#pragma once

#include <pybind11/pybind11.h>

#include "table/fence.hpp"
#include "table/pins.hpp"

namespace fablock::python {

namespace py = pybind11;

class Block {
 public:
  // What the tasks inside the block have of it. They may outlive it.
  struct Locks {
    std::vector<detail::GuardId> guards;
    std::vector<std::shared_ptr<detail::Pin>> pins;
    bool ended = false;
  };

  Block() = default;
  Block(const Block&) = delete;
  ~Block() { locks_->ended = true; }

  // Those of the present context's blocks.
  static std::vector<detail::GuardId> lost_guards();
  static std::size_t count_open();
  // Calls `check` for the task of that context. Unless `with_every_block`, the present task must have been
  // started in a block of that task's, and the blocks that it has entered since pin nothing meanwhile.
  static void ask_awaiter(py::handle context, py::handle check, bool with_every_block);

  // Tasks that the present one starts are inside the block, from now until leave().
  void enter();
  void leave();
  // For a bare lock, where no statement says which tasks work for it. As with threads, they are all freed by
  // the first lock of that region that the present task gets after leave(). That task is one of them if
  // another calls leave().
  void bind_only_until_next_lock();

  // For a guard that the block will unlock.
  void keep(const Guard& guard);
  // The present caller is the guard's holder, who must not wait for it.
  void pin(Guard& guard);
  // Lets the holder wait after all, if it is the present caller. False if that changes nothing.
  bool unpin();

 private:
  // In each context that has entered this block, drops the blocks that `chosen` picks.
  void drop_where_entered(const std::function<bool(const Locks&)>& chosen) const;

  const std::shared_ptr<Locks> locks_ = std::make_shared<Locks>();
  std::vector<py::weakref> entered_in_;
  std::weak_ptr<detail::Caller> freed_by_;
};

}  // namespace fablock::python
