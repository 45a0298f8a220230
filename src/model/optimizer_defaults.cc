#include "model/optimizer_defaults.h"

namespace halograph {
namespace {

// The member initializers of JobConfig are Adam's defaults.
JobConfig get_optimizer_defaults(const ModelSpec& spec) {
  JobConfig defaults;
  if (spec.config.optimizer == "adamw") {
    defaults.weight_decay = 0.01;  // as torch.optim.AdamW
  }
  return defaults;
}

}  // namespace

JobConfig resolve_optimizer_defaults(const ModelSpec& spec) {
  return replace_automatic_numbers(spec.config, get_optimizer_defaults(spec));
}

}  // namespace halograph
