// One process on `direct`: how fast batches go in and columns come out, beside the same bytes with no format.
#include <fmt/core.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <filesystem>

#include "bench/datasets/events.hpp"
#include "dataset/snapshot.hpp"
#include "table/open_domain.hpp"

namespace fablock::bench {
namespace {

using namespace detail;

constexpr int kRepeats = 4;
// The raw figures are those of whichever of these is fastest.
constexpr std::array<std::size_t, 3> kRawPieces{16 << 10, 128 << 10, 1 << 20};

// The best of several tries, since other programs only ever slow one down.
struct Fastest {
  void time(auto&& body) {
    const auto start = std::chrono::steady_clock::now();
    body();
    seconds =
        std::min(seconds, std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count());
  }

  double seconds = std::numeric_limits<double>::max();
};

struct Pair {
  void print(std::size_t bytes) const {
    fmt::print(" {:>5.2f}/{:<4.1f} {:>3.0f}%", static_cast<double>(bytes) / dataset.seconds / 1e9,
               static_cast<double>(bytes) / raw.seconds / 1e9, 100 * raw.seconds / dataset.seconds);
  }

  Fastest dataset;
  Fastest raw;
};

// A domain's extent, straight through the fabric.
class RawExtent {
 public:
  explicit RawExtent(const Domain& domain)
      : tenure_(Access::open(domain)->peer().tenure(kNever)),
        fabric_(tenure_->member->fabric),
        extent_(Access::open(domain)->entry().extent) {}

  void write(Bytes bytes, std::size_t piece) const {
    for (std::size_t at = 0; at < bytes.size(); at += piece) {
      const Bytes part = bytes.subspan(at, std::min(piece, bytes.size() - at));
      fabric_.store(extent_.address + at, part);
      fabric_.flush(extent_.address + at, part.size());
      fabric_.fence();
    }
  }
  void read(std::size_t size, std::span<std::byte> buffer) const {
    for (std::size_t at = 0; at < size; at += buffer.size()) {
      const std::span<std::byte> part = buffer.first(std::min(buffer.size(), size - at));
      fabric_.invalidate(extent_.address + at, part.size());
      fabric_.fence();
      fabric_.load(extent_.address + at, part);
    }
  }
  // Writes each page as it is. A DAX device has all its pages, but a file gets them at their first use.
  void touch() const {
    for (Address at = extent_.address; at < extent_.address + extent_.size; at += Layout::kPageBytes)
      write_line(fabric_, at, read_line(fabric_, at));
  }

 private:
  std::shared_ptr<Tenure> tenure_;
  Fabric& fabric_;
  Extent extent_;
};

class Costs {
 public:
  Costs(const std::string& region, std::size_t rows) : table_(Table::open(region).value()), rows_(rows) {
    for (std::size_t row = 0; row < rows; ++row) {
      const auto values = event(static_cast<std::int64_t>(row));
      const std::array<Bytes, 5> bytes{
          bytes_of(std::get<std::int64_t>(values[0])),
          bytes_of(std::get<std::int64_t>(values[1])).first(sizeof(std::int32_t)),
          bytes_of(std::get<double>(values[2])),
          std::as_bytes(std::span(std::get<std::string_view>(values[3]))),
          bytes_of(std::get<bool>(values[4]))};
      for (std::size_t column = 0; column < bytes.size(); ++column)
        source_->columns[column].add(bytes[column]);
    }
    for (std::size_t column = 0; column < shape_.size(); ++column)
      plain_.resize(plain_.size() + bytes_in(column), std::byte{1});
    source_->size = rows;
    export_schema(shape_.schema, schema_).value();
  }
  Costs(const Costs&) = delete;
  ~Costs() { schema_.release(&schema_); }

  void print_heading() const {
    fmt::print("GB/s of the dataset/raw\n{:>8} {:>6} {:>15}", "batch", "size", "write");
    for (const Field& field : shape_.schema) fmt::print(" {:>15}", field.type);
    fmt::print("\n");
  }

  // The raw accesses use the dataset's own pages, and take turns with its calls.
  void print_line(std::size_t batch) {
    Pair write;
    std::vector<Pair> scans(shape_.size());
    std::vector<std::byte> buffer(kRawPieces.back());
    double space = 0;
    const int fills = batch == 1 ? 1 : kRepeats;
    for (int fill = 0; fill < fills; ++fill) {
      const Dataset dataset = Dataset::open(table_, "events", shape_.schema, plain_.size() * 5 / 4).value();
      const RawExtent raw(dataset.domain());
      raw.touch();
      write.dataset.time([&] { append_all(dataset, batch); });
      space = space_of(dataset);
      for (std::size_t turn = 0; turn < shape_.size() * kRepeats / fills; ++turn) {
        const std::size_t column = turn % shape_.size();
        for (const std::size_t piece : kRawPieces) {
          scans[column].dataset.time([&] { read_column(column); });
          scans[column].raw.time([&] { raw.read(bytes_in(column), std::span(buffer).first(piece)); });
        }
      }
      for (const std::size_t piece : kRawPieces) write.raw.time([&] { raw.write(plain_, piece); });
      table_.remove("events").value();
    }
    fmt::print("{:>8} {:>6.3f}", batch, space / static_cast<double>(plain_.size()));
    write.print(plain_.size());
    for (std::size_t column = 0; column < shape_.size(); ++column) scans[column].print(bytes_in(column));
    fmt::print("\n");
  }

 private:
  std::size_t bytes_in(std::size_t column) const {
    return source_->columns[column].view().bytes(shape_.types[column], 0, rows_);
  }

  void append_all(const Dataset& dataset, std::size_t batch) const {
    ArrowArray array{};
    Batch(source_).export_to(array);
    for (array.offset = 0; std::cmp_less(array.offset, rows_); array.offset += array.length) {
      array.length = static_cast<std::int64_t>(std::min<std::size_t>(batch, rows_ - array.offset));
      if (batch == 1) dataset.submit(event(array.offset)).value();
      if (batch != 1) dataset.append(schema_, array).value();
    }
    flush(table_).value();
    array.release(&array);
  }

  // With a new handle, which has read nothing yet.
  void read_column(std::size_t column) const {
    std::size_t rows = 0;
    const Snapshot snapshot =
        Dataset::find(table_, "events")->snapshot({.columns = {{shape_.schema[column].name}}}).value();
    for (Scan scan = snapshot.scan(); const auto batch = scan.next().value();) rows += batch->size();
    if (rows != rows_) fail(Errc::corrupt, "read ", rows, " rows of ", rows_);
  }

  // Its blocks and the whole of its log.
  static double space_of(const Dataset& dataset) {
    OpenDomain& open = *Access::open(dataset.domain());
    const std::shared_ptr<Tenure> tenure = open.peer().tenure(kNever);
    const Ring log{tenure->member->fabric, tenure->member->layout, open.entry()};
    return static_cast<double>(Store(log, StoredShape(Shape(dataset.schema()))).read_heads().written *
                                   kLineBytes +
                               open.entry().ring_bytes());
  }

  Table table_;
  std::size_t rows_;
  const Shape shape_{event_schema()};
  std::shared_ptr<BatchData> source_ =
      std::make_shared<BatchData>(BatchData{nullptr, arrays_for(shape_.types)});
  std::vector<std::byte> plain_;
  ArrowSchema schema_{};
};

}  // namespace
}  // namespace fablock::bench

int main(int argc, char** argv) {
  using namespace fablock;
  CLI::App app("Times a dataset's batches and scans on the direct back end, beside raw writes and reads.");
  std::size_t rows = 4'000'000;
  std::vector<std::size_t> batches{1, 100, 1000, 4096, 16'384, 65'536, 1 << 20};
  std::string folder = "/dev/shm";
  app.add_option("--rows", rows)->capture_default_str()->check(CLI::Range(10'000, 100'000'000));
  app.add_option("--batches", batches, "Rows in each append")
      ->capture_default_str()
      ->check(CLI::PositiveNumber);
  app.add_option("--folder", folder, "For the region")->capture_default_str()->check(CLI::ExistingDirectory);
  CLI11_PARSE(app, argc, argv);

  folder += fmt::format("/fablock-datasets-{}", getpid());
  std::filesystem::create_directory(folder);
  const Result<> done = detail::attempt([&] {
    Table::format(
        folder + "/region",
        {.peers = 2, .domains = 4, .dead_after = std::chrono::minutes(1), .backend = Backend::direct})
        .value();
    bench::Costs costs(folder + "/region", rows);
    costs.print_heading();
    for (const std::size_t batch : batches) costs.print_line(batch);
  });
  std::filesystem::remove_all(folder);
  if (!done) fmt::print(stderr, "{}\n", done.error().what());
  return done ? 0 : 1;
}
