// What a stale exchange measures on the rows that it refreshes.
#pragma once

#include <vector>

namespace halograph {

// Squared norms over a sample of the refreshed embeddings, at the largest age that they reached.
struct CacheErrorSums {
  double rows = 0;
  double errors_before_correction = 0;
  double errors_after_correction = 0;
};

// Every value is a sum, to which each partition adds its share.
struct StalenessEffects {
  CacheErrorSums cache_errors;
  std::vector<double> curvatures;  // by exchange point; see curvature_probe.h
};

}  // namespace halograph
