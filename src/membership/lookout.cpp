#include "membership/lookout.hpp"

#include "fabric/access.hpp"

namespace fablock::detail {

Lookout::Post::Post(Lookout& lookout, Address line, Reader reader)
    : lookout_(lookout), line_(line), reader_(std::move(reader)) {
  const std::lock_guard lock(lookout.mutex_);
  if (lookout.closed_ || lookout.posts_.size() == kMostPosts) return;
  lookout.posts_.push_back(this);
  manned_ = true;
}

Lookout::Post::~Post() {
  const std::lock_guard lock(lookout_.mutex_);
  std::erase(lookout_.posts_, this);
}

void Lookout::request(Fabric& fabric) {
  requested_.clear();
  if (const std::unique_lock lock(mutex_, std::try_to_lock); lock) {
    for (const Post* post : posts_) requested_.push_back(post->line_);
  }
  for (const Address line : requested_) request_line(fabric, line);
}

bool Lookout::show(Fabric& fabric) {
  bool news = false;
  for (const Address address : requested_) {
    const Line line = load_line(fabric, address);
    const std::unique_lock lock(mutex_, std::try_to_lock);
    if (!lock) continue;
    for (const Post* post : posts_) {
      if (post->line_ == address) news |= post->reader_(line);
    }
  }
  return news;
}

void Lookout::close() {
  const std::lock_guard lock(mutex_);
  closed_ = true;
}

}  // namespace fablock::detail
