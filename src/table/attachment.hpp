#pragma once

#include <memory>
#include <mutex>

namespace fablock::detail {

// Room for one object of a higher layer, made at its first use. Every caller must name the same type.
class Attachment {
 public:
  template <class T>
  T& get() {
    return get([] { return std::make_shared<T>(); });
  }
  // `make` gives a shared pointer.
  template <class Make, class T = typename std::invoke_result_t<Make>::element_type>
  T& get(Make&& make) {
    std::call_once(made_, [&] { object_ = make(); });
    return *static_cast<T*>(object_.get());
  }

 private:
  std::once_flag made_;
  std::shared_ptr<void> object_;
};

}  // namespace fablock::detail
