#pragma once

#include "bench/rivals/rivals.hpp"

namespace fablock::bench {

std::unique_ptr<detail::Protocol> make_bakery(const RivalSetting& setting);
std::unique_ptr<detail::Protocol> make_tournament(const RivalSetting& setting);
std::unique_ptr<detail::Protocol> make_triangle(const RivalSetting& setting);
std::unique_ptr<detail::Protocol> make_request(const RivalSetting& setting);
std::unique_ptr<detail::Protocol> make_tuned(const RivalSetting& setting);
std::unique_ptr<detail::Protocol> make_ticket(const RivalSetting& setting);
std::unique_ptr<detail::Protocol> make_home(const RivalSetting& setting);

}  // namespace fablock::bench
