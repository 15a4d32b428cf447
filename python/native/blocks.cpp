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

void Block::add_stray(py::handle context) {
  run_in(context, [] { join(strays_fence()); });
}

void Block::join(const std::shared_ptr<Fence>& fence) {
  Fences joined = present_fences();
  std::erase_if(joined, [&](const auto& other) { return other == fence || !other->may_refuse(); });
  joined.push_back(fence);
  fences().set(std::move(joined));
}

void Block::enter() {
  join(fence_);
  entered_in_.emplace_back(present_context());
}

void Block::leave() {
  for (const py::weakref& known : std::exchange(entered_in_, {})) {
    const py::object context = known();
    if (context.is_none()) continue;
    run_in(context, [&] {
      Fences left = present_fences();
      if (std::erase(left, fence_) != 0) fences().set(std::move(left));
    });
  }
}

void Block::keep(Guard& guard) {
  pins_.push_back(detail::Access::pin_to_caller(guard));
  {
    const Acting strays({keeper_of_strays()});
    detail::Access::use(guard);
  }
  const Acting keeper({fence_->keeper_});
  const detail::Holding& holding = *detail::Access::holding(guard);
  fence_->counts_.add_present_caller(holding.peer(), holding.tenure());
  fence_->stands_ = true;
}

bool Block::unpin(bool only_own) {
  const std::uint64_t present = only_own ? SharedCaller::present().pointer->serial : 0;
  bool any = false;
  for (const auto& pin : pins_) {
    if (!only_own || pin->caller == present) any |= pin->held.exchange(false);
  }
  return any;
}

void bind_blocks(py::module_& module) {
  using namespace py::literals;

  py::class_<Block>(module, "Block")
      .def(py::init())
      .def("enter", &Block::enter)
      .def("leave", &Block::leave)
      .def("unpin", &Block::unpin, py::kw_only(), "only_own"_a = false);
  module.def("add_stray", Block::add_stray);
  module.def("is_fenced", [](py::handle context) {
    bool fenced = false;
    run_in(context, [&] { fenced = !Block::keepers().empty(); });
    return fenced;
  });
}

}  // namespace fablock::python
