// How three files that have no common log become one stripe.
//
//   1. Founded.  A mirror writes down that the stripe is founded before it takes anything from a leader,
//                and a leader once another has its log. No client is served until all three have. So a mirror
//                that has not knows that the others never served without it, and may lead although both are
//                empty.
//   2. Used.     A file that clients have used, by path or through a lone server, is the stripe. Beside it,
//                an unused one counts as empty. Raft could not tell: a lone server's term counts its starts.
//   3. Rivals.   Nothing chooses between used files. Unless they are known to have the same last write, the
//                mirrors wait until the operator has taken all but one away.
//   4. Alone.    A lone server that takes on mirrors goes on serving while it fills them. It stops committing
//                alone when the first copy ends, and that copy has all that it committed so.
//   5. Left over. Restored copies of one backup are one region, and Raft would refill a new one from the logs
//                of an earlier one. So it does not speak to their mirrors until they have been emptied.
//                No clock can say which is the earlier, so that holds for every other era.
#pragma once

#include "server/mirror/group_reports.hpp"
#include "server/mirror/replica.hpp"

namespace fablock::detail::server::mirror {

class Founding {
 public:
  Founding(Number self, const Replica& replica);

  // For the hard state.
  bool founded() const { return founded_; }
  // Whether that is news, which must be saved.
  bool note_founded() { return !std::exchange(founded_, true); }

  // Fills in what a report says of the founding.
  void describe(Report& report) const;
  // As the file had it when this mirror started.
  const WriteId& last_write() const { return last_writes_[self_]; }
  void hear(Number other, const WriteId& last_write) { last_writes_[other] = last_write; }

  // These are for a mirror that has heard from both others, and takes no part yet.
  std::optional<std::pair<Number, Number>> rivals(const GroupReports& all) const;
  bool counts_as_empty(const GroupReports& all) const;
  // A file that was restored by its path outranks the disks of the stripe that it replaces.
  Term least_term(const GroupReports& all) const;

  // Whether this file has been restored since that mirror's stripe was founded, and has founded none itself.
  bool replaces(const Report& other) const;
  // The same may be so, or else this is an old file of that mirror's stripe. Only the operator can tell.
  bool may_replace(const Report& other) const;
  // An empty mirror may only be repeating the starts that such a one recalls, by which this file would look
  // old. So they count only once the third has reported, and is no such one.
  bool may_repeat_left_over(const Report& other) const;
  void note_not_left_over(Number other) { not_left_over_[other] = true; }
  // Whether an empty mirror knows this one by the very start that such a one has been heard to recall. That
  // start was the earlier file's, and says nothing of this one.
  bool repeats_left_over(const Report& other) const;
  void note_left_over(const Report& other) { left_over_starts_[other.mirror] = other.starts[self_]; }

  // For a leader that has not stored the founding yet.
  bool commits_alone(bool has_the_only_log, bool lost) const;

 private:
  Term era_of_file() const;
  bool is_new_beside_empty(const Report& other) const;
  bool offers_used_file(const GroupReports& all, Number mirror) const;

  const Number self_;
  const Replica& replica_;
  bool founded_;
  std::array<bool, kMirrors> not_left_over_{};
  std::array<std::optional<Start>, kMirrors> left_over_starts_{};  // Of this mirror, as each recalls it.
  std::array<WriteId, kMirrors> last_writes_{};
};

}  // namespace fablock::detail::server::mirror
