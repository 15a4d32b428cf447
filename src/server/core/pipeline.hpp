// The one way in which a leader's front end changes its stripe: it proposes entries, as far as the log, the
// checkpoints and the disks have room for them.
#pragma once

#include <optional>

#include "server/core/room.hpp"

namespace fablock::detail::server {

class Store;

// The part of a Consensus that takes entries. It is called only while that leads.
class Committer {
 public:
  virtual ~Committer() = default;

  // Whether it has room. While it has none, requests gather for the next entry.
  virtual bool wants_entry() const = 0;
  // Whether another server will take over what a full disk holds up here.
  virtual bool gives_way() const { return false; }
  // What enough disks have for entries to be committed, given what its own has.
  virtual Room room(const Room& own) const { return own; }
  // How many more pages it may turn out to have, once a disk that it expects soon has been heard of.
  virtual std::uint64_t pages_in_doubt(const Room& /*own*/) const { return 0; }
  // Whether a mirror that is short of room has a checkpoint under way.
  virtual bool another_checkpoints() const { return false; }
  virtual Index propose(Bytes payload) = 0;
};

class Pipeline {
 public:
  Pipeline(Store& store, Committer& committer) : store_(store), committer_(committer) {}

  bool wants_entry() const;
  // The checkpoint is not keeping up, so only heartbeats and revocations should be proposed for now.
  bool crowded() const;
  // Grows while checkpoints get anywhere.
  std::uint64_t checkpoint_pieces() const;
  void propose(Bytes payload) { committer_.propose(std::move(payload)); }
  // Has a step called after each command that is applied. It may read, and not propose.
  void after_each_command(Step step);

  // The disk is full, and no other server will take over.
  std::optional<Error> lack_of_space() const;
  // For pages that are not stored yet, on enough disks to commit them.
  Room room();
  // How many more it may soon turn out to have, when another mirror answers.
  std::uint64_t pages_in_doubt();
  // How many new pages the entries need that are not applied yet.
  void promise_pages(std::uint64_t pages);
  // Until such a checkpoint ends, room() counts the pages that it has written twice.
  bool checkpoint_is_going_on() const;
  void hurry_checkpoint();
  // Whether room() is known to be too low for a while, for any of those reasons and on any mirror.
  bool room_may_grow();
  bool shares_its_disk() const;

 private:
  Store& store_;
  Committer& committer_;
};

}  // namespace fablock::detail::server
