// What the parts of the module share: its classes, its rows and its errors.
#pragma once

#include <pybind11/pybind11.h>
#include <pybind11/stl.h>

#include <memory>
#include <mutex>

#include "fablock/consumer.hpp"
#include "fablock/dataset.hpp"
#include "fablock/raw.hpp"
#include "fablock/source.hpp"
#include "fablock/submit.hpp"
#include "interpreter.hpp"

namespace fablock::python {

// Passing the interpreter's lock to another thread and getting it back takes longer than a small access to
// memory. So these are tried without giving it up, in a form that cannot wait.
inline constexpr std::size_t kQuickBytes = 16 << 10;
bool is_quick(const Domain& domain, std::size_t bytes = 0);
bool is_quick(const Guard& guard, std::size_t bytes = 0);

// Dropping the last handle of a peer makes it leave, which may wait for a word server, or watch a silent
// holder.
struct DeleteUnlocked {
  void operator()(const auto* handle) const {
    const HandlersUnderALibrary handlers;
    const Unlocked unlocked;
    delete handle;
  }
};
template <class Handle>
using HandleClass = py::class_<Handle, std::unique_ptr<Handle, DeleteUnlocked>>;

// The bytes of an object with the buffer protocol, which no other thread can change. A row that changed
// between its checksum and its store would be committed as a damaged one, so all but `bytes` are copied.
// It refuses an object whose bytes are not its values, such as an array of pointers.
class Buffer {
 public:
  // A refusal names the `column`, if it is a value of one.
  explicit Buffer(py::handle object, std::string_view column = {});

  Bytes bytes() const { return bytes_; }

 private:
  py::bytes owner_;
  Bytes bytes_;
};

class Buffers {
 public:
  explicit Buffers(const std::vector<py::object>& objects);

  std::span<const Bytes> bytes() const { return bytes_; }
  std::size_t size() const { return size_; }

 private:
  std::vector<Buffer> owners_;
  std::vector<Bytes> bytes_;
  std::size_t size_ = 0;
};

// A str, bytes or os.PathLike.
std::string path_of(py::handle path);

void prepare_exit();
// Has its file closed as the process ends, if it is still open then.
void close_at_exit(const Table& table);

// None of these runs Python code but the exception's own, so a signal cannot get lost in them.
void prepare_errors();
void set_error(std::string_view code, const Error& error);
[[noreturn]] void raise(std::string_view code, const Error& error);
// The exception for a row that was not committed.
py::object exception_for(const Receipt& receipt);
// Raises that, or gives the receipt back.
Receipt committed(Receipt receipt);

class Block;

// The Guard of a Python object. Python can hand it to two threads, or drop it at any point.
class SharedGuard {
 public:
  struct InUse {
    explicit InUse(bool& flag) : flag(flag) { flag = true; }
    ~InUse() { flag = false; }
    bool& flag;
  };

  explicit SharedGuard(Guard guard, bool waited = true) : guard_(std::move(guard)), waited_(waited) {}
  SharedGuard(SharedGuard&&) = default;
  ~SharedGuard();
  // For a blocking lock call. If a task has made it, the tasks that it starts before the unlock are in a
  // Block.
  static SharedGuard from_bare_lock(Guard guard, bool waited = true);

  // Raises if another thread is inside use().
  Guard& get();
  bool in_use() const { return in_use_; }

  // As call(), with the guard as the argument.
  template <class Body>
  auto use(Body&& body) {
    Guard& guard = get();
    const InUse in_use(in_use_);
    return call([&] { return body(guard); });
  }
  // The same for a call that touches no more than so many bytes.
  template <class Body>
  auto use(std::size_t bytes, Body&& body) {
    if (!is_quick(get(), bytes)) return use(body);
    const Acting acting;
    return body(guard_);
  }
  // For a call that uses several guards.
  std::unique_ptr<InUse> reserve() { return get(), std::make_unique<InUse>(in_use_); }
  // For a call after which an unlock may have to wait for other threads.
  Guard& entangle() { return waited_ = true, get(); }
  // After a long queue, an unlock may sleep to let the queue dissolve.
  Result<> unlock();
  // What a watcher of its loss got by unlocking it, for the end of the locker's block. It is given once.
  Result<> take_watchers_outcome() { return std::exchange(watchers_outcome_, {}); }

  std::shared_ptr<Block> block;  // While a task has it in a `with`.

 private:
  void end_bare_block();

  Guard guard_;
  std::shared_ptr<Block> bare_block_;
  Result<> watchers_outcome_;
  bool waited_;
  bool in_use_ = false;  // Guarded by the interpreter's lock.
};

// The argument `under`.
using Under = std::optional<SharedGuard*>;
Column tied(const Column& column, Under guard);
std::vector<Column> tied(std::vector<Column> columns, Under guard);

// Tells a peer from every other, even one that has taken its address, but does not keep it open.
struct PeerName {
  explicit PeerName(const Domain& domain);

  bool operator==(const PeerName& other) const {
    return !peer.owner_before(other.peer) && !other.peer.owner_before(peer);
  }

  std::weak_ptr<detail::Peer> peer;
  std::size_t hash = std::hash<std::shared_ptr<detail::Peer>>()(peer.lock());
};

struct SharedSubmission {
  Submission submission;
  PeerName peer;             // For an event loop to listen to.
  bool used_stream = false;  // The same call would find no rows.
};

struct SharedReceipts {
  explicit SharedReceipts(const Table& table) : receipts(table) {}

  Receipts receipts;
  std::mutex mutex;
  std::vector<TaggedReceipt> taken;
};

struct SharedFollower {
  Follower follower;
};

using Starts = std::map<std::string, std::uint64_t>;
// The commit of those cursors, or else of what has been read by now, whenever it is made.
std::function<Result<>(Deadline)> commit_of(const Consumer& consumer, const std::optional<Starts>& cursors);

py::dict offsets_by_name(const std::vector<SourceInfo>& sources);

class Bell;
class Errand;
class SharedMoment;
class SharedTransaction;
class LossWatch;

template <class T, class... Classes>
concept one_of = (std::same_as<T, Classes> || ...);
template <class T>
concept bound = one_of<T, Table, Domain, SharedGuard, Column, ColumnReader, Receipt, Rows, SharedSubmission,
                       SharedReceipts, DomainReader, SharedMoment, SharedTransaction, Errand, LossWatch,
                       std::stop_source, Dataset, DatasetReader, Snapshot, PeerName, FlushMark, SharedCaller,
                       Block, Bell, SharedFollower, Consumer, Column::Source, Dataset::Source>;

void bind_callers(py::module_& module);
void bind_blocks(py::module_& module);
void bind_table(py::module_& module);
py::class_<SharedGuard> bind_guard(py::module_& module);
HandleClass<Column> bind_column(py::module_& module, py::class_<SharedGuard>& guard);
void bind_leader(py::module_& module, py::class_<SharedGuard>& guard, HandleClass<Column>& column);
void bind_raw(py::module_& module, py::class_<SharedGuard>& guard);
void bind_errand(py::module_& module);
void bind_submit(py::module_& module, HandleClass<Column>& column);
void bind_dataset(py::module_& module);
void bind_source(py::module_& module);
void bind_follow(py::module_& module);

}  // namespace fablock::python

// pybind11 would hand a method a null pointer for None, and raw memory for an object that only __new__ has
// made.
template <fablock::python::bound T>
class pybind11::detail::type_caster<T> : public type_caster_base<T> {
 public:
  bool load(handle source, bool convert) {
    return isinstance<T>(source) &&
           reinterpret_cast<instance*>(source.ptr())->get_value_and_holder(this->typeinfo).value_ptr() !=
               nullptr &&
           type_caster_base<T>::load(source, convert);
  }
};
