// A call on columns of which some may be tied to a guard. With no tie it does nothing.
#pragma once

#include "fablock/column.hpp"
#include "platform/fork.hpp"
#include "platform/interruption.hpp"
#include "table/tie.hpp"

namespace fablock::detail {

struct Tenure;

inline constexpr const char* kGuardUnlocked = "the guard that the column is tied to was unlocked";

// While it lasts, the guard's unlock cancels the call's waits, and waits for its end.
class TiedCall {
 public:
  // Fails if the guard has been unlocked, or cannot fence these columns.
  explicit TiedCall(std::span<const Column> columns);
  TiedCall(const TiedCall&) = delete;
  ~TiedCall();

  Tie* tie() const { return tie_; }
  // Runs a part of the call that may throw a timeout. Outside, nothing tells that the unlock caused it.
  template <class Body>
  auto wait(Body&& body) const {
    return attempt_call(body).value();
  }
  // For a call that is about to wait. Fails with Errc::revoked unless the guard's life is the present one.
  void require_life(Peer& peer) const;
  // For a call that has locked the columns by itself. Fails with Errc::revoked in another life (T1).
  void writes_under(std::span<const Guard> taken);
  // Those writes have landed, or never will. So the guard's unlock need not ask about them.
  void decided() const;

 private:
  Tie* tie_ = nullptr;
  std::optional<Interruption> unlocking_;
  std::vector<std::pair<DomainIndex, Epoch>> grants_;
};

// The present life, for a call that can land in no later one.
std::shared_ptr<Tenure> tenure_of_guard(Peer& peer);
// What a tied call gives in a later life than its guard's.
Error guard_revoked();

// Keeps the present caller's guards until the commit of an `unknown` row is decided, though it is tied to
// none of them. It must be a commit of that peer's own.
void note_if_in_doubt(const Peer& peer, const Receipt& receipt);

}  // namespace fablock::detail
