// Run-time selection of the instruction set of all kernels.
#pragma once

#include <cstdint>
#include <string_view>

namespace halograph {

// In ascending order of capability.
enum class InstructionSet : uint8_t { kPortable, kAvx2, kAvx512, kAvx512Vnni, kAvx512Bf16 };

namespace internal {

// Configures Highway's dispatch, and returns the best instruction set up to `limit`.
InstructionSet select_instruction_set(InstructionSet limit);
InstructionSet read_environment_limit();

// Inline, because every kernel call reads it.
inline InstructionSet& get_selection() {
  static InstructionSet selection = select_instruction_set(read_environment_limit());
  return selection;
}

}  // namespace internal

// The best instruction set of this processor, at most the one that the environment variable
// HALOGRAPH_INSTRUCTION_SET names. Throws kInvalidArgument for an unknown name.
inline InstructionSet get_instruction_set() { return internal::get_selection(); }

// Replaces the limit from the environment, for Highway's dispatch in the whole process. No kernel may be
// running.
void limit_instruction_set(InstructionSet limit);

// "portable", "avx2", "avx512", "avx512_vnni" or "avx512_bf16".
std::string_view format_instruction_set(InstructionSet instruction_set);

}  // namespace halograph
