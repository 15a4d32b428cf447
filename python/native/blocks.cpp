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

// A domain that the task has locked, and that a block around it once held.
struct Win {
  std::shared_ptr<Block::Fence> fence;
  std::string domain;
  std::shared_ptr<detail::GuardCount> count;  // Of that guard alone.
};

const Variable<std::vector<Win>>& wins() {
  static const Variable<std::vector<Win>> variable("fablock.wins");
  return variable;
}

std::shared_ptr<detail::GuardCount> count_alone(const Guard& guard) {
  const Acting witness({std::make_shared<detail::Caller>()});
  return detail::earliest_guards(detail::Access::use(guard)->peer());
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
  const std::uint64_t caller_ = SharedCaller::present().pointer->serial;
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

void Block::Fence::lift() {
  counts_.clear();
  stands_ = false;
}

void Block::Fence::reprieve_strays() const {
  std::ranges::for_each(sections_, &detail::Section::note_unlocked);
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

void Block::ask_awaiter(py::handle context, py::handle check) {
  const Fences own = present_fences();
  run_in(context, [&] {
    bool is_inside = false;
    std::vector<std::shared_ptr<detail::Pin>> later;
    for (const auto& fence : present_fences()) {
      const bool is_own = std::ranges::count(own, fence) != 0;
      is_inside |= is_own && fence->stands_;
      if (!is_own) later.insert(later.end(), fence->pins_.begin(), fence->pins_.end());
    }
    if (!is_inside) return;
    const HiddenPins hidden(std::move(later));
    call_python(check);
  });
}

void Block::add_stray(py::handle context) {
  run_in(context, [] {
    Fences kept = present_fences();
    std::erase_if(kept, [](const auto& fence) { return !fence->open_ || fence == strays_fence(); });
    kept.push_back(strays_fence());
    fences().set(std::move(kept));
  });
}

void Block::add_server() {
  Fences joined = present_fences();
  if (std::ranges::count(joined, strays_fence()) != 0) return;
  joined.push_back(strays_fence());
  fences().set(std::move(joined));
}

void Block::enter() {
  Fences joined = present_fences();
  std::erase_if(joined, [&](const auto& other) { return other == fence_ || !other->may_refuse(); });
  joined.push_back(fence_);
  fences().set(std::move(joined));
  entered_in_.emplace_back(present_context());
}

void Block::leave() {
  where_entered([&] { shed([&](const Fence& fence) { return &fence == fence_.get(); }); });
  entered_in_.clear();
  fence_->open_ = false;
}

void Block::shed(const std::function<bool(const Fence&)>& chosen) {
  Fences left = present_fences();
  for (const auto& fence : left) {
    const detail::Caller::Pointer before =
        chosen(*fence) && fence->stands_ ? step_outside(fence->keeper_) : nullptr;
    if (before) detail::hand_pins(detail::system_platform(), *before, *SharedCaller::present().pointer);
  }
  if (std::erase_if(left, [&](const auto& fence) { return chosen(*fence); }) != 0)
    fences().set(std::move(left));
}

void Block::where_entered(const std::function<void()>& body) const {
  for (const py::weakref& known : entered_in_) {
    if (const py::object context = known(); !context.is_none()) run_in(context, body);
  }
}

void Block::note_win(const Guard& guard, const std::function<bool(const Fence&)>& eligible) {
  const detail::Holding& holding = *detail::Access::holding(guard);
  const std::pair<const detail::Peer*, std::string> domain(&holding.peer(), holding.entry().name);
  Fences lost = present_fences();
  std::erase_if(lost, [&](const auto& fence) {
    return !eligible(*fence) || std::ranges::count(fence->domains_, domain) == 0;
  });
  if (lost.empty()) return;
  std::vector<Win> held = wins().get() != nullptr ? *wins().get() : std::vector<Win>();
  std::erase_if(held, [](const Win& win) { return win.count->held == 0; });
  for (const auto& fence : lost) held.push_back({fence, domain.second, count_alone(guard)});
  wins().set(held);
  shed([&](const Fence& fence) {
    const auto is_held = [&](const auto& wanted) {
      return std::ranges::any_of(held, [&](const Win& win) {
        return win.fence.get() == &fence && win.domain == wanted.second &&
               win.count->tenure == holding.tenure().serial;
      });
    };
    return !fence.domains_.empty() && std::ranges::all_of(fence.domains_, is_held);
  });
}

void Block::shed_for(std::span<const Guard> won) {
  if (!present_context() || fences().get() == nullptr) return;
  // Inside the lost block itself a win may be only a probe, and its later work has won nothing.
  for (const Guard& guard : won) note_win(guard, [](const Fence& fence) { return !fence.open_; });
}

void Block::keep(Guard& guard) {
  const detail::Holding& holding = *detail::Access::holding(guard);
  fence_->domains_.emplace_back(&holding.peer(), holding.entry().name);
  where_entered([&] { note_win(guard, [&](const Fence& fence) { return &fence != fence_.get(); }); });
  const Acting holder;
  detail::Access::use(guard);
  fence_->pins_.push_back(detail::Access::pin_to_caller(guard));
  {
    const Acting strays({keeper_of_strays()});
    fence_->sections_.emplace_back(holding.peer(), holding.tenure());
    detail::Access::use(guard);
  }
  const Acting keeper({fence_->keeper_});
  detail::Access::use(guard);  // So the unlock hears of what the block's tasks leave in doubt.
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
  module.def("ask_awaiter", Block::ask_awaiter);
  module.def("add_stray", Block::add_stray);
  module.def("add_server", Block::add_server);
  module.def("is_in_a_block", [](py::handle context) {
    bool inside = false;
    run_in(context, [&] { inside = Block::is_inside_any(); });
    return inside;
  });
}

}  // namespace fablock::python
