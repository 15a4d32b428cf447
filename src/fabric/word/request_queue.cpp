#include "fabric/word/request_queue.hpp"

#include <algorithm>
#include <utility>

namespace fablock::detail::word {
namespace {

constexpr std::size_t kUsualRunBytes = 1000;
// What a request takes up besides its bytes, so that empty ones cannot pile up either.
constexpr std::size_t kRequestBytes = 256;
constexpr Verb kRelaxedRun = Verb::relaxed_run;

}  // namespace

const RequestTicket& RequestQueue::open_run() {
  if (!open_) {
    LinkRequest& run = *add_call(std::exchange(spare_body_, {}));
    run.is_run = open_ = true;
    run.body.reserve(kUsualRunBytes);
    writer_ = {};
  }
  return requests_.back();
}

std::size_t RequestQueue::add(const Access& access, bool joins) {
  open_ = open_ && requests_.back()->has_room_for(access);
  LinkRequest& run = *open_run();
  const std::size_t place = run.read_bytes;
  const std::size_t added = run.add(writer_, access, joins);
  backlog_bytes_ += added + (run.read_bytes - place);
  if (!access.reads()) write_bytes_ += added;
  return place;
}

LateRead RequestQueue::add_late_read(Address line) {
  const Access access{Operation::pinned_read, line, kLineBytes};
  open_ = open_ && requests_.back()->has_room_for(access);
  const RequestTicket& run = open_run();
  const bool recorded = run->recorded;
  LateRead read{run, run->body.size(), add(access, false)};
  AccessWriter::set_pinned(run->body, read.head, false);
  run->recorded = recorded;
  return read;
}

void RequestQueue::pin(const LateRead& read) {
  if (read.run->numbered) return hold_back({read.run});
  AccessWriter::set_pinned(read.run->body, read.head, true);
  read.run->recorded = true;
}

void RequestQueue::hold_back(const std::vector<RequestTicket>& requests) {
  if (open_ && requests_.back()->after == requests) return;
  open_ = false;
  std::ranges::copy(requests, std::back_inserter(open_run()->after));
}

void RequestQueue::require_no_failed_bar() const {
  if (bar_ && bar_->finished()) bar_->answer();
}

const RequestTicket& RequestQueue::add_call(Bytes request) {
  RequestTicket call = std::make_shared<LinkRequest>();
  call->body = std::move(request);
  return add_request(std::move(call));
}

const RequestTicket& RequestQueue::add_request(RequestTicket request) {
  open_ = false;
  backlog_bytes_ += kRequestBytes + request->body.size() + request->read_bytes;
  write_bytes_ += request->write_bytes;
  if (bar_ && bar_->finished() && !bar_->error) bar_.reset();
  if (bar_) request->after.push_back(bar_);
  return requests_.emplace_back(std::move(request));
}

LinkRequest* RequestQueue::next_to_send() {
  if (unsent() == 0 || sent_ == kMaxUnansweredRuns) return nullptr;
  LinkRequest& next = *requests_[sent_];
  std::erase_if(next.after, [](const RequestTicket& other) { return other->finished() && !other->error; });
  return next.after.empty() ? &next : nullptr;
}

View RequestQueue::send_next() {
  LinkRequest& request = *requests_[sent_++];
  open_ = open_ && unsent() > 0;
  if (!request.is_run) return {};
  if (request.is_relaxed) return std::as_bytes(std::span(&kRelaxedRun, 1));
  if (!std::exchange(request.numbered, true)) request.number = request.recorded ? ++numbered_ : numbered_;
  head_.clear();
  put(head_, Verb::run);
  RunHead{request.number, settled_}.put(head_);
  return head_;
}

RequestTicket RequestQueue::take_answered(View answer) {
  if (sent_ == 0) fail(Errc::refused, "an answer came for no request");
  if (requests_.front()->is_run && answer.size() != requests_.front()->read_bytes) {
    fail(Errc::refused, "an answer has the wrong size");
  }
  RequestTicket request = std::move(requests_.front());
  requests_.pop_front();
  --sent_;
  settled_ = std::max(settled_, request->number);
  backlog_bytes_ -= kRequestBytes + request->body.size() + request->read_bytes;
  write_bytes_ -= request->write_bytes;
  if (request->is_of_batch) return request;
  spare_body_ = std::move(request->body);
  spare_body_.clear();
  return request;
}

std::deque<RequestTicket> RequestQueue::take_all() {
  sent_ = backlog_bytes_ = write_bytes_ = 0;
  open_ = false;
  for (const RequestTicket& request : requests_) request->after.clear();
  return std::exchange(requests_, {});
}

RequestTicket RequestQueue::newest_write() const {
  const auto found = std::find_if(requests_.rbegin(), requests_.rend(),
                                  [](const RequestTicket& run) { return run->recorded; });
  return found == requests_.rend() ? nullptr : *found;
}

}  // namespace fablock::detail::word
