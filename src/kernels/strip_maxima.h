// The largest magnitudes within strips of rows (strips.h).
#pragma once

#include <cstdint>

#include "kernels/strips.h"

namespace halograph {

// For each of `strip_count` strips of the source's values or codes, `strip_step` strips apart, writes a row
// of `maxima` with the largest magnitude of each column. It ignores the source's factors and scales.
void compute_strip_maxima(const StripSource& source, uint32_t strip_count, uint32_t strip_step,
                          float* maxima);

}  // namespace halograph
