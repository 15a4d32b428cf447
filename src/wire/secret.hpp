// The keys that one process has, or none. They follow their file once that is a key file, but only when
// somebody asks for that, so a client reads it again only after a refusal. Copies share them. Thread-safe.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>

#include "wire/key.hpp"

namespace fablock::detail::word {

class Secret {
 public:
  Secret() = default;
  Secret(std::nullopt_t /*none*/) {}                 // NOLINT(google-explicit-constructor)
  Secret(const Key& key) : Secret(Keys{key}, {}) {}  // NOLINT(google-explicit-constructor)
  // `path` is absolute, or empty if there is no file to follow.
  Secret(Keys keys, std::string path);

  bool has_value() const { return shared_ != nullptr; }
  explicit operator bool() const { return has_value(); }

  // The rest need a value.
  Keys keys() const;
  // The one with which this process calls others.
  Key own_key() const;
  std::optional<Key> find(std::string_view name) const;
  const std::string& path() const;
  // It may wait for the disk. A file that cannot be read, or is no sound key file, changes nothing.
  void read_again() const;
  // How often that has changed the keys.
  std::uint64_t changes() const;

 private:
  struct Shared;
  std::shared_ptr<Shared> shared_;
};

// An empty `path` means $FABLOCK_SECRET_FILE, and with neither there is no secret.
Secret read_secret(const std::string& path);

}  // namespace fablock::detail::word
