// The flags that give a graph a series.
#pragma once

#include "dataset/series/series_options.h"

namespace CLI {
class App;
}  // namespace CLI

namespace halograph {

// `options` must outlive `command`.
void add_series_flags(CLI::App& command, SeriesOptions& options);

}  // namespace halograph
