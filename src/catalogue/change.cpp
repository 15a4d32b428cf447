#include "catalogue/change.hpp"

#include <algorithm>
#include <cstring>

#include "catalogue/lines.hpp"
#include "platform/fail.hpp"
#include "platform/hash.hpp"

namespace fablock::detail {
namespace {

struct LogHeader {
  std::uint64_t checksum = 0;  // Of the rest of the log.
  std::uint64_t count = 0;
  Address pivot = 0;
  std::uint64_t pivot_word = 0;
};

struct LoggedLine {
  Address address = 0;
  Line line{};
};

// A deletion is the largest change, at 15 lines.
constexpr std::size_t kMaxLoggedLines = 24;

struct alignas(kLineBytes) Log {
  LogHeader header;
  std::array<LoggedLine, kMaxLoggedLines> lines;

  std::size_t used_bytes() const { return sizeof(header) + header.count * sizeof(LoggedLine); }
  std::span<std::byte> used_lines() {
    return {reinterpret_cast<std::byte*>(this), (used_bytes() + kLineBytes - 1) / kLineBytes * kLineBytes};
  }
  std::uint64_t checksum(const Layout& layout) {
    return hash(used_lines().first(used_bytes()).subspan(sizeof(header.checksum)), layout.salt());
  }
};
static_assert(kLogLine + sizeof(Log) <= kShareLine);

void read_log(Fabric& fabric, Log& log) {
  const std::span<std::byte> bytes = log.used_lines();
  fabric.invalidate(kLogLine, bytes.size());
  fabric.fence();
  fabric.load(kLogLine, bytes);
}

}  // namespace

void Change::prefetch(std::span<const Address> addresses) {
  for (const Address address : addresses) request_line(fabric_, address);
  fabric_.fence();
  for (const Address address : addresses) read_[address] = load_line(fabric_, address);
}

const Line& Change::line(Address address) {
  if (const auto written = written_.find(address); written != written_.end()) return written->second;
  if (!read_.contains(address)) prefetch({&address, 1});
  return read_[address];
}

Line Change::seal(Address address, const Words& words) const {
  Line line;
  std::ranges::copy(words, line.begin());
  line.back() = hash(std::span(words), layout_.salt() ^ address);
  return line;
}

Change::Words Change::unseal(Address address) {
  const Line& sealed = line(address);
  Words words;
  std::copy_n(sealed.begin(), words.size(), words.begin());
  if (sealed != Line{} && sealed != seal(address, words)) {
    fail(Errc::corrupt, "the catalogue's line at byte ", address, " is damaged");
  }
  return words;
}

void Change::commit(Address pivot, std::uint64_t word) {
  Log log{};
  log.header = {.pivot = pivot, .pivot_word = word};
  for (const auto& [address, line] : written_) log.lines.at(log.header.count++) = {address, line};
  log.header.checksum = log_checksum_ = log.checksum(layout_);
  fabric_.store(kLogLine, log.used_lines());
  fabric_.flush(kLogLine, log.used_lines().size());
  fabric_.fence();
  write_word(fabric_, pivot, word);
  apply();
}

bool Change::adopt_log() {
  Log log{};
  read_log(fabric_, log);
  if (log.header.count == 0 || log.header.count > kMaxLoggedLines) return false;
  read_log(fabric_, log);
  if (log.header.count > kMaxLoggedLines || log.header.checksum != log.checksum(layout_)) return false;
  if (read_word(fabric_, log.header.pivot) != log.header.pivot_word) return false;
  for (const LoggedLine& logged : std::span(log.lines).first(log.header.count)) {
    put_line(logged.address, logged.line);
  }
  log_checksum_ = log.header.checksum;
  return true;
}

void Change::apply() {
  for (const auto& [address, line] : written_) post_line(fabric_, address, line);
  fabric_.fence();
  // A finished log would hide later damage to its lines from a check. Its checksum stays, to show a change.
  write_word(fabric_, kLogLine, log_checksum_);
}

}  // namespace fablock::detail
