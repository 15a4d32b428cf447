// A lone server's mark: a small file beside the region's, with the last index of one stripe's log.
#pragma once

#include <mutex>

#include "fabric/file/mark.hpp"
#include "server/core/lone.hpp"

namespace fablock::detail::server {

class ServerMark {
 public:
  ServerMark(const Medium& medium, const Label& label, std::uint32_t stripe)
      : file_(medium, label.id, text(".stripe", stripe)) {}

  void require_writable() const;
  // Reads the mark, and has the server keep it up. It must outlive the server.
  void connect(StoreOptions& store, LoneOptions& lone);

 private:
  [[noreturn]] void fail_unwritable() const;
  void raise(Index index, MarkFile::Sync sync);

  MarkFile file_;
  std::mutex mutex_;
  Index index_ = 0;
};

}  // namespace fablock::detail::server
