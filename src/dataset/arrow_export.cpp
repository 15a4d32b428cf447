// Handing schemas, batches and scans to another library. A consumer may move a child out and release it later
// than its parent, so each node owns what it points to.
#include <cerrno>

#include "dataset/snapshot.hpp"
#include "dataset/stream.hpp"

namespace fablock {

using namespace detail;

namespace {

// The private data of an ArrowSchema or an ArrowArray.
template <class Node>
struct Owned {
  explicit Owned(std::size_t count) : children(count) {
    for (Node& child : children) pointers.push_back(&child);
  }
  Owned(const Owned&) = delete;
  ~Owned() {
    for (Node& child : children) {
      if (child.release != nullptr) child.release(&child);
    }
  }

  std::vector<Node> children;
  std::vector<Node*> pointers;
};

struct OwnedSchema : Owned<ArrowSchema> {
  using Owned::Owned;

  std::string format = "+s";
  std::string name;
};

struct OwnedArray : Owned<ArrowArray> {
  using Owned::Owned;

  std::shared_ptr<const BatchData> batch;
  std::array<const void*, 3> buffers{};
  std::vector<std::int64_t> large_offsets;
};

struct OwnedStream {
  Schema schema;
  Scan scan;
  Platform& platform;
  AroundRead around;
  std::string error{};
};

template <class Private, class Node>
void release(Node* node) {
  delete static_cast<Private*>(node->private_data);
  node->release = nullptr;
}

// Fills in the fields that every node has.
template <class Private, class Node>
Node adopting(std::unique_ptr<Private> owned, Node node) {
  node.n_children = std::ssize(owned->pointers);
  node.children = owned->pointers.data();
  node.release = release<Private>;
  node.private_data = owned.release();
  return node;
}

ArrowSchema schema_node(std::unique_ptr<OwnedSchema> owned, bool nullable) {
  ArrowSchema node{};
  node.format = owned->format.c_str();
  node.name = owned->name.c_str();
  node.flags = nullable ? ARROW_FLAG_NULLABLE : 0;
  return adopting(std::move(owned), node);
}

ArrowArray column_node(const std::shared_ptr<const BatchData>& batch, const Array& array) {
  const Type& type = *array.type;
  const ArrayView view = array.view();
  auto owned = std::make_unique<OwnedArray>(0);
  owned->batch = batch;
  owned->buffers = {view.validity, type.varies() ? view.offsets : view.values, view.values};
  if (type.large) {
    const auto* const offsets = reinterpret_cast<const Array::Offset*>(view.offsets);
    owned->large_offsets.assign(offsets, offsets + array.rows + 1);
    owned->buffers[1] = owned->large_offsets.data();
  }
  ArrowArray node{};
  node.length = batch->size;
  node.offset = batch->offset;
  node.null_count = array.nulls == 0 || batch->size == array.rows
                        ? array.nulls
                        : count_zeros(view.validity, batch->offset, batch->size);
  node.n_buffers = type.varies() ? 3 : 2;
  node.buffers = owned->buffers.data();
  if (type.kind == Type::null) node.null_count = node.length, node.n_buffers = 0;
  return adopting(std::move(owned), node);
}

// No exception may cross the interface.
template <class Body>
int stream_call(ArrowArrayStream* stream, Body&& body) noexcept {
  OwnedStream& owned = *static_cast<OwnedStream*>(stream->private_data);
  try {
    return body(owned), 0;
  } catch (const Error& error) {
    owned.error = text(name(error.code()), ": ", error.what());
    return EIO;
  } catch (const std::bad_alloc&) {
    owned.error = "out of memory";
    return ENOMEM;
  }
}

}  // namespace

Result<> export_schema(const Schema& schema, ArrowSchema& out) {
  return attempt([&] {
    auto owned = std::make_unique<OwnedSchema>(schema.size());
    for (std::size_t column = 0; column < schema.size(); ++column) {
      auto field = std::make_unique<OwnedSchema>(0);
      field->name = schema[column].name;
      field->format = Type::named(schema[column].name, schema[column].type).format;
      owned->children[column] = schema_node(std::move(field), schema[column].nullable);
    }
    out = schema_node(std::move(owned), false);
  });
}

void Batch::export_to(ArrowArray& out) const {
  auto owned = std::make_unique<OwnedArray>(data_->columns.size());
  for (std::size_t column = 0; column < data_->columns.size(); ++column)
    owned->children[column] = column_node(data_, data_->columns[column]);
  ArrowArray node{};
  node.length = size();
  node.n_buffers = 1;
  node.buffers = owned->buffers.data();
  out = adopting(std::move(owned), node);
}

void Snapshot::export_to(ArrowArrayStream& out) const {
  out.private_data =
      new OwnedStream{schema(), scan(), data_->source->platform, [](const auto& read) { read(); }};
  out.get_schema = [](ArrowArrayStream* stream, ArrowSchema* schema) {
    return stream_call(stream, [&](OwnedStream& owned) { export_schema(owned.schema, *schema).value(); });
  };
  out.get_next = [](ArrowArrayStream* stream, ArrowArray* array) {
    return stream_call(stream, [&](OwnedStream& owned) {
      *array = {};
      owned.around([&] {
        auto& reading = owned.platform.locals().get<StreamReading>();
        const Result<std::optional<Batch>> batch = owned.scan.next(reading.for_each_batch);
        if (!batch) reading.failure = std::make_shared<Error>(batch.error());
        if (*batch) (*batch)->export_to(*array);
      });
    });
  };
  out.get_last_error = [](ArrowArrayStream* stream) {
    return static_cast<OwnedStream*>(stream->private_data)->error.c_str();
  };
  out.release = fablock::release<OwnedStream>;
}

void detail::export_stream(const Snapshot& snapshot, ArrowArrayStream& out, AroundRead around) {
  snapshot.export_to(out);
  static_cast<OwnedStream*>(out.private_data)->around = std::move(around);
}

}  // namespace fablock
