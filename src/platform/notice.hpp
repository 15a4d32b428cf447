// Bad news for a program that makes no call, by callback or descriptor: that a guard has lost its lock.
#pragma once

#include <functional>
#include <list>
#include <memory>
#include <mutex>
#include <stop_token>
#include <thread>
#include <vector>

#include "fablock/error.hpp"
#include "platform/beacon.hpp"

namespace fablock::detail {

// One guard's. A callback hears one cause. Errc::revoked stands for good, and any other until retract().
class Notice {
 public:
  using Callback = std::function<void(const Error&)>;

  Notice();
  ~Notice();

  // These are for the guard's thread. After withdraw() no callback runs, but one that has called it.
  void listen(Callback callback);
  int descriptor();
  // It calls `meanwhile` again and again while a callback runs on another thread.
  void withdraw(const std::function<void()>& meanwhile = {});
  // Even if it was retracted.
  bool was_given() const { return was_given_; }

  // It never waits for a callback.
  void give(const Error& cause);
  // The same, for a cause that stands whatever its code.
  void give_for_good(const Error& cause);
  void retract();

 private:
  // The callbacks that will hear the next cause.
  struct Audience {
    std::stop_source call;
    std::optional<Error> cause;
    std::atomic<std::thread::id> teller;
  };

  std::atomic<bool> was_given_{false};
  std::mutex mutex_;  // Guards the rest.
  std::shared_ptr<Audience> audience_;
  std::list<std::weak_ptr<Audience>> audiences_;  // An earlier one lasts until it has been told.
  std::optional<Error> cause_;
  bool for_good_ = false;
  std::optional<Beacon> beacon_;
  std::list<std::stop_callback<std::function<void()>>> listeners_;
};

// Those of one life.
class Notices {
 public:
  std::shared_ptr<Notice> add();
  // To the guards of the moment. After Errc::revoked, to later ones too.
  void give(const Error& cause);
  // The trouble has passed. It is cheap if there was none.
  void retract();

 private:
  std::vector<std::shared_ptr<Notice>> all();

  std::atomic<bool> given_{false};
  std::mutex mutex_;
  std::vector<std::weak_ptr<Notice>> notices_;
  std::optional<Error> end_;
};

}  // namespace fablock::detail
