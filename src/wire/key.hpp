// One key that clients, servers and mirrors share, and the file that holds several.
#pragma once

#include <array>
#include <string>
#include <string_view>
#include <vector>

namespace fablock::detail::word {

struct Key {
  using Material = std::array<unsigned char, 32>;

  // That of the key which comes from a plain secret.
  static constexpr std::string_view kOriginal = "original";
  static constexpr std::size_t kMaxNameBytes = 62;

  // Fails with Errc::invalid_argument if no key may have that name.
  static Key named(std::string_view name, const Material& material, bool read_only = false);

  std::string_view name() const { return padded_name.data(); }
  bool operator==(const Key&) const = default;

  Material material{};
  std::array<char, kMaxNameBytes + 1> padded_name{};
  bool read_only = false;
};

// The first is the one with which its owner calls others. It lets in callers that have any.
using Keys = std::vector<Key>;

inline constexpr std::size_t kMaxKeys = 256;

bool is_key_file(std::string_view content);
// Fails with Errc::invalid_argument, and names the line. It gives at least one.
Keys parse_key_file(std::string_view content, const std::string& path);
std::string key_file_of(const Keys& keys);

}  // namespace fablock::detail::word
