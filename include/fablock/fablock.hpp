// The whole C++ interface.
#pragma once

#include "fablock/column.hpp"
#include "fablock/consumer.hpp"
#include "fablock/dataset.hpp"
#include "fablock/error.hpp"
#include "fablock/follow.hpp"
#include "fablock/mutex.hpp"
#include "fablock/options.hpp"
#include "fablock/raw.hpp"
#include "fablock/source.hpp"
#include "fablock/stop.hpp"
#include "fablock/submit.hpp"
#include "fablock/table.hpp"
