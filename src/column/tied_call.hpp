// A call on columns of which some may be tied to a guard. It finds the fence of the call.
#pragma once

#include "fablock/column.hpp"
#include "platform/fork.hpp"
#include "platform/interruption.hpp"
#include "table/tie.hpp"

namespace fablock::detail {

struct Tenure;

inline constexpr const char* kGuardUnlocked = "the guard that the column is tied to was unlocked";

// Only a tie fences a read.
enum class Intention : bool { read, change };

// While it lasts, the guard's unlock cancels the call's waits, and waits for its end.
class TiedCall {
 public:
  // Fails if the guard has been unlocked, or cannot fence these columns.
  explicit TiedCall(std::span<const Column> columns, Intention intention = Intention::change);
  TiedCall(const TiedCall&) = delete;
  ~TiedCall();

  Tie* tie() const { return tie_; }
  // The tie's, or else the process's as the call began, unless every column is independent.
  const Fence& fence() const { return fence_; }
  // Runs a part of the call that may throw a timeout. Outside, nothing tells that the unlock caused it.
  template <class Body>
  auto wait(Body&& body) const {
    return attempt_call(body).value();
  }
  // For a call that is about to wait. Fails with Errc::revoked if the fence is known to refuse it.
  void require_life(Peer& peer) const;
  // For a call that has locked the columns by itself. Fails as Fence::confirm() does (T1).
  void writes_under(std::span<const Guard> taken);
  // Those writes have landed, or never will. So the guard's unlock need not ask about them.
  void decided() const;

 private:
  Tie* tie_ = nullptr;
  Fence fence_;
  Leftovers::Sending sending_;
  // Its peer, if every column is independent, and the thread had no earlier write on its way for a guard.
  const Peer* independent_ = nullptr;
  std::optional<Interruption> unlocking_;
  std::vector<std::pair<DomainIndex, Epoch>> grants_;
};

// The present life, for a call that can land in no later one.
std::shared_ptr<Tenure> tenure_within(const Fence& fence, Peer& peer);

// Keeps the fence's guards until the commit of an `unknown` row is decided. It must be the peer's own commit.
void note_if_in_doubt(const Fence& fence, const Receipt& receipt);

}  // namespace fablock::detail
