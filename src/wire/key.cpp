#include "wire/key.hpp"

#include <algorithm>
#include <charconv>
#include <iomanip>
#include <sstream>

#include "platform/fail.hpp"

namespace fablock::detail::word {
namespace {

constexpr std::string_view kHeading = "# fablock keys";

Key parse_key(const std::string& line) {
  std::string name, rights, digits, more;
  std::istringstream(line) >> name >> rights >> digits >> more;
  Key::Material material{};
  bool is_sound =
      more.empty() && (rights == "read" || rights == "write") && digits.size() == 2 * material.size();
  for (std::size_t place = 0; is_sound && place < material.size(); ++place) {
    const char* const pair = &digits[2 * place];
    is_sound = std::from_chars(pair, pair + 2, material[place], 16).ptr == pair + 2;
  }
  if (!is_sound)
    fail(Errc::invalid_argument, "a key is a name, `read` or `write`, and 64 hexadecimal digits");
  return Key::named(name, material, rights == "read");
}

}  // namespace

Key Key::named(std::string_view name, const Material& material, bool read_only) {
  constexpr std::string_view kAllowed = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789._-";
  if (name.empty() || name.size() > kMaxNameBytes || name.find_first_not_of(kAllowed) != std::string::npos)
    fail(Errc::invalid_argument, "a key's name has 1 to ", kMaxNameBytes,
         " letters, digits, dots, hyphens or underscores");
  Key key{.material = material, .read_only = read_only};
  std::ranges::copy(name, key.padded_name.begin());
  return key;
}

bool is_key_file(std::string_view content) { return content.starts_with(kHeading); }

Keys parse_key_file(std::string_view content, const std::string& path) {
  Keys keys;
  std::istringstream lines{std::string(content)};
  std::size_t number = 1;
  for (std::string line; std::getline(lines, line); ++number) {
    if (line.starts_with('#') || line.find_first_not_of(" \t\r") == std::string::npos) continue;
    const Result<Key> key = attempt([&] { return parse_key(line); });
    if (!key) fail(Errc::invalid_argument, "line ", number, " of ", path, ": ", key.error().what());
    if (std::ranges::count(keys, key->name(), &Key::name) != 0)
      fail(Errc::invalid_argument, path, " has two keys named ", key->name());
    keys.push_back(*key);
  }
  if (keys.empty() || keys.size() > kMaxKeys)
    fail(Errc::invalid_argument, path, " must have 1 to ", kMaxKeys, " keys");
  return keys;
}

std::string key_file_of(const Keys& keys) {
  std::ostringstream content;
  content << kHeading << '\n' << std::hex << std::setfill('0');
  for (const Key& key : keys) {
    content << key.name() << (key.read_only ? " read " : " write ");
    for (const unsigned byte : key.material) content << std::setw(2) << byte;
    content << '\n';
  }
  return content.str();
}

}  // namespace fablock::detail::word
