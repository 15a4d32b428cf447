#include "server/io/server_mark.hpp"

namespace fablock::detail::server {

void ServerMark::require_writable() const {
  const std::filesystem::path path = file_.path();
  if (euidaccess(path.c_str(), W_OK) == 0) return;
  if (errno != ENOENT || euidaccess(path.parent_path().c_str(), W_OK) != 0) fail_unwritable();
}

void ServerMark::fail_unwritable() const {
  fail(Errc::system, "this user may not write ", file_.path(),
       ", by which the server knows an old copy of its file");
}

void ServerMark::connect(StoreOptions& store, LoneOptions& lone) {
  const Result<std::optional<Mark>> found = attempt([this] { return file_.read(); });
  if (found.is(Errc::bad_region)) {
    lone.fault = {Fault::Kind::damaged,
                  text("so is the mark ", file_.path(), ", which would show an old disk")};
  } else {
    lone.mark = index_ = found->value_or(Mark{}).count;
  }
  // A mark that the power takes back is only behind the file, which is allowed.
  store.note_flush = [this](Index index) { raise(index, MarkFile::Sync::no); };
  lone.save_mark = [this](Index index) { raise(index, MarkFile::Sync::yes); };
}

void ServerMark::raise(Index index, MarkFile::Sync sync) {
  const std::lock_guard lock(mutex_);
  index_ = std::max(index_, index);
  if (sync == MarkFile::Sync::yes && !file_.write({.count = index_}, sync)) fail_unwritable();
  file_.rewrite({.count = index_});
}

}  // namespace fablock::detail::server
