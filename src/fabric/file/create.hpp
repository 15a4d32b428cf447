// Making a pool's medium, safely against interruption and against other makers on this host.
#pragma once

#include <functional>

#include "fabric/file/label.hpp"

namespace fablock::detail {

// The pool that a format overwrites.
class OldPool {
 public:
  virtual ~OldPool() = default;

  // Ends its present lives, and leaves it working. Fails if one cannot be ended.
  virtual void empty() = 0;
  // Ends all its lives for good. Only on a device does it fail if one cannot be ended.
  virtual void retire() = 0;
};

// The last two get a medium that is opened afresh, and its label.
struct FormatSteps {
  // Sees what is to be replaced, with no lock held. It runs again if a format or a restore comes between.
  std::function<void()> look;
  std::function<std::unique_ptr<OldPool>(Medium, const Label&)> open_old;  // Null if nobody can be using it.
  std::function<void(Medium, const Label&)> fill;
};

// Opens what a new region is to replace, and makes an empty file if there is nothing. Fails with
// Errc::already_exists for a stranger's link, unless it leads to a region.
Medium open_to_replace(const std::string& path);
// A new, empty file beside `path`, which is to take its name. Whatever had the draft's name is deleted.
Medium make_draft(const std::string& path, std::string_view suffix);

// If it fails, what was there still works. An old file is replaced, never cut short: its peers have it
// mapped.
void create_medium(const std::string& path, const PoolSpec& spec, bool overwrite, const FormatSteps& steps);

}  // namespace fablock::detail
