// A Model that runs a captured program.
#pragma once

#include "model/model.h"

namespace halograph {

// make_model for a spec with a program.
std::unique_ptr<Model> make_program_model(const ModelSpec& spec, LocalGraph& graph, StaticExchange& exchange,
                                          ThreadPool& pool);

}  // namespace halograph
