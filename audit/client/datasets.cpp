// Every way to add, scan and drop a dataset's rows in C++.
#include <array>
#include <fablock/dataset.hpp>

#include "rows.hpp"

namespace audit {
namespace {

using fablock::Dataset;
using fablock::Value;

constexpr std::uint64_t kDatasetBytes = 1 << 20;
constexpr std::size_t kLargestBatch = 2000;

const fablock::Schema& schema() {
  static const fablock::Schema fields{{"word", "string"}, {"part", "int64"}, {"sum", "int64"}};
  return fields;
}

// The third column follows from the other two, so a row that pairs the wrong values shows.
std::optional<std::int64_t> sum_of(std::string_view word, std::int64_t part) {
  std::int64_t sum = part;
  for (const char letter : word) sum = (sum * 131 + letter) % 1'000'000'007;
  return sum % 4 == 0 ? std::nullopt : std::optional(sum);
}

// One word with the parts from 0 up to `count`, as Arrow's C interface has it.
class Parts {
 public:
  Parts(const std::string& word, std::int64_t count) : valid_(count / 8 + 1) {
    for (std::int64_t part = 0; part < count; ++part) {
      words_ += word;
      offsets_.push_back(static_cast<std::int32_t>(words_.size()));
      parts_.push_back(part);
      const auto sum = sum_of(word, part);
      sums_.push_back(sum.value_or(0));
      if (sum) valid_[part / 8] |= 1U << part % 8;
    }
    buffers_ = {{{nullptr, offsets_.data(), words_.data()},
                 {nullptr, parts_.data()},
                 {valid_.data(), sums_.data()},
                 {}}};
    for (std::size_t i = 0; i < arrays_.size(); ++i) {
      arrays_[i].length = count;
      arrays_[i].null_count = i == 2 ? -1 : 0;
      arrays_[i].n_buffers = std::array{3, 2, 2, 1}[i];
      arrays_[i].buffers = buffers_[i].data();
      arrays_[i].release = [](ArrowArray*) {};
    }
    arrays_.back().n_children = std::ssize(children_);
    arrays_.back().children = children_.data();
    fablock::export_schema(schema(), type_).value();
  }
  Parts(const Parts&) = delete;
  Parts& operator=(const Parts&) = delete;
  ~Parts() { type_.release(&type_); }

  const ArrowSchema& type() const { return type_; }
  const ArrowArray& batch() const { return arrays_.back(); }

 private:
  std::string words_;
  std::vector<std::int32_t> offsets_{0};
  std::vector<std::int64_t> parts_;
  std::vector<std::int64_t> sums_;
  std::vector<std::uint8_t> valid_;
  std::array<std::array<const void*, 3>, 4> buffers_{};
  std::array<ArrowArray, 4> arrays_{};  // The columns, and then the batch.
  std::array<ArrowArray*, 3> children_{arrays_.data(), &arrays_[1], &arrays_[2]};
  ArrowSchema type_{};
};

template <class... Rows>
fablock::Receipt add(const Dataset& dataset, bool submits, const Rows&... rows) {
  static Site site{.odds = sizeof...(rows) == 1 ? 8 : 1};
  const Ambush ambush(site);
  if (!submits) return dataset.append(rows..., some_timeout());
  const auto submission = dataset.submit(rows...);
  return submission ? submission->wait().value() : fablock::Receipt{.error = submission.error()};
}

// Rows are recorded in runs: the first's number, the word, the first's part, and how many there are.
void add_to_runs(const fablock::Batch& batch, Json& runs) {
  for (std::size_t i = 0; i < batch.size(); ++i) {
    std::string word = batch.text(0, i);
    const auto part = std::get<std::int64_t>(batch.value(1, i));
    const auto sum = sum_of(word, part);
    if (batch.text(2, i) != (sum ? std::to_string(*sum) : "")) word = "mismatched";
    const auto number = static_cast<std::int64_t>(batch.first() + i);
    Json& last = runs.empty() ? runs : runs.back();
    const std::int64_t count = runs.empty() ? 0 : last[3].get<std::int64_t>();
    if (count > 0 && last[1] == word && last[0] == number - count && last[2] == part - count) {
      last[3] = count + 1;
    } else {
      runs.push_back({number, word, part, 1});
    }
  }
}

std::optional<fablock::RowRange> scan(const fablock::DatasetReader& reader,
                                      std::optional<fablock::RowNumber> from = {}) {
  const Call call("scan", from ? Json{{"from", *from}} : Json::object());
  Json runs = Json::array();
  try {
    const fablock::Snapshot snapshot = reader.snapshot({.from = from}, kUsualTimeout).value();
    fablock::Scan pass = snapshot.scan();
    while (const auto batch = pass.next(kUsualTimeout).value()) add_to_runs(*batch, runs);
    call.end("ok", {{"range", {snapshot.range().first, snapshot.range().end}}, {"runs", runs}});
    return snapshot.range();
  } catch (const fablock::Error& error) {
    call.end(std::string(fablock::name(error.code())), {{"said", error.what()}});
    return std::nullopt;
  }
}

}  // namespace

Dataset open_dataset(const fablock::Table& table) {
  return Dataset::open(table, "dataset", schema(), kDatasetBytes)->independent();
}

void ingest(const Handles& handles) {
  const Text text;
  const bool submits = one_in(2);
  const auto count = static_cast<std::int64_t>(one_in(4) ? 2 + below(one_in(16) ? kLargestBatch : 16) : 1);
  const Call call("ingest", {{"row", text.word}, {"count", count}, {"submits", submits}});
  fablock::Receipt receipt;
  if (count == 1) {
    const auto sum = sum_of(text.word, 0);
    const std::array<Value, 3> row{text.word, std::int64_t{0}, sum ? Value(*sum) : Value()};
    receipt = add(handles.dataset, submits, std::span<const Value>(row));
  } else {
    const Parts parts(text.word, count);
    receipt = add(handles.dataset, submits, parts.type(), parts.batch());
  }
  end_append(call, receipt);
  settle_if_need_be(handles, text, receipt);
}

// Goes on from where this thread last read, which retention has often overtaken.
void follow_dataset(const Handles& handles) {
  thread_local std::optional<fablock::RowNumber> place;
  std::optional<fablock::RowRange> range;
  if (!one_in(16)) {
    range = scan(handles.dataset, place);
  } else if (const auto reader = fablock::DatasetReader::open(handles.region, "dataset")) {
    range = scan(*reader, place);
  }
  place = range ? std::optional(range->end) : std::nullopt;
}

// Rows are dropped only once they are in the record.
void archive_dataset(const Handles& handles) {
  const auto range = scan(handles.dataset);
  if (!range) return;
  const fablock::RowNumber before = range->end - (one_in(4) ? below(range->end - range->first + 1) : 0);
  const Call call("drop", {{"before", before}});
  static Site site;
  call.end(result_of(ambushed(site, [&] { return handles.dataset.drop_before(before, kUsualTimeout); })));
}

bool scan_dataset(const Handles& handles) { return scan(handles.dataset).has_value(); }

}  // namespace audit
