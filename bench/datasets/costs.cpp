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

constexpr int kRepeats = 5;
// The raw figures are those of whichever of these is fastest.
constexpr std::array<std::size_t, 3> kRawPieces{16 << 10, 128 << 10, 1 << 20};

double seconds_for(auto&& body) {
  const auto start = std::chrono::steady_clock::now();
  body();
  return std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count();
}

double median_of(auto&& seconds) {
  std::array<double, kRepeats> all{};
  std::ranges::generate(all, seconds);
  std::ranges::sort(all);
  return all[kRepeats / 2];
}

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
  // A DAX device has all its pages. A file gets them at their first use.
  void touch() const {
    std::vector<std::byte> buffer(kRawPieces.back());
    read(extent_.size, buffer);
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
    export_schema(shape_.schema, schema_).value();
  }
  Costs(const Costs&) = delete;
  ~Costs() { schema_.release(&schema_); }

  void print() {
    const RawExtent raw(table_.domain("raw", plain_.size()).value());
    raw.touch();
    const double raw_write = fastest([&](std::size_t piece) { raw.write(plain_, piece); });
    std::vector<double> raw_reads;
    std::vector<std::byte> buffer(kRawPieces.back());
    fmt::print("GB/s, and the share of raw\n{:>8} {:>6} {:>12}", "batch", "size", "write");
    for (const Field& field : shape_.schema) fmt::print(" {:>13}", field.type);
    fmt::print("\n{:>8} {:>6} {:>12.2f}", "raw", "", gigabytes(plain_.size()) / raw_write);
    for (std::size_t column = 0; column < shape_.size(); ++column) {
      raw_reads.push_back(
          fastest([&](std::size_t piece) { raw.read(bytes_in(column), std::span(buffer).first(piece)); }));
      fmt::print(" {:>13.2f}", gigabytes(bytes_in(column)) / raw_reads.back());
    }
    for (const std::size_t batch : {1, 100, 512, 1024, 4096, 65'536, 1 << 20}) {
      const double write = median_of([&] { return fill(batch); });
      const Dataset dataset = Dataset::find(table_, "events").value();
      fmt::print("\n{:>8} {:>6.3f} {:>6.2f} {:>4.0f}%", batch,
                 space_of(dataset) / static_cast<double>(plain_.size()), gigabytes(plain_.size()) / write,
                 100 * raw_write / write);
      for (std::size_t column = 0; column < shape_.size(); ++column) {
        const double scan = median_of([&] { return seconds_for([&] { read_column(column); }); });
        fmt::print(" {:>7.2f} {:>4.0f}%", gigabytes(bytes_in(column)) / scan, 100 * raw_reads[column] / scan);
      }
    }
    fmt::print("\n");
  }

 private:
  static double gigabytes(std::size_t bytes) { return static_cast<double>(bytes) / 1e9; }
  static double fastest(auto&& body) {
    double best = std::numeric_limits<double>::max();
    for (const std::size_t piece : kRawPieces)
      best = std::min(best, median_of([&] { return seconds_for([&] { body(piece); }); }));
    return best;
  }

  std::size_t bytes_in(std::size_t column) const {
    return source_->columns[column].view().bytes(shape_.types[column], 0, rows_);
  }

  // Gives the time that the appends took.
  double fill(std::size_t batch) {
    table_.remove_all(std::array{std::string("events")}).value();
    const Dataset dataset = Dataset::open(table_, "events", shape_.schema, 2 * plain_.size()).value();
    RawExtent(dataset.domain()).touch();
    source_->size = rows_;
    ArrowArray array{};
    Batch(source_).export_to(array);
    const double seconds = seconds_for([&] {
      for (array.offset = 0; std::cmp_less(array.offset, rows_); array.offset += array.length) {
        array.length = static_cast<std::int64_t>(std::min<std::size_t>(batch, rows_ - array.offset));
        if (batch == 1) dataset.submit(event(array.offset)).value();
        if (batch != 1) dataset.append(schema_, array).value();
      }
      flush(table_).value();
    });
    array.release(&array);
    return seconds;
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
  std::size_t rows = 2'000'000;
  std::string folder = "/dev/shm";
  app.add_option("--rows", rows)->capture_default_str()->check(CLI::Range(1'000, 100'000'000));
  app.add_option("--folder", folder, "For the region")->capture_default_str()->check(CLI::ExistingDirectory);
  CLI11_PARSE(app, argc, argv);

  folder += fmt::format("/fablock-datasets-{}", getpid());
  std::filesystem::create_directory(folder);
  const Result<> done = detail::attempt([&] {
    Table::format(
        folder + "/region",
        {.peers = 2, .domains = 4, .dead_after = std::chrono::minutes(1), .backend = Backend::direct})
        .value();
    bench::Costs(folder + "/region", rows).print();
  });
  std::filesystem::remove_all(folder);
  if (!done) fmt::print(stderr, "{}\n", done.error().what());
  return done ? 0 : 1;
}
