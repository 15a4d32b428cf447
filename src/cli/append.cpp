#include <poll.h>
#include <sys/stat.h>
#include <sysexits.h>
#include <unistd.h>

#include "catalogue/catalogue.hpp"
#include "cli/command.hpp"
#include "cli/output.hpp"
#include "cli/retry.hpp"
#include "platform/fail.hpp"
#include "steward/settle.hpp"

namespace fablock::cli {
namespace {

using detail::fail;

struct AppendArguments {
  RegionArguments region;
  std::string name;
  std::uint64_t size = 0;
  Patience patience;
  bool lines = false;
  // See OnDirty for what it gains and risks, and journal/columns.md.
  bool mark_clean = false;
  bool json = false;
};

void require_row_size(std::size_t bytes) {
  if (bytes > kMaxRowBytes) fail(Errc::invalid_argument, "a row has at most ", kMaxRowBytes, " bytes");
}

// Cuts standard input into rows: all of it, or one for each line, with its newline.
class Input {
 public:
  explicit Input(bool lines) : lines_(lines) {
    // Growing to the size of a large file would touch three times the memory.
    if (struct stat file{}; !lines && fstat(STDIN_FILENO, &file) == 0) {
      require_row_size(file.st_size - std::clamp<off_t>(lseek(STDIN_FILENO, 0, SEEK_CUR), 0, file.st_size));
      buffer_.reserve(std::min<std::size_t>(file.st_size, kMaxRowBytes) + kReadBytes);
    }
  }

  // Empty at the end. The bytes last until the next call.
  std::optional<Bytes> next_row() {
    std::size_t length = 0;
    for (;;) {
      const std::size_t newline = lines_ ? buffer_.find('\n', start_ + length) : std::string::npos;
      length = (newline == std::string::npos ? buffer_.size() : newline + 1) - start_;
      require_row_size(length);
      if (newline != std::string::npos || !read_more()) break;
    }
    if (length == 0) return std::nullopt;
    return std::as_bytes(std::span(buffer_)).subspan(std::exchange(start_, start_ + length), length);
  }

 private:
  static constexpr std::size_t kReadBytes = 1 << 16;

  bool read_more() {
    if (ended_) return false;
    buffer_.erase(0, std::exchange(start_, 0));
    const std::size_t had = buffer_.size();
    buffer_.resize(had + kReadBytes);
    ssize_t got = 0;
    while ((got = read(STDIN_FILENO, &buffer_[had], kReadBytes)) < 0) {
      if (!wait_if_unready(STDIN_FILENO, POLLIN)) detail::fail_errno("cannot read standard input");
    }
    buffer_.resize(had + got);
    ended_ = got == 0;
    return !ended_;
  }

  bool lines_;
  bool ended_ = false;
  std::string buffer_;
  std::size_t start_ = 0;
};

// If this peer is revoked on the way, finds out whether the row went in before it tries again.
Receipt append_once(const Table& table, const Column& column, Bytes row, Deadline deadline) {
  for (;;) {
    Receipt receipt = column.append(row, deadline);
    if (receipt.outcome == Outcome::unknown) {
      const auto settled = across_lives([&] { return detail::locate(table, receipt.token, deadline); });
      if (!settled) {
        fail(Errc::system,
             "the row may or may not be in the column (`fablock settle` tells, given the token ",
             receipt.token.to_string(), "): ", settled.error().what());
      }
      if (const std::optional<detail::Located>& located = *settled) {
        if (detail::sent_in(receipt.token)) receipt.dirty = located->dirty;
        receipt.token = located->row;
        receipt.position = located->row.position;
        receipt.epoch = located->row.epoch;
        return receipt;
      }
      // The receipt's own words would say that the row may still land.
      if (receipt.is(Errc::timeout))
        fail(Errc::timeout, "the row was not appended, since no answer came in time");
    }
    if (receipt.outcome == Outcome::committed) return receipt;
    if (!receipt.is(Errc::revoked)) receipt.value();
  }
}

// A full disk under the output must not pass for a full column, after which a script would append the row
// again.
void print_receipt(const Receipt& receipt, std::size_t bytes, std::uint64_t number) {
  const Result<> printed = detail::attempt([&] {
    print_json({{"position", receipt.position},
                {"bytes", bytes},
                {"epoch", receipt.epoch},
                {"dirty", receipt.dirty},
                {"token", receipt.token.to_string()}});
  });
  if (!printed)
    fail(Errc::system, printed.error().what(), " (row ", number, " was appended, and none after it)");
}

int append(const AppendArguments& arguments) {
  detail::check_name(arguments.name);
  Input input(arguments.lines);
  std::optional<Bytes> row = input.next_row();  // Before taking a seat, since the input may be slow.

  Deadline deadline = deadline_after(arguments.patience);
  const Table table = Table::open(arguments.region.path, joining_by(arguments.region, deadline)).value();
  const Column column(
      across_lives([&] { return table.domain(arguments.name, arguments.size, deadline); }).value(),
      arguments.mark_clean ? OnDirty::mark_clean : OnDirty::keep);
  for (std::uint64_t appended = 0; row; ++appended) {
    const auto receipt = detail::attempt([&] { return append_once(table, column, *row, deadline); });
    if (!receipt && arguments.lines) {
      fail(receipt.error().code(), receipt.error().what(), " (at line ", appended + 1,
           "; all before it were appended)");
    }
    const Receipt& done = receipt.value();
    if (arguments.json) print_receipt(done, row->size(), appended + 1);
    row = input.next_row();
    deadline = deadline_after(arguments.patience);
  }
  return EX_OK;
}

}  // namespace

Action declare_append(CLI::App& command) {
  const auto arguments = std::make_shared<AppendArguments>();
  add_region(command, arguments->region);
  add_domain_name(command, arguments->name);
  command.add_flag("--lines", arguments->lines,
                   "Make each line a row, as it arrives, and not the whole input one");
  add_size_option(command, "--size", arguments->size,
                  "The domain's size if it is new (default: an equal share)");
  add_patience(command, arguments->patience);
  command.add_flag("--mark-clean", arguments->mark_clean,
                   "Clear the dirty notice, once the column is repaired");
  add_json_flag(command, arguments->json);
  add_examples(command, {"echo 'first row' | fablock append /dev/shm/pool events",
                         "fablock append --size 4G /dev/shm/pool images < photo.jpg",
                         "tail -f access.log | fablock append --lines tcp://127.0.0.1:7411 events"});
  return [arguments] { return append(*arguments); };
}

}  // namespace fablock::cli
