// The tries of `fablock run` also keep their sightings in the user's state folder, where those of another
// machine do not overwrite them.
#pragma once

#include <filesystem>

#include "membership/sightings.hpp"

namespace fablock::cli {

class FolderNotebook final : public detail::Notebook {
 public:
  explicit FolderNotebook(const detail::Member& member);

  void recall(detail::Sightings& sightings) const override;
  void keep(const detail::Sightings& sightings, detail::Time until) const override;

 private:
  detail::Sightings read_folder() const;
  void write_folder(const detail::Sightings& sightings) const;

  std::filesystem::path path_;
};

}  // namespace fablock::cli
