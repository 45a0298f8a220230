// torch.optim.Adam and torch.optim.AdamW.
#pragma once

#include "model/optimizer.h"

namespace halograph {

// `pool` must outlive the optimizer. Without one, updates use the calling thread, with the same result.
std::unique_ptr<Optimizer> make_adam(const ModelSpec& spec, ThreadPool* pool = nullptr);

}  // namespace halograph
