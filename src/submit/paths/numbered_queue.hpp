#pragma once

#include <cstdint>
#include <deque>

namespace fablock::detail {

// A queue whose elements keep their numbers while earlier ones leave. The numbers wrap.
template <class Element>
class NumberedQueue : private std::deque<Element> {
  using Deque = std::deque<Element>;

 public:
  using Deque::back, Deque::begin, Deque::empty, Deque::end, Deque::front, Deque::pop_back, Deque::size;
  using Deque::operator[];

  std::uint32_t push_back(Element element) {
    Deque::push_back(std::move(element));
    return first_ + static_cast<std::uint32_t>(size() - 1);
  }
  void pop_front() { Deque::pop_front(), ++first_; }
  Element& numbered(std::uint32_t number) { return (*this)[number - first_]; }

 private:
  std::uint32_t first_ = 0;
};

}  // namespace fablock::detail
