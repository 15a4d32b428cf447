// A loop that a test turns by hand, on its own thread and with a clock of its own.
#pragma once

#include <deque>
#include <map>

#include "server/core/environment.hpp"

namespace fablock::detail::server {

class ManualLoop : public EventLoop {
 public:
  Time now() override { return now_; }
  void post(Step step) override { post_at(now_, std::move(step)); }
  void post_at(Time time, Step step) override { steps_.emplace(time, std::move(step)); }
  void offload(Worker worker, Step job, Step done) override {
    jobs(worker).emplace_back(std::move(job), std::move(done));
  }

  // Each says whether there was anything to run.
  bool run_step() {
    if (steps_.empty() || steps_.begin()->first > now_) return false;
    steps_.extract(steps_.begin()).mapped()();
    return true;
  }
  bool run_job(Worker worker) {
    if (jobs(worker).empty()) return false;
    auto [job, done] = std::move(jobs(worker).front());
    jobs(worker).pop_front();
    job();
    post(std::move(done));
    return true;
  }

  void run_until_idle() {
    while (run_step() || run_job(Worker::log) || run_job(Worker::checkpoint) || run_job(Worker::read))
      continue;
  }
  void advance(Duration duration) { now_ += duration; }

 private:
  std::deque<std::pair<Step, Step>>& jobs(Worker worker) { return jobs_[static_cast<std::size_t>(worker)]; }

  Time now_{};
  std::multimap<Time, Step> steps_;
  std::array<std::deque<std::pair<Step, Step>>, kWorkers> jobs_;
};

}  // namespace fablock::detail::server
