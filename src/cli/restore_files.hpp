// The files in which a restore keeps the rows that it takes out, and its losses until it has printed them.
#pragma once

#include "cli/output.hpp"
#include "platform/file_access.hpp"
#include "restore/restore.hpp"

namespace fablock::cli {

class RestoreFiles {
 public:
  // `save_to` is the file for the rows, or empty for the region's usual one.
  RestoreFiles(const std::string& region, const std::string& save_to);

  // These two are durable.
  void save(std::span<const detail::TakenRow> rows);
  // `id` is that of the table or the pool which has had the losses.
  void note(std::uint64_t id, std::span<const detail::Loss> losses) const;
  // Adds those of any restore that was cut short.
  void recall(std::uint64_t id, std::vector<detail::Loss>& losses);
  // Once they have been printed.
  void forget(std::uint64_t id) const;

  // The rows' file, if this restore or one that was cut short has added to it.
  const std::optional<std::string>& saved_to() const { return saved_to_; }

 private:
  std::string losses_file(std::uint64_t id) const;
  void name_new_list() const;
  void add_durably(const std::string& path, const std::vector<Json>& objects) const;

  const std::string region_;
  const detail::FileAccess writers_;
  const std::string rows_file_;
  const bool in_state_folder_;
  std::optional<std::string> saved_to_;
};

}  // namespace fablock::cli
