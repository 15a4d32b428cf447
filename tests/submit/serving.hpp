// A simulated table in which one peer can be stopped while it is serving a column.
#pragma once

#include <functional>

#include "fablock/submit.hpp"
#include "submit/pacing.hpp"
#include "tests/column/scene.hpp"

namespace fablock::test {

// Its peers are slow to be found silent, so that a test chooses when each is revoked.
inline FormatOptions table_with_offers() {
  return {.peers = 4, .domains = 8, .size = 8 << 20, .dead_after = 20ms};
}

class Serving {
 public:
  explicit Serving(Scene& scene, std::uint64_t column_bytes = kPage)
      : scene(scene),
        held(holder.column("x", column_bytes)),
        sent(sender.column("x")),
        other(bystander.column("x")) {}

  // The holder has to queue, so that it serves once it has the lock. It commits "first" and is paused.
  void start(const std::function<void()>& while_it_queues = [] {}) {
    Guard blocker = other.domain().lock().value();
    holder.process.at_mark("offer.serving", [this] { holder.process.pause(); });
    first_.emplace(holder.process.async([this] { return held.append(bytes("first")); }));
    scene.world.run_for(detail::pacing::look_for({}) + 3ms);
    while_it_queues();
    blocker.unlock().value();
    ASSERT_TRUE(scene.world.run_until([&] { return holder.process.paused(); }));
  }

  // The sender's row lies in the paused holder's mailbox.
  Submission offer(std::string_view row) {
    const auto sent_it = std::make_shared<bool>(false);
    sender.process.at_mark("offer.sent", [sent_it] { *sent_it = true; });
    Submission submission = sent.submit(bytes(row)).value();
    EXPECT_FALSE(submission.done());  // Which sends it, if the mailbox was new.
    EXPECT_TRUE(*sent_it);
    return submission;
  }

  // The holder runs on, until its own call returns.
  void resume() {
    holder.process.resume();
    EXPECT_TRUE(scene.world.run_until([&] { return first_->done(); }));
  }

  Scene& scene;
  Peer& holder = scene.join();
  Peer& sender = scene.join();  // It shares the holder's cache.
  Peer& bystander = scene.join();
  Column held, sent, other;

 private:
  std::optional<sim::Task<Receipt>> first_;
};

}  // namespace fablock::test
