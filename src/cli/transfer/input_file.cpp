#include "cli/transfer/input_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <poll.h>

#include <filesystem>

#include "cli/output.hpp"
#include "platform/fail.hpp"
#include "platform/hash.hpp"

namespace fablock::cli {
namespace {

using namespace detail;

constexpr std::size_t kPieceBytes = 1 << 20;

}  // namespace

Descriptor make_nameless_file(const std::string& folder) {
  Descriptor file(open(folder.c_str(), O_TMPFILE | O_RDWR | O_CLOEXEC, 0666));
  if (!file) fail_errno(text("cannot make a file in ", folder));
  return file;
}

std::size_t read_from(int descriptor, std::span<char> into, std::string_view what) {
  std::size_t filled = 0;
  while (filled < into.size()) {
    const ssize_t got = ::read(descriptor, into.data() + filled, into.size() - filled);
    if (got == 0) break;
    if (got < 0 && !wait_if_unready(descriptor, POLLIN)) fail_errno(text("cannot read ", what));
    filled += std::max<ssize_t>(got, 0);
  }
  return filled;
}

InputFile::InputFile(const std::string& path)
    : name_(path == "-" ? "standard input" : path),
      file_(path == "-" ? fcntl(STDIN_FILENO, F_DUPFD_CLOEXEC, 0)
                        : open(path.c_str(), O_RDONLY | O_CLOEXEC)) {
  if (!file_ && errno == ENOENT) fail(Errc::not_found, "there is no file ", path);
  if (!file_ || fstat(file_.get(), &status_) != 0) fail_errno(text("cannot open ", name_));
  if (path != "-" && S_ISREG(status_.st_mode)) {
    full_path_ = std::filesystem::canonical(path);
  } else {
    copy_to_a_plain_file();
  }
}

void InputFile::copy_to_a_plain_file() {
  const std::string folder = std::filesystem::temp_directory_path();
  Descriptor copy = make_nameless_file(folder);
  std::string piece(kPieceBytes, '\0');
  while (const std::size_t got = read_from(file_.get(), piece, name_))
    write_to(copy.get(), {piece.data(), got}, text("a copy of the input in ", folder));
  file_ = std::move(copy);
  if (fstat(file_.get(), &status_) != 0) fail_errno("fstat");
}

std::size_t InputFile::read(std::uint64_t offset, std::span<char> into) const {
  const ssize_t got = pread(file_.get(), into.data(), into.size(), static_cast<off_t>(offset));
  if (got < 0) fail_errno(text("cannot read ", name_));
  return got;
}

bool InputFile::has_at(std::uint64_t offset, std::string_view bytes) const {
  std::string found(bytes.size(), '\0');
  return read(offset, found) == bytes.size() && found == bytes;
}

std::string InputFile::checksum() const {
  XXH3_state_t state;
  XXH3_128bits_reset(&state);
  std::string piece(kPieceBytes, '\0');
  for (std::uint64_t at = 0; at < size(); at += piece.size())
    XXH3_128bits_update(&state, piece.data(), read(at, piece));
  const XXH128_hash_t sum = XXH3_128bits_digest(&state);
  return fmt::format("{:016x}{:016x}", sum.high64, sum.low64);
}

void InputFile::require_unchanged() const {
  struct stat now {};
  if (fstat(file_.get(), &now) != 0) fail_errno("fstat");
  if (now.st_size != status_.st_size || now.st_mtim.tv_sec != status_.st_mtim.tv_sec ||
      now.st_mtim.tv_nsec != status_.st_mtim.tv_nsec)
    fail(Errc::corrupt, name_, " was changed while it was being read");
}

}  // namespace fablock::cli
