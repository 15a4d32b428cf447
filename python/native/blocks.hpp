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
    // For any thread, once the guards have been unlocked. Without this it stands for good.
    void lift();
    // The same, if each unlock was seen to succeed. Strays' rows need not end with its life any more.
    void reprieve_strays() const;

   private:
    friend Block;

    bool may_refuse() const { return open_ || stands_; }

    const detail::Caller::Pointer keeper_ = std::make_shared<detail::Caller>();
    detail::Borrowers counts_;
    std::vector<std::pair<const detail::Peer*, std::string>> domains_;  // Only to be compared.
    std::vector<detail::Section> sections_;
    std::vector<std::shared_ptr<detail::Pin>> pins_;
    bool open_ = true;
    std::atomic<bool> stands_ = false;
  };

  Block() = default;
  Block(const Block&) = delete;
  ~Block() { fence_->open_ = false; }

  // The callers that keep the guards of the present context's blocks.
  static std::vector<detail::Caller::Pointer> keepers();
  static bool is_inside_any();
  // Calls `check` for the task of that context, if the present one was started in a block of that task's. The
  // blocks that it has entered since pin nothing meanwhile.
  static void ask_awaiter(py::handle context, py::handle check);
  // For a blocking call's guards, as keep() does for a block's.
  static void shed_for(std::span<const Guard> won);
  // This one keeps the guards of all of this thread's blocks. It fences what no task has started, since
  // nothing says whose work that is.
  static const detail::Caller::Pointer& keeper_of_strays();
  // From now on it fences the tasks of that context, and no block that has ended does. A callback's context
  // is only from where it was last set up, which may have been in anybody's block.
  static void add_stray(py::handle context);
  // It also fences what the present task starts from now on.
  static void add_server();

  // Tasks that the present one starts are inside the block, from now until leave().
  void enter();
  void leave();

  // The present caller is the guard's holder, who must not wait for it. Once it holds all of a lost block's
  // domains afresh, that one fences it no more.
  void keep(Guard& guard);
  // Lets the holder wait after all, if it is the present caller. False if that changes nothing.
  bool unpin();

  const std::shared_ptr<Fence>& fence() const { return fence_; }

 private:
  static const std::shared_ptr<Fence>& strays_fence();
  static void shed(const std::function<bool(const Fence&)>& chosen);
  // Sheds those of the `eligible` fences whose domains the present task now holds, with that guard.
  static void note_win(const Guard& guard, const std::function<bool(const Fence&)>& eligible);
  // In each context that has entered this block.
  void where_entered(const std::function<void()>& body) const;

  const std::shared_ptr<Fence> fence_ = std::make_shared<Fence>();
  std::vector<py::weakref> entered_in_;
};

}  // namespace fablock::python
