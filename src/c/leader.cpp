// Tied columns, the loss of a lock and cancelled waits, for C.
#include "c/boundary.hpp"

using namespace fablock;
using namespace fablock::c;

struct fablock_stop : std::stop_source {};

int fablock_column_under(const fablock_column* column, fablock_guard* guard, fablock_column** tied) {
  return create(tied, "tied", [&] { return Result(required(column, "column")->under(held(guard))); });
}

int fablock_column_independent(const fablock_column* column, fablock_column** independent) {
  return create(independent, "independent",
                [&] { return Result(required(column, "column")->independent()); });
}

int fablock_on_loss(fablock_guard* guard, void (*callback)(int, void*), void* context) {
  return boundary([&] {
    required(callback, "callback");
    return status(held(guard).on_loss([=](const Error& cause) { callback(report(cause), context); }));
  });
}

int fablock_loss_descriptor(fablock_guard* guard, int* descriptor) {
  return boundary([&] {
    *required(descriptor, "descriptor") = held(guard).loss_descriptor().value();
    return 0;
  });
}

int fablock_stop_open(fablock_stop** stop) {
  return create(stop, "stop", [] { return Result(std::stop_source()); });
}

void fablock_stop_close(fablock_stop* stop) { delete stop; }

int fablock_stop_use(const fablock_stop* stop) {
  return boundary([&] {
    thread_local std::optional<StopScope> scope;
    scope.reset();
    if (stop != nullptr) scope.emplace(stop->get_token());
    return 0;
  });
}

int fablock_stop_request(fablock_stop* stop) {
  return boundary([&] { return required(stop, "stop")->request_stop(), 0; });
}
