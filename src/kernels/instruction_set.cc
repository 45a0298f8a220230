#include "kernels/instruction_set.h"

#include <hwy/targets.h>

#include <algorithm>
#include <array>
#include <cstdlib>

#include "common/error.h"

namespace halograph {
namespace {

constexpr std::array<std::string_view, 5> kNames = {"portable", "avx2", "avx512", "avx512_vnni",
                                                    "avx512_bf16"};

// For a processor with AVX-512.
InstructionSet detect_avx512_extensions() {
#if HWY_ARCH_X86
  if (__builtin_cpu_supports("avx512vnni")) {
    return __builtin_cpu_supports("avx512bf16") ? InstructionSet::kAvx512Bf16 : InstructionSet::kAvx512Vnni;
  }
#endif
  return InstructionSet::kAvx512;
}

}  // namespace

// A limit makes different processors compute the same bits. None is the default, because a step takes up
// to about twice as long with AVX2 as with AVX-512. Set one on a cluster of mixed processors
// (journal/fp32-tuning.md).
InstructionSet internal::read_environment_limit() {
  const char* name = std::getenv("HALOGRAPH_INSTRUCTION_SET");
  if (name == nullptr || *name == '\0') {
    return InstructionSet::kAvx512Bf16;
  }
  const auto* match = std::ranges::find(kNames, name);
  if (match == kNames.end()) {
    throw_error(ErrorCode::kInvalidArgument, "HALOGRAPH_INSTRUCTION_SET is '{}', expected one of {}", name,
                fmt::join(kNames, ", "));
  }
  return static_cast<InstructionSet>(match - kNames.begin());
}

InstructionSet internal::select_instruction_set(InstructionSet limit) {
  hwy::DisableTargets((limit < InstructionSet::kAvx512 ? HWY_AVX3 | HWY_AVX3_DL : 0) |
                      (limit < InstructionSet::kAvx2 ? HWY_AVX2 : 0));
  const int64_t targets = hwy::SupportedTargets();
  hwy::GetChosenTarget().Update(targets);
  if ((targets & HWY_AVX3) != 0) {
    return std::min(limit, detect_avx512_extensions());
  }
  return (targets & HWY_AVX2) != 0 ? InstructionSet::kAvx2 : InstructionSet::kPortable;
}

void limit_instruction_set(InstructionSet limit) {
  InstructionSet& selection = internal::get_selection();
  selection = internal::select_instruction_set(limit);
}

std::string_view format_instruction_set(InstructionSet instruction_set) {
  return kNames.at(static_cast<size_t>(instruction_set));
}

}  // namespace halograph
