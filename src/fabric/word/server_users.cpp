#include "fabric/word/server_users.hpp"

#include <algorithm>

#include "platform/fail.hpp"
#include "platform/socket_owner.hpp"

namespace fablock::detail::word {

void ServerUsers::note(std::uint32_t stripe, uid_t user, FileAccess file) {
  const std::lock_guard lock(mutex_);
  latest_.insert_or_assign(stripe, Server{user, std::move(file)});
}

void ServerUsers::require_allowed(uid_t user) const {
  std::unique_lock lock(mutex_);
  const auto serves = [user](const auto& stripe) { return stripe.second.user == user; };
  if (latest_.empty() || std::ranges::any_of(latest_, serves)) return;
  if (user == kUnknownUser) fail(Errc::unavailable, "it hung up, or hides which user it belongs to");
  // Looking a user's groups up may take long.
  const std::map<std::uint32_t, Server> servers = latest_;
  lock.unlock();
  const auto may_write = [user](const auto& stripe) { return stripe.second.file.rights_of(user).write; };
  if (std::ranges::none_of(servers, may_write))
    fail(Errc::unavailable, "its port has been taken by user ", user, ", who may not write the region");
}

}  // namespace fablock::detail::word
