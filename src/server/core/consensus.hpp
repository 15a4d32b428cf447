// The seam between the front end, which turns requests into entries, and whatever makes an entry committed:
// one disk, or a majority of mirrors.
//
// The front end judges each request against all the entries that it has proposed, so entries are
// unconditional. That is sound because an entry is only ever committed after the same entries that preceded
// it in its leader's log.
#pragma once

#include <optional>
#include <utility>

#include "server/core/pipeline.hpp"
#include "server/core/stripe_view.hpp"

namespace fablock::detail::server {

class Consensus {
 public:
  // It is never called from inside Pipeline::propose() or confirm().
  class Listener {
   public:
    virtual ~Listener() = default;

    // This server leads, and has applied every entry with commands that its log holds.
    virtual void on_leading(const StripeView& stripe, Pipeline& pipeline) = 0;
    // It leads no longer, or its store has a fault. Proposals are in doubt, and confirmations are dropped.
    virtual void on_deposed() = 0;
    // The lead will soon move to the server at that address. Gives the number of clients that were told.
    virtual std::size_t on_successor(const std::string& /*address*/) { return 0; }
    // About how many are using this server.
    virtual std::size_t count_processes() const = 0;
    // Follows each Store::apply() while it leads.
    virtual void on_applied() = 0;
    // Pipeline::wants_entry() may have become true, or Pipeline::crowded() false.
    virtual void on_room() = 0;
  };

  virtual ~Consensus() = default;

  // It may block, and throw. The loop is not running yet.
  virtual void start(Listener& listener) = 0;
  // Before stop(). Passes its work to other servers, as far as it can within a few seconds.
  virtual void leave(Step done) { std::exchange(done, {})(); }
  // Deposes the listener and closes the store.
  virtual void stop(std::function<void(Result<>)> done) = 0;

  // These are called only while it leads.

  // Calls `confirmed`, perhaps at once, when no other server can have led between on_leading() and this call.
  // Confirmations come in the order of asking.
  virtual void confirm(Step confirmed) = 0;
  // A peer, or one that is about to join, reaches this server while it leads, and hears its replies.
  virtual void note_peer() {}
  // Where the stripe's mirrors are now, if it has any.
  virtual std::span<const std::string> mirrors() const { return {}; }
  // Whether every one of them has said that it knows this build's format.
  virtual bool all_upgraded() const { return true; }

  // The whole reply for a client while it does not lead: a redirect, or a refusal.
  virtual Bytes turn_away() const = 0;
  virtual void note_turned_away(std::uint64_t /*stream*/) {}
  // Takes a connection whose first message is no attach, by Network::hand_over(). False if it has no use for
  // it.
  virtual bool take_connection(ConnectionId /*connection*/, View /*first_message*/) { return false; }

  // A client has seen the stripe at this index, which the leader has not reached.
  virtual void disk_is_old(Index /*seen*/) {}

  // Why acknowledged writes are gone, or may be, for a restore to name. Empty if nothing shows that.
  virtual std::string known_loss() const { return {}; }
  // While it does not lead: the stripe, if a restore could put it back into service.
  virtual const StripeView* restorable() const { return nullptr; }
  // Called before a restore begins, whether or not it leads. It leads by the time that it calls `ready`, and
  // on_deposed() cancels the call.
  virtual void prepare_restore(Step ready) { std::exchange(ready, {})(); }
};

}  // namespace fablock::detail::server
