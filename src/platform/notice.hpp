// Bad news for a program that makes no call, by callback or descriptor: that a guard has lost its lock.
#pragma once

#include <functional>
#include <list>
#include <memory>
#include <mutex>
#include <stop_token>
#include <vector>

#include "fablock/error.hpp"
#include "platform/beacon.hpp"

namespace fablock::detail {

// One guard's. It is given at most once.
class Notice {
 public:
  using Callback = std::function<void(const Error&)>;

  Notice();
  ~Notice();

  // These are for the guard's thread. After withdraw() no callback runs, but one that has called it.
  void listen(Callback callback);
  int descriptor();
  void withdraw();

  // It never waits for a callback.
  void give(const Error& cause);

 private:
  std::stop_source lost_;
  std::mutex mutex_;  // Guards the rest.
  std::optional<Error> cause_;
  std::optional<Beacon> beacon_;
  std::list<std::stop_callback<std::function<void()>>> listeners_;
};

// Those of one life.
class Notices {
 public:
  std::shared_ptr<Notice> add();
  // To the guards of the moment. After Errc::revoked, to later ones too.
  void give(const Error& cause);

 private:
  std::mutex mutex_;
  std::vector<std::weak_ptr<Notice>> notices_;
  std::optional<Error> end_;
};

}  // namespace fablock::detail
