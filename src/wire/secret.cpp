#include "wire/secret.hpp"

#include <algorithm>
#include <filesystem>
#include <fstream>
#include <mutex>

#include "wire/tls.hpp"

namespace fablock::detail::word {
namespace {

constexpr std::size_t kMinSecretBytes = 16;
constexpr std::size_t kMaxSecretBytes = 4096;
constexpr std::size_t kMaxKeyFileBytes = 64 << 10;

// Editors add a byte-order mark or a line ending, and not the same on every machine.
std::string_view trimmed(std::string_view content) {
  constexpr std::string_view kBlank = " \t\r\n";
  if (content.starts_with("\xef\xbb\xbf")) content.remove_prefix(3);
  content = content.substr(0, content.find_last_not_of(kBlank) + 1);
  return content.substr(std::min(content.find_first_not_of(kBlank), content.size()));
}

std::string content_of(const std::string& path) {
  std::ifstream file(path, std::ios::binary);
  std::string content(kMaxKeyFileBytes + 1, '\0');
  file.read(content.data(), static_cast<std::streamsize>(content.size()));
  if (!file.is_open() || file.bad()) fail_errno(text("cannot read the secret file ", path));
  content.resize(file.gcount());
  return content;
}

// Empty if it is no key file.
Keys keys_in(std::string_view content, const std::string& path) {
  if (!is_key_file(trimmed(content))) return {};
  if (content.size() > kMaxKeyFileBytes) fail(Errc::invalid_argument, path, " is too long for a key file");
  return parse_key_file(trimmed(content), path);
}

}  // namespace

struct Secret::Shared {
  const std::string path;
  std::mutex reading{};  // So that an older content never replaces a newer one.
  std::mutex mutex{};    // For the rest.
  Keys keys{};
  std::uint64_t changes = 0;
};

Secret::Secret(Keys keys, std::string path) : shared_(new Shared{std::move(path)}) {
  shared_->keys = std::move(keys);
}

Keys Secret::keys() const {
  const std::lock_guard lock(shared_->mutex);
  return shared_->keys;
}

Key Secret::own_key() const {
  const std::lock_guard lock(shared_->mutex);
  return shared_->keys.front();
}

std::optional<Key> Secret::find(std::string_view name) const {
  const std::lock_guard lock(shared_->mutex);
  const auto found = std::ranges::find(shared_->keys, name, &Key::name);
  return found == shared_->keys.end() ? std::nullopt : std::optional(*found);
}

const std::string& Secret::path() const { return shared_->path; }

// A plain secret is passed over. Whoever writes a new one there means it for the next start.
void Secret::read_again() const {
  if (path().empty()) return;
  const std::lock_guard reading(shared_->reading);
  Result<Keys> read = attempt([this] { return keys_in(content_of(path()), path()); });
  const std::lock_guard lock(shared_->mutex);
  if (!read || read->empty() || *read == shared_->keys) return;
  shared_->keys = *std::move(read);
  ++shared_->changes;
}

std::uint64_t Secret::changes() const {
  const std::lock_guard lock(shared_->mutex);
  return shared_->changes;
}

Secret read_secret(const std::string& path) {
  const char* const name = path.empty() ? std::getenv("FABLOCK_SECRET_FILE") : path.c_str();
  if (name == nullptr || *name == '\0') return std::nullopt;
  const std::string content = content_of(name);
  // A pipe can be read only once, and a descriptor's number may come to mean another file.
  std::error_code unknown;
  const std::string whole = std::filesystem::absolute(name, unknown);
  const bool lasts = std::filesystem::is_regular_file(whole, unknown) && !whole.starts_with("/dev/fd/") &&
                     !whole.starts_with("/proc/") && whole != "/dev/stdin";
  Keys keys = keys_in(content, name);
  if (keys.empty()) {
    const std::string_view secret = trimmed(content);
    if (secret.size() < kMinSecretBytes || content.size() > kMaxSecretBytes) {
      fail(Errc::invalid_argument, "the secret in ", name, " must have ", kMinSecretBytes, " to ",
           kMaxSecretBytes, " bytes; make one with: head -c 32 /dev/urandom | base64");
    }
    keys.push_back(Tls::derive_key(secret));
  }
  return {std::move(keys), lasts ? whole : ""};
}

}  // namespace fablock::detail::word
