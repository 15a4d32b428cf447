#pragma once

#include "membership/member.hpp"

namespace fablock::detail {

// For the message of a timeout, such as "pid 812 on host7, in seat 3, epoch 41". Empty if nobody holds it
// now.
std::string name_holder(Member& member, DomainIndex index);
// Such as "pid 7 on ann".
std::string name_process(Member& member, Seat seat, Life life);

}  // namespace fablock::detail
