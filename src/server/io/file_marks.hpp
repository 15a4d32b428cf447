// The real StripeMarks: those of one stripe of a file, for a lone server or a mirror.
#pragma once

#include <mutex>

#include "server/core/stripe_marks.hpp"
#include "server/io/siblings.hpp"
#include "server/io/stripe_file.hpp"
#include "server/io/write_tally.hpp"

namespace fablock::detail::server {

class FileMarks final : public StripeMarks {
 public:
  // The file must outlive it. `table_floors` gives those that the table in the file has, or zeros.
  FileMarks(StripeFile& file, std::uint32_t stripe, std::optional<std::uint32_t> mirror,
            std::function<RestoredTo()> table_floors);

  // For a server that only a restore will use. Its marks say that nothing has been used here, if that is so.
  void stage();
  // Fails if the file has been written over. It does not wait for a flush, which looks for itself.
  void look_at_file();

  const Testimony& testimony() const override { return testimony_; }
  std::optional<std::string> mark_of_later_copy(const Claim& copy) const override;
  bool file_had_writes() const override { return file_had_writes_; }
  RestoredTo floors() const override;
  std::uint64_t begin_stint(std::span<const Stint> earlier) override;
  std::uint64_t next_restore(std::uint64_t highest) override;
  void save(CopyRank rank) override;
  void note_flush(std::uint64_t end, bool writes) override;
  void note_floors() override;

 private:
  LastWrite last_write_at(CopyRank rank) const;
  RestoredTo floors_in_file() const { return floors().raised_to(table_floors_()); }
  void write();
  void make_missing_marks();

  const Medium& medium_;
  FileDisk& disk_;
  const std::uint64_t pool_id_;
  const std::uint32_t stripe_;
  const Marks marks_;
  Testimony testimony_;
  const bool file_had_writes_;
  const std::uint64_t stint_;
  const std::function<RestoredTo()> table_floors_;

  std::mutex mutex_;
  Siblings siblings_;
  WriteTally tally_;
  Mark mark_;
  std::vector<Stint> recent_;
  OpenMarks open_;
  Time next_try_ = Time::min();
  bool writes_stamped_ = false;
};

}  // namespace fablock::detail::server
