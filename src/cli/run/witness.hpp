// Tells a signal that went to the whole job from one that went to `fablock run` alone. The kernel does not
// say, so an idle process stands in the job's process group, with every signal blocked, and is asked what it
// has had. It goes by another name and another executable than `fablock`, since what is sent to every process
// of that program has not reached the command.
#pragma once

#include <sys/types.h>

#include <span>

#include "platform/descriptor.hpp"

namespace fablock::cli {

// main() calls it first. It does not return if this process was started as a witness.
void act_if_witness(std::span<char* const> arguments);

class Witness {
 public:
  // Signals must be blocked. `words` are the last of the program's arguments.
  explicit Witness(std::span<char* const> words);
  Witness(const Witness&) = delete;
  ~Witness();

  // Whether it has had this signal since it was last asked.
  bool had(int signal) const;

 private:
  pid_t id_ = 0;
  detail::Descriptor socket_;
};

}  // namespace fablock::cli
