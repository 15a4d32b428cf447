// What copying, scrubbing and salvage may do to a store, beyond its own interface. Nothing that serves
// clients uses it.
#pragma once

#include "server/core/recovery.hpp"

namespace fablock::detail::server {

class StoreMaintenance {
 public:
  explicit StoreMaintenance(Store& store) : store_(store), parts_(*store.parts_) {}

  Store& store() const { return store_; }
  EventLoop& loop() const;
  const Area& area() const;
  Pages& pages() const;
  // What opening found, less what has been taken from it.
  Recovery& found() const;

  // Call it after using the pages. As Store::tidy(), and it may begin a checkpoint.
  void after_use() const;
  void raise(Fault fault) const;
  // Runs the job on the checkpoints' worker, so that none changes the file meanwhile.
  void read_file(std::function<void(Disk&)> job, Step done) const;
  // As Store::read_ahead(), and then the store's listener hears of it.
  void read_ahead(std::vector<std::uint64_t> pages, Step done) const;

  // The rest is for rewriting a store. It has a fault all the while, and its log is out of use.

  // Runs the step once no job is under way, and no checkpoint waits to be.
  void when_quiet(Step step) const;
  // Gives up all that it has or was about to write, and then takes the step. Its fault is `empty`.
  void clear(Step cleared) const;
  // While it fills, it checkpoints without a log. Gives what it was, which a fault sets to false.
  bool set_filling(bool filling) const;
  // Of a copy's pages. The second gives what the next checkpoint has beyond its share.
  void note_copied(std::size_t bytes) const;
  std::size_t copied_too_soon() const;
  // Until its end, damage is only listed. It starts the store if need be, which may throw.
  void begin_salvage() const;
  bool salvaging() const;
  void end_salvage() const;
  // For when every stored page has been read.
  void note_all_summed() const;
  void set_applied(Position position) const;
  Index last_logged() const;
  // While it is quiet: writes the pages and the state as they are in memory, and empties the log. A crash
  // meanwhile leaves the first fault, and a later one the second.
  void rebase(Fault::Kind fault_midway, std::optional<Fault::Kind> fault_after, Step done) const;
  bool has_steps_waiting() const;
  void lift_fault() const;

 private:
  Store& store_;
  Store::Parts& parts_;
};

}  // namespace fablock::detail::server
