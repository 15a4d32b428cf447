#include "bench/datasets/events.hpp"

namespace fablock::bench {

Schema event_schema() {
  return {{"at", "timestamp[us]"},
          {"user", "int32"},
          {"amount", "float64"},
          {"page", "string"},
          {"paid", "bool"}};
}

std::array<Value, 5> event(std::int64_t number) {
  constexpr std::array<std::string_view, 4> kPages{"/", "/basket", "/products/pens",
                                                   "/products/inks/violet/30ml"};
  return {number, number % 100'003, static_cast<double>(number % 997) / 4, kPages[number % kPages.size()],
          number % 3 == 0};
}

}  // namespace fablock::bench
