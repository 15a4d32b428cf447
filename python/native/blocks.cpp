#include "blocks.hpp"

#include "calls.hpp"
#include "platform/system.hpp"
#include "table/open_domain.hpp"
#include "variable.hpp"

namespace fablock::python {
namespace {

using Fences = std::vector<std::shared_ptr<Block::Fence>>;

const Variable<Fences>& fences() {
  static const Variable<Fences> variable("fablock.blocks");
  return variable;
}

Fences present_fences() {
  const Fences* const known = fences().get();
  return known != nullptr ? *known : Fences();
}

// It does nothing in a context that is in use further up the stack, or by another thread.
void run_in(py::handle context, const std::function<void()>& body) {
  if (context.is(present_context())) return body();
  if (PyContext_Enter(context.ptr()) != 0) return PyErr_Clear();
  const std::unique_ptr<PyObject, int (*)(PyObject*)> entered(context.ptr(), PyContext_Exit);
  body();
}

}  // namespace

void Block::Fence::lift() {
  counts_.clear();
  stands_ = false;
}

bool Block::Fence::is_among(const Domains& won) const {
  const auto is_won = [&](const auto& domain) { return std::ranges::count(won, domain) != 0; };
  return !domains_.empty() && std::ranges::all_of(domains_, is_won);
}

void Block::Fence::hand_pins(const detail::Caller& from, const detail::Caller& to) const {
  for (const auto& pin : pins_) {
    if (pin->caller == from.serial) pin->caller = to.serial;
  }
}

std::vector<detail::Caller::Pointer> Block::keepers() {
  std::vector<detail::Caller::Pointer> found;
  for (const auto& fence : present_fences()) {
    if (fence->may_refuse()) found.push_back(fence->keeper_);
  }
  return found;
}

const std::shared_ptr<Block::Fence>& Block::strays_fence() {
  struct Strays {
    std::shared_ptr<Fence> fence = std::make_shared<Fence>();
  };
  return detail::system_platform().locals().get<Strays>().fence;
}

const detail::Caller::Pointer& Block::keeper_of_strays() { return strays_fence()->keeper_; }

bool Block::is_inside_any() {
  return std::ranges::any_of(keepers(), [](const auto& keeper) { return keeper != keeper_of_strays(); });
}

bool Block::is_inside_those_of(py::handle context) {
  Fences theirs;
  run_in(context, [&] { theirs = present_fences(); });
  std::erase_if(theirs, [](const auto& fence) { return !fence->stands_; });
  const Fences own = present_fences();
  const auto is_own = [&](const auto& fence) { return std::ranges::count(own, fence) != 0; };
  return !theirs.empty() && std::ranges::all_of(theirs, is_own);
}

void Block::add_stray(py::handle context) {
  run_in(context, [] {
    Fences kept = present_fences();
    std::erase_if(kept, [](const auto& fence) { return !fence->open_ || fence == strays_fence(); });
    kept.push_back(strays_fence());
    fences().set(std::move(kept));
  });
}

void Block::enter() {
  Fences joined = present_fences();
  std::erase_if(joined, [&](const auto& other) { return other == fence_ || !other->may_refuse(); });
  joined.push_back(fence_);
  fences().set(std::move(joined));
  entered_in_.emplace_back(present_context());
}

void Block::leave() {
  shed([&](const Fence& fence) { return &fence == fence_.get(); });
  entered_in_.clear();
  fence_->open_ = false;
}

void Block::shed_here(const std::function<bool(const Fence&)>& chosen) {
  Fences left = present_fences();
  for (const auto& fence : left) {
    const detail::Caller::Pointer before =
        chosen(*fence) && fence->stands_ ? step_outside(fence->keeper_) : nullptr;
    if (!before) continue;
    for (const auto& other : left) other->hand_pins(*before, *SharedCaller::present().pointer);
  }
  if (std::erase_if(left, [&](const auto& fence) { return chosen(*fence); }) != 0)
    fences().set(std::move(left));
}

void Block::shed(const std::function<bool(const Fence&)>& chosen) const {
  for (const py::weakref& known : entered_in_) {
    if (const py::object context = known(); !context.is_none()) run_in(context, [&] { shed_here(chosen); });
  }
}

void Block::shed_for(std::span<const Guard> won) {
  if (!present_context() || fences().get() == nullptr) return;
  Domains domains;
  for (const Guard& guard : won) {
    const detail::Holding& holding = *detail::Access::holding(guard);
    domains.emplace_back(&holding.peer(), holding.entry().name);
  }
  // Inside the lost block itself a win may be only a probe, and its later work has won nothing.
  shed_here([&](const Fence& fence) { return !fence.open_ && fence.is_among(domains); });
}

void Block::keep(Guard& guard) {
  const detail::Holding& holding = *detail::Access::holding(guard);
  fence_->domains_.emplace_back(&holding.peer(), holding.entry().name);
  shed([&](const Fence& fence) { return &fence != fence_.get() && fence.is_among(fence_->domains_); });
  const Acting holder;
  detail::Access::use(guard);
  fence_->pins_.push_back(detail::Access::pin_to_caller(guard));
  {
    const Acting strays({keeper_of_strays()});
    detail::Access::use(guard);
  }
  const Acting keeper({fence_->keeper_});
  fence_->counts_.add_present_caller(holding.peer(), holding.tenure());
  fence_->stands_ = true;
}

bool Block::unpin() {
  const std::uint64_t present = SharedCaller::present().pointer->serial;
  bool any = false;
  for (const auto& pin : fence_->pins_) {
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
  module.def("is_in_blocks_of", Block::is_inside_those_of);
  module.def("add_stray", Block::add_stray);
  module.def("is_in_a_block", [](py::handle context) {
    bool inside = false;
    run_in(context, [&] { inside = Block::is_inside_any(); });
    return inside;
  });
}

}  // namespace fablock::python
