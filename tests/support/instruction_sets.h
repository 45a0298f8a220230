// Runs a test body on every instruction set of this processor.
#pragma once

#include <gtest/gtest.h>

#include "kernels/instruction_set.h"

namespace halograph {

template <typename Body>
void run_on_each_instruction_set(const Body& body) {
  const InstructionSet best = get_instruction_set();
  for (int level = 0; level <= static_cast<int>(best); ++level) {
    limit_instruction_set(static_cast<InstructionSet>(level));
    SCOPED_TRACE(format_instruction_set(get_instruction_set()));
    body();
  }
}

}  // namespace halograph
