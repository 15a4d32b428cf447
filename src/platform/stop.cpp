#include "fablock/stop.hpp"

#include "platform/interruption.hpp"

namespace fablock {

StopScope::StopScope(std::stop_token stop)
    : interruption_(std::make_unique<detail::Interruption>(std::move(stop), "the wait was cancelled")) {}

StopScope::~StopScope() = default;

}  // namespace fablock
