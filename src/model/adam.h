// torch.optim.Adam and torch.optim.AdamW.
#pragma once

#include "model/optimizer.h"

namespace halograph {

std::unique_ptr<Optimizer> make_adam(const ModelSpec& spec);

}  // namespace halograph
