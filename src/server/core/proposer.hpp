// Decides what a leader logs. It knows the state that the stripe will have once all that it has proposed is
// applied, so a revoked life's write, or a run that was sent twice, never reaches the log.
#pragma once

#include <unordered_map>

#include "server/core/request.hpp"
#include "server/core/state_machine.hpp"
#include "server/core/store.hpp"

namespace fablock::detail::server {

// Commands are counted from 1, from when the server began to lead.
using CommandCount = std::uint64_t;

class Proposer {
 public:
  struct Verdict {
    bool logged = false;
    CommandCount after = 0;  // The request is answered once this many commands are applied.
    std::optional<Error> refusal{};
  };

  // Every entry in the log must have been applied.
  explicit Proposer(Store& store) : store_(store), access_(store.machine().state().access) {}

  bool has_room(const Request& request) const {
    return payload_.size() + kMaxCommandHeadBytes + request.recorded.size() <= kMaxPayloadBytes;
  }
  // For a request that may need logging. If it does, it joins the next entry.
  Verdict judge(word::Attach& client, const Request& request);
  // Empty if nothing has joined it.
  Bytes take_payload();

  void note_applied() { ++applied_; }
  void forget_applied();
  CommandCount applied() const { return applied_; }

 private:
  struct InFlight {
    std::uint64_t number;
    CommandCount command;
  };

  bool is_new(const word::Attach& client, const Request& run) const;
  bool is_new(const Command& command) const;
  void require_space(View accesses);

  Store& store_;
  AccessControl access_;
  std::unordered_map<std::uint64_t, InFlight> streams_;  // The newest run of each that is not applied yet.
  Bytes payload_;
  CommandCount proposed_ = 0, applied_ = 0;
};

}  // namespace fablock::detail::server
