#include "model/optimizer.h"

#include "common/error.h"
#include "model/adam.h"
#include "model/program_optimizer.h"
#include "model/whitened_optimizer.h"

namespace halograph {

std::unique_ptr<Optimizer> make_optimizer(const ModelSpec& spec, ThreadPool& pool) {
  check_invariant(spec.config.learning_rate != kAutomatic, "the optimizer's defaults are resolved");
  if (spec.program) {
    return make_program_optimizer(spec, make_adam(spec, &pool));
  }
  return is_whitened(spec.config) ? make_whitened_optimizer(spec, pool) : make_adam(spec, &pool);
}

}  // namespace halograph
