#include "wire/secret.hpp"

#include <fstream>

#include "wire/tls.hpp"

namespace fablock::detail::word {
namespace {

constexpr std::size_t kMinSecretBytes = 16;
constexpr std::size_t kMaxSecretBytes = 4096;

// Editors add a byte-order mark or a line ending, and not the same on every machine.
std::string_view trimmed(std::string_view content) {
  constexpr std::string_view kBlank = " \t\r\n";
  if (content.starts_with("\xef\xbb\xbf")) content.remove_prefix(3);
  content = content.substr(0, content.find_last_not_of(kBlank) + 1);
  return content.substr(std::min(content.find_first_not_of(kBlank), content.size()));
}

}  // namespace

Secret read_secret(const std::string& path) {
  const char* const name = path.empty() ? std::getenv("FABLOCK_SECRET_FILE") : path.c_str();
  if (name == nullptr || *name == '\0') return std::nullopt;
  std::ifstream file(name, std::ios::binary);
  std::string content(kMaxSecretBytes + 1, '\0');
  file.read(content.data(), static_cast<std::streamsize>(content.size()));
  if (!file.is_open() || file.bad()) fail_errno(text("cannot read the secret file ", name));
  content.resize(file.gcount());
  const std::string_view secret = trimmed(content);
  if (secret.size() < kMinSecretBytes || content.size() > kMaxSecretBytes) {
    fail(Errc::invalid_argument, "the secret in ", name, " must have ", kMinSecretBytes, " to ",
         kMaxSecretBytes, " bytes; make one with: head -c 32 /dev/urandom | base64");
  }
  return Tls::derive_key(secret);
}

}  // namespace fablock::detail::word
