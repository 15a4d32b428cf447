#include "calls.hpp"

#include "blocks.hpp"

#include "platform/fail.hpp"
#include "table/open_domain.hpp"

namespace fablock::python {
namespace {

py::handle errors_module;
py::handle fspath;
py::handle ctype_holds_pointers;

// In the struct module's notation, where a field's name stands between colons and Z also starts a complex
// number.
bool describes_pointers(std::string_view format) {
  bool in_name = false;
  for (std::size_t at = 0; at < format.size(); ++at) {
    in_name ^= format[at] == ':';
    const bool complex = format[at] == 'Z' && format.substr(at + 1, 1).find_first_of("efdg") == 0;
    if (!in_name && !complex && std::string_view("OPXzZ&").find(format[at]) != std::string_view::npos)
      return true;
  }
  return false;
}

bool descends_from(PyObject* object, std::string_view type) {
  for (const py::handle base : py::handle(Py_TYPE(object)->tp_mro)) {
    if (reinterpret_cast<PyTypeObject*>(base.ptr())->tp_name == type) return true;
  }
  return false;
}

bool hides_pointers(PyObject* object) {
  return descends_from(object, "_ctypes._CData") &&
         call_python(ctype_holds_pointers, py::make_tuple(py::type::handle_of(object))).cast<bool>();
}

py::bytes frozen(py::handle object, std::string_view column) {
  if (PyBytes_CheckExact(object.ptr())) return py::reinterpret_borrow<py::bytes>(object);
  const auto refusal = [&](const auto&... words) {
    return py::type_error(
        detail::text(column.empty() ? "" : detail::text("in column '", column, "', "), words...));
  };
  const std::string_view type = Py_TYPE(object.ptr())->tp_name;
  if (PyObject_CheckBuffer(object.ptr()) == 0) throw refusal("a bytes-like object is required, not ", type);
  const py::object view = checked(PyMemoryView_FromObject(object.ptr()));
  const Py_buffer& buffer = *PyMemoryView_GET_BUFFER(view.ptr());
  // NumPy's class, whose subclasses stand for one masked element and for one row of a masked table.
  if (buffer.obj != nullptr && descends_from(buffer.obj, "MaskedArray"))
    throw refusal("a masked array's bytes leave out its mask: store filled()");
  if (describes_pointers(buffer.format) || (buffer.obj != nullptr && hides_pointers(buffer.obj))) {
    throw refusal("this ", type, " holds pointers (its format is '", buffer.format,
                  "'), which mean nothing to a reader: store the values");
  }
  return checked(PyBytes_FromObject(view.ptr()));
}

// "table_full" stands for TableFull.
py::object error_class(std::string_view code) {
  std::string name;
  for (char before = '_'; const char letter : code) {
    if (letter != '_') name += before == '_' ? static_cast<char>(std::toupper(letter)) : letter;
    before = letter;
  }
  return errors_module.attr(name.c_str());
}

// A message may quote a path or a name that is not UTF-8.
py::object message_of(const Error& error) {
  const std::string_view text = error.what();
  return checked(PyUnicode_DecodeUTF8(text.data(), std::ssize(text), "backslashreplace"));
}

py::object exception_for(std::string_view code, const Error& error) {
  py::object exception = error_class(code)(message_of(error));
  exception.attr("transient") = error.transient();
  return exception;
}

}  // namespace

bool is_quick(const Domain& domain, std::size_t bytes) {
  return bytes <= kQuickBytes && !detail::Access::open(domain)->peer().pool().costs().network;
}

bool is_quick(const Guard& guard, std::size_t bytes) {
  detail::Holding* const holding = detail::Access::holding(guard);
  // To finish a dead owner's commit, a call may have to wait for the catalogue.
  return bytes <= kQuickBytes && holding != nullptr && !holding->peer().pool().costs().network &&
         detail::phase_of(holding->hold().grant().cargo) < detail::Phase::promising && !holding->is_hushed();
}

Buffer::Buffer(py::handle object, std::string_view column)
    : owner_(frozen(object, column)), bytes_(std::as_bytes(std::span(std::string_view(owner_)))) {}

Buffers::Buffers(const std::vector<py::object>& objects) : owners_(objects.begin(), objects.end()) {
  for (const Buffer& buffer : owners_) {
    bytes_.push_back(buffer.bytes());
    size_ += buffer.bytes().size();
  }
}

std::string path_of(py::handle path) {
  const py::object plain = call_python(fspath, py::make_tuple(path));
  PyObject* bytes = nullptr;
  if (PyUnicode_FSConverter(plain.ptr(), static_cast<void*>(&bytes)) == 0) throw py::error_already_set();
  return py::reinterpret_steal<py::bytes>(bytes);
}

void prepare_errors() {
  errors_module = py::module_::import("fablock.errors").release();
  fspath = py::object(py::module_::import("os").attr("fspath")).release();
  ctype_holds_pointers =
      py::object(py::module_::import("fablock._ctypes_rows").attr("holds_pointers")).release();
}

void set_error(std::string_view code, const Error& error) {
  PyErr_SetObject(error_class(code).ptr(), exception_for(code, error).ptr());
}

void raise(std::string_view code, const Error& error) {
  set_error(code, error);
  throw py::error_already_set();
}

py::object exception_for(const Receipt& receipt) {
  const Error& error = receipt.error.value();
  if (receipt.outcome != Outcome::unknown) return exception_for(name(error.code()), error);
  return call_python(error_class("unknown_outcome"),
                     py::make_tuple(message_of(error), receipt.token.to_string()));
}

Receipt committed(Receipt receipt) {
  if (receipt) return receipt;
  const py::object exception = exception_for(receipt);
  PyErr_SetObject(py::type::of(exception).ptr(), exception.ptr());
  throw py::error_already_set();
}

// Nothing says that the section of a guard that was never unlocked came to its end.
// A revocation takes all of a table's guards, so a task that has very many needs no block for each.
SharedGuard SharedGuard::from_bare_lock(Guard guard, bool waited) {
  constexpr std::size_t kMostBlocks = 16;
  SharedGuard shared(std::move(guard), waited);
  if (!is_in_a_loop() || Block::count_open() >= kMostBlocks) return shared;
  shared.bare_block_ = std::make_shared<Block>();
  shared.bare_block_->bind_only_until_next_lock();
  shared.bare_block_->enter();
  shared.bare_block_->keep(shared.guard_);
  return shared;
}

Result<> SharedGuard::unlock() {
  if (bare_block_) end_bare_block();
  Result<> unlocked = waited_ ? use(std::mem_fn(&Guard::unlock)) : use(0, std::mem_fn(&Guard::unlock));
  watchers_outcome_ = detail::Access::is_stub(guard_) ? unlocked : Result<>();
  return unlocked;
}

void SharedGuard::end_bare_block() { std::exchange(bare_block_, nullptr)->leave(); }

SharedGuard::~SharedGuard() {
  if (bare_block_) {
    const py::error_scope raised;
    try {
      end_bare_block();
    } catch (const std::exception&) {
      // Its task then stays in the block, which can only refuse too much.
    }
  }
  if (!guard_.held()) return;
  guard_.mark_dirty();
  const Unlocked unlocked;
  const Guard dropped = std::move(guard_);
}

PeerName::PeerName(const Domain& domain) : peer(detail::Access::open(domain)->peer().weak_from_this()) {}

Guard& SharedGuard::get() {
  if (in_use_) throw std::runtime_error("another thread is using this guard");
  return guard_;
}

}  // namespace fablock::python
