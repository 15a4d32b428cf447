// What the two back ends that map a medium have in common.
#pragma once

#include "fabric/file/boot_stamp.hpp"
#include "fabric/file/holes.hpp"
#include "fabric/file/pool_file.hpp"

namespace fablock::detail {

class FilePool : public Pool {
 public:
  const PoolFile& file() const { return file_; }
  const PoolSpec& spec() const final { return file_.spec(); }
  AddressRange next_written(AddressRange within) final { return next_written_in(file_.medium(), within); }
  std::uint64_t start_name() const final { return stamped_start(file_.medium()); }
  void persist() final {
    file_.persist([&] { file_.medium().sync(); });
  }
  void persist_part(AddressRange range) final {
    file_.persist([&] { file_.mapping().sync(kRegionOffset + range.begin, range.end - range.begin); });
  }
  bool awaits_its_path() const final { return file_.awaits_its_path(); }
  bool has_its_path_back() const final { return awaits_its_path() && file_.medium().still_named(); }
  void resume() final { file_.resume(); }

  // The newest life that can have attached to the seat, if the back end keeps that.
  virtual Life last_attached(Seat seat) { return revoked_through(seat); }
  // Fails if any word that a seat's joiner or revoker reads is damaged.
  virtual void require_sound_revocations() = 0;
  // For a restore, while no other process has the file open. It mends a damaged control plane too.
  virtual void end_every_life() = 0;
  void close_file() { file_.close(); }
  void raise_label() { file_.raise_label(); }

 protected:
  FilePool(Medium medium, const Label& label, Use use) : file_(std::move(medium), label, use) {}

  PoolFile file_;
};

}  // namespace fablock::detail
