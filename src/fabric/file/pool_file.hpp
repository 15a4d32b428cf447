// A labelled medium, mapped. The mapped and direct back ends stand on it.
#pragma once

#include <mutex>

#include "fabric/file/revocation_word.hpp"
#include "fabric/file/write_backs.hpp"
#include "fabric/file/write_witness.hpp"
#include "fabric/file/writers_lock.hpp"
#include "platform/system.hpp"
#include "platform/this_process.hpp"

namespace fablock::detail {

class Errand;

// Made by a fabric, so that it can refuse to work in a forked child.
class ForkCheck {
 public:
  bool forked() const { return ThisProcess::generation() != generation_; }
  void require_same_process() const {
    if (forked()) [[unlikely]] {
      refuse();
    }
  }

 private:
  [[noreturn]] static void refuse();

  std::uint32_t generation_ = ThisProcess::generation();
};

class PoolFile {
 public:
  static constexpr std::chrono::milliseconds kLookPeriod{250};  // Of require_present().

  PoolFile(Medium medium, const Label& label, Use use = Use::shared);
  PoolFile(const PoolFile&) = delete;
  ~PoolFile();

  // What its destruction does. Nothing may be stored through it afterwards.
  void close();

  const Medium& medium() const { return medium_; }
  const Mapping& mapping() const { return mapping_; }
  const Label& label() const { return label_; }
  const PoolSpec& spec() const { return label_.spec; }
  // A device has none.
  const std::optional<Visits>& visits() const { return visits_; }
  const std::optional<Closing>& closing() const { return closing_; }

  // Items of the control plane, from `offset` bytes into it, ready to touch. A new pool's are all zero.
  template <class Item>
  std::span<Item> control(std::uint64_t offset, std::size_t count) const {
    mapping_.reserve(kControlOffset + offset, count * sizeof(Item), Intent::write);
    return {reinterpret_cast<Item*>(mapping_.data() + kControlOffset + offset), count};
  }

  // Part of the region, ready to touch, or Errc::no_space.
  std::byte* region(Address address, std::size_t size, Intent intent) const {
    mapping_.reserve(kRegionOffset + address, size, intent);
    return reserved(address);
  }
  // As Mapping::read().
  template <class Look>
  void read_region(Address address, std::size_t size, const Look& look) const {
    mapping_.read(kRegionOffset + address, size, look);
  }
  // An address that region() has given before.
  std::byte* reserved(Address address) const { return mapping_.data() + kRegionOffset + address; }
  // Makes whole pages of a file's region a hole. False if the file system cannot.
  bool punch(AddressRange pages) const {
    return mapping_.punch(kRegionOffset + pages.begin, pages.end - pages.begin);
  }

  // Call it before anything is stored. It fails if the file is being restored, or was since it was opened.
  void begin_writing() const;
  // False only with Use::exclusive. Even that keeps out writers alone, if a reader was there first.
  bool may_have_readers() const { return !use_.is_exclusive(); }
  // The earliest format whose programs may be writing the file without the writers' lock, or else the
  // label's version. A migration's end says that such programs are fenced.
  std::uint32_t earliest_writers() const;
  void note_earlier_writers_fenced() const;

  // Whether the control plane's words carry checks, as they do from the label's version 2 on.
  bool checked() const { return checked_; }
  // As begin_writing(), and brings a label of version 1 up to date, once `add_checks` has done so for the
  // control plane. That fails while a program of that format has the file open.
  void upgrade(const std::function<void()>& add_checks);
  // The same for a label of a later version.
  void raise_label();
  // Has `extend` add what format 4 has in the control plane, before either of those raises the label.
  void before_raising_label(std::function<void()> extend) { extend_ = std::move(extend); }
  // Whether the label says so by now. Another process may have raised it.
  bool has_office_seats() const { return current_ || read_label(medium_).version >= kOfficeSeatsVersion; }
  // These fail with Errc::corrupt if the word is damaged.
  Revocation read(const RevocationWord& word) const { return decode(word.load()); }
  // Raises the word, and gives what it holds afterwards. The first revocation of a life stands.
  Revocation advance(RevocationWord& word, const Revocation& revocation) const;
  [[noreturn]] void fail_damaged() const;

  // Fails unless the file is the original, at its latest, and has lost nothing in a restart or to its disk.
  void require_sound() const;
  // The same, and unless `life` can be attached to a seat which is revoked through `revoked`. Counts a visit.
  void admit(Life life, Life revoked);

  // Fails if a word server has begun to take the file over.
  void require_no_server() const;

  // A life calls it once a write has landed, and before that is confirmed.
  void count_write(Seat seat) const;
  // Fails with `code` once the file has been deleted, moved, overwritten or cut short, or its disk has
  // refused a write. It looks a few times a second.
  void require_present(Errc code) const;
  // A life calls it before it confirms anything. It waits for the WriteWitness, unless the caller is the
  // thread that `beats` or AnswersNobody. It fails with Errc::revoked if the path no longer leads to the
  // file, which only a system call can tell.
  void prepare_to_confirm(bool beats) const;
  // Whether all that is known to be wrong is that the path led elsewhere, or nowhere, at some look.
  bool awaits_its_path() const { return fate_ == Fate::unnamed && !is_lost(); }
  // Ends that, once the life that met it is revoked. It fails for good where a new opening would be refused.
  void resume() const;
  // Whether the mapping, or that of a mark, has been given up.
  bool is_lost() const { return mapping_.lost() || (visits_ && visits_->lost_a_mark()); }
  // Whether this is the same file and pool as that one, and no older than it was last seen to be.
  bool continues(const PoolFile& lost) const;
  // For the format that replaces the file, and has yet to read who was in it.
  void stop_looking() const { next_look_ = Duration::max(); }
  // Runs a sync of the file or a part of it. For a peer it also fails if the disk has refused any earlier
  // write, since the kernel takes such a page for clean and tells only one sync.
  void persist(const std::function<void()>& sync) const;
  // Syncs the file. False if its disk has refused a write, now or earlier, after which it needs a restore.
  bool save() const;
  // Whether its disk may have refused a write since its last peer was killed or paused. The kernel tells only
  // the first program that asks.
  bool may_hide_refused_write() const;

 private:
  // Only `unnamed` can end: the path does not lead to the file, which still has some name.
  enum class Fate : std::uint8_t { present, unnamed, replaced, restored, unsaved, lost };

  void raise_label(const std::function<void()>& add_checks);
  bool exclude_writers();
  bool is_overtaken() const { return writers_ && writers_->overtaken(); }
  Revocation decode(std::uint64_t word) const;
  void require_no_fate(Errc code) const;
  bool meet(Fate fate) const;
  Fate fate_without_path() const;
  Fate look_for_file() const;
  void keep_visits_rising(Duration now) const;
  bool note_visits(Duration now) const;
  void tell_of_writes() const;

  Medium medium_;
  const Label label_;
  const UseLock use_;
  Mapping mapping_;
  mutable std::optional<WritersLock> writers_;
  std::optional<Visits> visits_;
  std::optional<Closing> closing_;
  mutable std::optional<WriteBacks> write_backs_;
  const ForkCheck fork_check_;
  std::atomic<bool> joined_ = false;
  std::atomic<bool> checked_;
  std::atomic<bool> current_;  // The label's version is.
  std::mutex upgrading_;
  std::function<void()> extend_ = [] {};

  mutable std::atomic<Duration> next_look_{};  // By the coarse clock. It stays due once the file has gone.
  mutable std::atomic<std::uint64_t> visits_seen_ = 0;
  mutable std::atomic<Duration> visits_rose_at_{};
  mutable std::atomic<Fate> fate_ = Fate::present;
  mutable WriteWitness witness_;
  std::unique_ptr<Errand> distant_visits_, tending_;
};

}  // namespace fablock::detail
