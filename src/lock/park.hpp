// How a waiter sleeps behind a hold that may last for hours.
#pragma once

#include "lock/record.hpp"
#include "membership/member.hpp"

namespace fablock::detail {

// Returns once the domain has passed on from that record's holder, the roster has changed since `ticket`, or
// `until` has come. It only reads, and it may return sooner.
void park(Member& member, DomainIndex index, const Record& record, std::uint32_t ticket, Time until);

}  // namespace fablock::detail
