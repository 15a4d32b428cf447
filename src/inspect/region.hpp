// A region, opened to be looked at. Nothing in this layer takes a seat or a lock, or stores anything.
#pragma once

#include "fabric/bulk.hpp"
#include "fabric/locate.hpp"
#include "migrate/preview.hpp"
#include "platform/system.hpp"
#include "region/header.hpp"

namespace fablock::inspect {

// Layers below are used by their own names here.
using namespace detail;

struct Region {
  explicit Region(const std::string& name, const OpenOptions& options = {}, Intent intent = Intent::read)
      : Region(open_pool(name, options, intent)) {}
  explicit Region(std::shared_ptr<Pool> opened)
      : pool(std::move(opened)),
        fabric(observe_as_current(system_platform(), *pool)),
        layout(read_layout(*fabric, pool->spec())) {}
  // For reading all of it.
  struct InBulk {};
  Region(std::shared_ptr<Pool> opened, InBulk /*how*/)
      : pool(std::move(opened)),
        fabric(observe_as_current(system_platform(), *pool, in_bulk(*pool, pool->observe()))),
        layout(read_layout(*fabric, pool->spec())) {}

  const std::shared_ptr<Pool> pool;
  const std::unique_ptr<Fabric> fabric;
  const Layout layout;
};

}  // namespace fablock::inspect
