// What an exchange measures on the rows that it caches.
#pragma once

#include <vector>

namespace halograph {

// Squared norms over a sample of the refreshed embeddings, at the largest age that they reached.
struct CacheErrorSums {
  double rows = 0;
  double errors_before_correction = 0;
  double errors_after_correction = 0;
};

// Over the values that the corrected exchange sent in one direction.
struct CorrectionSums {
  double value_count = 0;
  double bit_count = 0;       // of the frames
  double squared_errors = 0;  // each relative to its sender's scale
};

// Every value is a sum, to which each partition adds its share.
struct StalenessEffects {
  CacheErrorSums cache_errors;
  std::vector<double> curvatures;  // by exchange point; see curvature_probe.h
  CorrectionSums embedding_corrections;
  CorrectionSums gradient_corrections;
};

}  // namespace halograph
