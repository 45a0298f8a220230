#include "model/precision.h"

#include "kernels/strips.h"
#include "model/architecture.h"

namespace halograph {

Precision select_precision(const ModelSpec& spec) {
  const std::string& precision = spec.config.precision;
  if (!uses_subgraphs(spec) || !has_integer_strips()) {
    return Precision::kFloat32;
  }
  if (precision == "mixed") {
    return Precision::kMixed;
  }
  return precision == "int16" ? Precision::kInt16 : Precision::kFloat32;
}

}  // namespace halograph
