// What the stripes of one process have in common, apart from its sockets. They may come and go at any time.
#pragma once

#include "server/core/shares.hpp"
#include "server/io/common_threads.hpp"
#include "server/io/warm_memory.hpp"

namespace fablock::detail::server {

struct StoreOptions;

// Thread-safe.
class Commons {
 public:
  // A stripe's part in them. It must outlive the stripe's store.
  class Member {
   public:
    explicit Member(std::shared_ptr<Commons> commons);
    Member(const Member&) = delete;
    ~Member();

    void provide_for(StoreOptions& store);

   private:
    const std::shared_ptr<Commons> commons_;
    std::size_t expected_bytes_ = 0;
  };

  // Its stripes may use half of the machine's memory.
  explicit Commons(unsigned most_stripes);

  const std::shared_ptr<CommonThreads>& threads() const { return threads_; }

 private:
  Shares shares_;
  WarmMemory page_memory_;
  const std::shared_ptr<CommonThreads> threads_;
};

}  // namespace fablock::detail::server
