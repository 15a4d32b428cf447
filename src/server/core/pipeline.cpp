#include "server/core/pipeline.hpp"

#include "server/core/state_machine.hpp"
#include "server/core/store.hpp"

namespace fablock::detail::server {

bool Pipeline::wants_entry() const { return committer_.wants_entry() && !store_.fault(); }

bool Pipeline::crowded() const { return store_.crowded(); }

std::uint64_t Pipeline::checkpoint_pieces() const { return store_.checkpoint_pieces(); }

void Pipeline::after_each_command(Step step) { store_.machine().after_each_command(std::move(step)); }

std::optional<Error> Pipeline::lack_of_space() const {
  std::optional<Error> full = store_.lack_of_space();
  return full && committer_.gives_way() ? std::nullopt : full;
}

Room Pipeline::room() { return committer_.room(store_.room()); }

std::uint64_t Pipeline::pages_in_doubt() { return committer_.pages_in_doubt(store_.room()); }

void Pipeline::promise_pages(std::uint64_t pages) { store_.promise_pages(pages); }

bool Pipeline::checkpoint_is_going_on() const { return store_.checkpoint_is_going_on(); }

bool Pipeline::room_may_grow() {
  return checkpoint_is_going_on() || committer_.another_checkpoints() || pages_in_doubt() != 0;
}

bool Pipeline::shares_its_disk() const { return store_.shares_its_disk(); }

void Pipeline::hurry_checkpoint() {
  if (checkpoint_is_going_on()) store_.hurry_checkpoint();
}

}  // namespace fablock::detail::server
