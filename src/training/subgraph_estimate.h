// The memory of a SubgraphNetwork, apart from the features and the frames of its exchange.
#pragma once

#include "training/job_shape.h"

namespace halograph {

struct SubgraphBytes {
  double setup = 0;   // at the peak of its construction
  double passes = 0;  // once every kind of pass has run
};

SubgraphBytes estimate_subgraph_bytes(const JobShape& job);

}  // namespace halograph
