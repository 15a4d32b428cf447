#include "blocks.hpp"

#include "calls.hpp"
#include "platform/system.hpp"
#include "table/open_domain.hpp"
#include "variable.hpp"

namespace fablock::python {
namespace {

using Blocks = std::vector<std::shared_ptr<Block::Locks>>;

// Those that a caller's next lock will free.
struct EndedBareLocks : Blocks {};

const Variable<Blocks>& blocks() {
  static const Variable<Blocks> variable("fablock.blocks");
  return variable;
}

Blocks present_blocks() {
  const Blocks* const known = blocks().get();
  return known != nullptr ? *known : Blocks();
}

bool has_been_unlocked(const Block::Locks& block) {
  return !block.guards.empty() && std::ranges::none_of(block.guards, [](const detail::GuardId& guard) {
    return guard.life->is_open(guard) || guard.life->has_lost(guard.number);
  });
}

// While it exists, those of the present caller's pins are nobody's.
class HiddenPins {
 public:
  explicit HiddenPins(std::vector<std::shared_ptr<detail::Pin>> pins) : pins_(std::move(pins)) {
    std::erase_if(pins_, [&](const auto& pin) { return pin->caller != caller_; });
    for (const auto& pin : pins_) pin->caller = 0;
  }
  HiddenPins(const HiddenPins&) = delete;
  ~HiddenPins() {
    for (const auto& pin : pins_) pin->caller = caller_;
  }

 private:
  const std::uint64_t caller_ = present_caller()->serial;
  std::vector<std::shared_ptr<detail::Pin>> pins_;
};

// It does nothing in a context that is in use further up the stack, or by another thread.
void run_in(py::handle context, const std::function<void()>& body) {
  if (context.is(present_context())) return body();
  if (PyContext_Enter(context.ptr()) != 0) return PyErr_Clear();
  const std::unique_ptr<PyObject, int (*)(PyObject*)> entered(context.ptr(), PyContext_Exit);
  body();
}

}  // namespace

std::vector<detail::GuardId> Block::lost_guards() {
  const Blocks* const known = blocks().get();
  if (known == nullptr) return {};
  std::vector<detail::GuardId> lost;
  for (const auto& block : *known) {
    std::ranges::copy_if(block->guards, std::back_inserter(lost),
                         [](const detail::GuardId& guard) { return guard.life->has_lost(guard.number); });
  }
  return lost;
}

std::size_t Block::count_open() {
  return std::ranges::count_if(present_blocks(), [](const auto& block) { return !block->ended; });
}

void Block::ask_awaiter(py::handle context, py::handle check, bool with_every_block) {
  if (with_every_block) return run_in(context, [&] { call_python(check); });
  const Blocks own = present_blocks();
  run_in(context, [&] {
    bool is_inside = false;
    std::vector<std::shared_ptr<detail::Pin>> later;
    for (const auto& block : present_blocks()) {
      const bool is_own = std::ranges::count(own, block) != 0;
      is_inside |= is_own && !block->pins.empty() && !has_been_unlocked(*block);
      if (!is_own) later.insert(later.end(), block->pins.begin(), block->pins.end());
    }
    if (!is_inside) return;
    const HiddenPins hidden(std::move(later));
    call_python(check);
  });
}

void Block::enter() {
  Blocks joined = present_blocks();
  std::erase_if(joined, [&](const auto& other) {
    return other == locks_ || has_been_unlocked(*other) || (other->ended && other->guards.empty());
  });
  joined.push_back(locks_);
  blocks().set(std::move(joined));
  entered_in_.emplace_back(present_context());
}

void Block::leave() {
  const detail::Caller::Pointer locker = freed_by_.lock();
  if (!locker || locker == present_caller())
    drop_where_entered([&](const Locks& block) { return &block == locks_.get(); });
  entered_in_.clear();
  locks_->ended = true;
  if (locker) locker->get<EndedBareLocks>().push_back(locks_);
}

void Block::bind_only_until_next_lock() { freed_by_ = present_caller(); }

void Block::drop_where_entered(const std::function<bool(const Locks&)>& chosen) const {
  const auto drop = [&] {
    Blocks left = present_blocks();
    if (std::erase_if(left, [&](const auto& block) { return chosen(*block); }) != 0)
      blocks().set(std::move(left));
  };
  for (const py::weakref& known : entered_in_) {
    if (const py::object context = known(); !context.is_none()) run_in(context, drop);
  }
}

// A block replaces the ended ones whose domains it has won again, or each term would add one to the list.
void Block::keep(const Guard& guard) {
  const detail::GuardId* const open = detail::Access::open_guard(guard);
  if (open == nullptr) return;
  locks_->guards.push_back(*open);
  std::erase_if(present_caller()->get<EndedBareLocks>(), [&](const auto& ended) {
    std::erase_if(ended->guards, [&](const detail::GuardId& old) {
      return old.life->process == open->life->process || !old.life->has_lost(old.number);
    });
    return ended->guards.empty();
  });
  const auto is_won_again = [&](const detail::GuardId& old) {
    return std::ranges::any_of(locks_->guards, [&](const detail::GuardId& own) {
      return own.life->process == old.life->process && own.domain == old.domain;
    });
  };
  drop_where_entered(
      [&](const Locks& block) { return block.ended && std::ranges::all_of(block.guards, is_won_again); });
}

void Block::pin(Guard& guard) {
  const Acting holder;
  locks_->pins.push_back(detail::Access::pin_to_caller(guard));
}

bool Block::unpin() {
  const std::uint64_t present = present_caller()->serial;
  bool any = false;
  for (const auto& pin : locks_->pins) {
    if (pin->caller == present) any |= pin->held.exchange(false);
  }
  return any;
}

void bind_blocks(py::module_& module) {
  py::class_<Block>(module, "Block")
      .def(py::init())
      .def("enter", &Block::enter)
      .def("leave", &Block::leave)
      .def("unpin", &Block::unpin);
  module.def("ask_awaiter", Block::ask_awaiter);
}

}  // namespace fablock::python
