// A parallel sum whose result does not depend on the thread count.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "common/large_vector.h"
#include "common/parallel.h"

namespace halograph {

class OrderedSum {
 public:
  // The terms that may wait for an earlier one, per thread.
  static constexpr size_t kTermsPerThread = 2;

  // Calls compute_term(index, term) concurrently for each index below `term_count`, with zeros in `term`, and
  // adds the terms to `total` in the order of their indices. Its size is a multiple of kColumnAlignment.
  void add_terms(size_t term_count, const std::function<void(size_t, std::span<float>)>& compute_term,
                 std::span<float> total, ThreadPool& pool);

 private:
  std::vector<LargeVector<float>> buffers_;  // They outlive a call, because new pages are slow to touch.
};

}  // namespace halograph
