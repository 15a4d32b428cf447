// The rank and the marks of a file that is opened by path. latest.hpp has the rule.
//
// Its count is of visits: each join and each close adds one, and so does a peer that stays, once a second or
// more often. Between visits, each write is counted in its seat's line of the file, and then in that line of
// the near marks, which are mapped. A WriteWitness tells the state folder of those. None of this is synced,
// since a file that was open is refused after a restart in any case.
#pragma once

#include "fabric/file/label.hpp"
#include "fabric/file/latest.hpp"
#include "fabric/file/mapping.hpp"
#include "fabric/file/write_counts.hpp"

namespace fablock::detail {

class Visits {
 public:
  // Whether something else says that the file is the latest, so that its mark may be missing.
  enum class Vouched : std::uint8_t { no, yes };

  // Not for a device. The medium and the mapping must outlive it.
  Visits(const Medium& medium, const Mapping& mapping, const Label& label);

  std::uint64_t count() const { return counts_[0].count.load(); }

  // These fail with Errc::bad_region unless the file is the latest.
  void require_latest(Vouched vouched = Vouched::no) const;
  // The same by the marks of servers, which the file has not heard of if it is a copy from before them.
  void require_never_served() const;
  // The path of a mark, a server's too, by which the file is known to lack writes.
  std::optional<std::string> mark_of_later_state() const;
  // The same for a copy, by the marks of the pool's other files. They are looked for in `folders` too.
  std::optional<std::string> mark_of_later_copy(std::vector<std::filesystem::path> folders) const;
  // Counts a visit.
  void add(Vouched vouched, Marks::Reach reach) const;
  // Tells the state folder of the count as it is. It may wait for that disk.
  void tell_state_folder() const;
  // The same for the counts of writes, which a container's twins do not outlast.
  void tell_state_folder_of_writes() const;
  // Opens the marks that take those counts, and keeps them open: a peer may give up its rights, or run out of
  // descriptors. Only one thread at a time may be in these two calls.
  void reach_state_folder() const;
  // Fails if this user may not write the mark beside the file.
  void require_writable() const { marks_.require_writable(); }
  // Tells the mark of the file without counting a visit, for a server that takes it over.
  void hand_over() const;

  // After add(), for a write that has landed and is not confirmed yet. False if the file has gone back.
  bool count_write(Seat seat) const;
  // Then writes are no longer counted there.
  bool lost_a_mark() const { return beside_.lost() || twin_.lost(); }

  // Has the marks refuse the file until it is restored.
  void condemn() const;
  // Gives the file a new restore number, and so makes it the latest. Nobody else may have it open.
  void start_afresh() const;

 private:
  Testimony testimony_for_latest(Vouched vouched, Marks::Reach reach) const;
  std::optional<Doubt> doubt_by(const Testimony& said, std::uint64_t marked_at) const;
  std::optional<Doubt> doubt_by_servers() const;
  bool lacks_writes(const Mark& mark, const std::string& path) const;
  bool lacks_writes(const Mark& mark, const Descriptor& file) const;
  // Fails, where count() would give one from a lost mapping.
  std::uint64_t true_count() const;
  Mark mark_after(const Testimony& said) const;
  [[noreturn]] void refuse(const Doubt& doubt) const;

  const Medium& medium_;
  const Mapping& mapping_;
  const Label label_;
  const Marks marks_;
  const CountPage counts_;
  mutable MarkedWrites beside_, twin_;
  mutable std::array<Descriptor, 2> distant_;
};

}  // namespace fablock::detail
