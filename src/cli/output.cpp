#include "cli/output.hpp"

#include <fmt/core.h>
#include <openssl/evp.h>
#include <poll.h>
#include <unistd.h>

#include <array>

#include "platform/fail.hpp"

namespace fablock::cli {

bool wait_if_unready(int descriptor, short event) {
  if (errno != EAGAIN && errno != EINTR) return false;
  pollfd ready{descriptor, event, 0};
  poll(&ready, 1, -1);
  return true;
}

void write_to(int descriptor, std::string_view bytes, std::string_view what) {
  while (!bytes.empty()) {
    const ssize_t written = write(descriptor, bytes.data(), bytes.size());
    if (written >= 0) {
      bytes.remove_prefix(written);
    } else if (!wait_if_unready(descriptor, POLLOUT)) {
      detail::fail_errno(detail::text("cannot write to ", what));
    }
  }
}

void print(std::string_view bytes) { write_to(STDOUT_FILENO, bytes, "standard output"); }

void print_json(const Json& value) {
  print(value.dump(-1, ' ', false, Json::error_handler_t::replace) + '\n');
}

std::string complaint(std::string_view message) { return fmt::format("fablock: {}\n", message); }

void complain(std::string_view message) { std::fputs(complaint(message).c_str(), stderr); }

std::string printable(std::string_view text) {
  std::string shown;
  for (const char byte : text) {
    if (byte >= ' ' && byte <= '~') {
      shown += byte;
    } else {
      shown += fmt::format("\\x{:02x}", static_cast<unsigned char>(byte));
    }
  }
  return shown;
}

std::string base64(std::span<const std::byte> bytes) {
  std::string text((bytes.size() + 2) / 3 * 4, '\0');
  EVP_EncodeBlock(reinterpret_cast<unsigned char*>(text.data()),
                  reinterpret_cast<const unsigned char*>(bytes.data()), static_cast<int>(bytes.size()));
  return text;
}

std::string counted(std::uint64_t count, std::string_view noun) {
  return fmt::format("{} {}{}", count, noun, count == 1 ? "" : "s");
}

std::string human_bytes(std::uint64_t bytes) {
  constexpr std::array kUnits{"B", "KiB", "MiB", "GiB", "TiB"};
  auto amount = static_cast<double>(bytes);
  std::size_t unit = 0;
  for (; amount >= 1024 && unit + 1 < kUnits.size(); ++unit) amount /= 1024;
  return fmt::format("{:.4g} {}", amount, kUnits[unit]);
}

std::string human_duration(std::chrono::duration<double> duration) {
  const auto whole = static_cast<std::uint64_t>(duration.count());
  if (whole >= 3600) return fmt::format("{}h{:02}m", whole / 3600, whole / 60 % 60);
  if (whole >= 60) return fmt::format("{}m{:02}s", whole / 60, whole % 60);
  if (whole >= 1) return fmt::format("{:.1f}s", duration.count());
  return fmt::format("{:.0f}ms", duration.count() * 1000);
}

std::vector<std::string> align(const std::vector<Cells>& rows) {
  std::vector<std::size_t> widths;
  for (const Cells& row : rows) {
    widths.resize(std::max(widths.size(), row.size()));
    for (std::size_t column = 0; column < row.size(); ++column) {
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  std::vector<std::string> lines;
  for (const Cells& row : rows) {
    std::string& line = lines.emplace_back();
    for (std::size_t column = 0; column < row.size(); ++column) {
      line += fmt::format("{:{}}  ", row[column], widths[column]);
    }
    line.erase(line.find_last_not_of(' ') + 1);
  }
  return lines;
}

}  // namespace fablock::cli
