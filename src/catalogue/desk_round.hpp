// What one hold of the catalogue does for the creators that wait at the desk. desk.hpp has the protocol.
// Its steps come in this order, and the reads that one starts travel with those of the owner's plan.
#pragma once

#include "catalogue/desk.hpp"

namespace fablock::detail {

class DeskRound {
 public:
  // Starts the reads of the requests. It will take at most so many names.
  DeskRound(Member& member, Desk& desk, std::size_t most_names);

  void load_requests();
  // Starts the writes of their marks, and the reads that follow those.
  void take();
  // Leaves out the requests that have been withdrawn (D1). False if there were none.
  bool drop_withdrawn();
  // Those of the requests that are left.
  std::vector<Creation*> creations();
  // `done` says that each of those has its answer or its refusal. If the answers cannot be written, their
  // creators lose patience and ask again.
  void answer(bool done);

 private:
  struct Request {
    Seat seat;
    DeskTicket ticket;
    std::vector<Creation> creations{};
    bool withdrawn = false;
  };

  void load_names(Request& request);

  Member& member_;
  Fabric& fabric_ = member_.fabric;
  Desk& desk_;
  const DeskLines* const lines_ = desk_.lines();
  std::size_t room_;
  Seat seats_ = 0;  // Those that it reads.
  std::vector<Request> requests_;
  bool loaded_ = false, taken_ = false, confirmed_ = false;
};

}  // namespace fablock::detail
