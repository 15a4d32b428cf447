#include "server/core/scrubber.hpp"

#include "server/core/file_check.hpp"

namespace fablock::detail::server {
namespace {

// Of one turn, so that clients go on hearing from the server.
constexpr std::size_t kMostPages = 256;
constexpr Duration kLongestTurn = std::chrono::milliseconds(10);

}  // namespace

PageNumber Scrubber::scrub_some(PageNumber first) const {
  const Time until = inside_.loop().now() + kLongestTurn;
  const PageNumber end = inside_.area().pages();
  PageNumber page = first;
  for (std::size_t count = 0; count < kMostPages && page < end; ++count) {
    page = inside_.pages().next_stored({page, end});
    if (page < end) inside_.pages().find(page++);
    if (inside_.loop().now() > until) break;
  }
  return page;
}

void Scrubber::scrub_from(PageNumber first, Step done) const {
  const PageNumber next = scrub_some(first);
  inside_.after_use();
  if (inside_.store().fault() && !inside_.salvaging()) return;
  inside_.loop().post([self = *this, next, done = std::move(done)] {
    next < self.inside_.area().pages() ? self.scrub_from(next, done) : done();
  });
}

void Scrubber::check_file(PageNumber first, std::size_t max_bytes,
                          std::function<void(std::optional<PageNumber>)> done) const {
  const auto check = std::make_shared<FileCheck>(inside_.pages(), inside_.area(), first,
                                                 std::max(max_bytes / kPageBytes, 1UL));
  inside_.after_use();
  inside_.read_file([check](Disk& disk) { check->run(disk); },
                    [inside = inside_, check, done = std::move(done)] {
                      if (check->damage()) inside.raise({Fault::Kind::damaged, *check->damage()});
                      done(check->next());
                    });
}

}  // namespace fablock::detail::server
