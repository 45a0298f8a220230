#include "model/precision.h"

#include "kernels/strips.h"
#include "model/architecture.h"

namespace halograph {

Precision select_precision(const ModelSpec& spec, bool is_stale_pass) {
  const JobConfig& config = spec.config;
  if (config.precision == "fp32" || !uses_subgraphs(spec) || !has_integer_strips()) {
    return Precision::kFloat32;
  }
  if (config.precision == "mixed" || config.precision == "int16") {
    return config.precision == "mixed" ? Precision::kMixed : Precision::kInt16;
  }
  // A narrower fp32 row is a single cache line, and its conversion costs more than the products save.
  const bool is_faster = config.hidden > kColumnAlignment;
  return is_stale_pass && is_faster && get_architecture(spec).tolerates_int16 ? Precision::kInt16
                                                                              : Precision::kFloat32;
}

}  // namespace halograph
