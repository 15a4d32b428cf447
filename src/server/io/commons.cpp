#include "server/io/commons.hpp"

#include <unistd.h>

#include "server/core/store.hpp"

namespace fablock::detail::server {

Commons::Commons(unsigned most_stripes)
    : shares_{static_cast<std::size_t>(sysconf(_SC_PHYS_PAGES) * getpagesize() / 2)},
      threads_(std::make_shared<CommonThreads>(most_stripes)) {}

Commons::Member::Member(std::shared_ptr<Commons> commons) : commons_(std::move(commons)) {
  ++commons_->shares_.stripes;
}

Commons::Member::~Member() {
  commons_->page_memory_.expect(0, expected_bytes_);
  --commons_->shares_.stripes;
}

void Commons::Member::provide_for(StoreOptions& store) {
  store.shares = &commons_->shares_;
  store.page_memory = &commons_->page_memory_;
  store.expect_pages = [this](std::size_t bytes) {
    commons_->page_memory_.expect(bytes, std::exchange(expected_bytes_, bytes));
  };
}

}  // namespace fablock::detail::server
