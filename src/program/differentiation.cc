#include "program/differentiation.h"

#include <algorithm>
#include <ranges>

#include "program/operators.h"

namespace halograph::program {
namespace {

// By ID up to that of `output`, whether a differentiable path leads from a trainable tensor to the value.
std::vector<bool> find_trainable_values(Term output, std::span<const Tensor> tensors) {
  std::vector<bool> is_trainable(output.id + 1);
  for (ValueId id = 0; id <= output.id; ++id) {
    const Value& value = (*output.graph)[id];
    is_trainable[id] = value.opcode == Opcode::kTensor
                           ? tensors[value.get_integer(0)].is_trainable
                           : value.opcode == Opcode::kNodeEmbeddings ||
                                 (get_operator(value.opcode).derive_gradient != nullptr &&
                                  std::ranges::any_of(value.inputs, [&](ValueId input) -> bool {
                                    return is_trainable[input];
                                  }));
  }
  return is_trainable;
}

void accumulate_gradient(const Derivation& derivation, Term& sum) {
  Term gradient = get_operator(derivation.result->opcode).derive_gradient(derivation);
  if (!gradient) {
    return;
  }
  if (derivation.get_input()->domain == Domain::kGlobal && gradient->domain != Domain::kGlobal) {
    gradient = change_domain(Opcode::kSumRows, gradient, Domain::kGlobal);
  }
  sum = sum ? sum + gradient : gradient;
}

}  // namespace

std::vector<ValueId> add_gradients(std::span<const OutputGradient> outputs, std::span<const Tensor> tensors) {
  const Term output =
      std::ranges::max(outputs, {}, [](const OutputGradient& entry) { return entry.output.id; }).output;
  const std::vector<bool> is_trainable = find_trainable_values(output, tensors);
  std::vector<ValueId> tensor_gradients(tensors.size(), kNoValue);
  std::vector<Term> gradients(output.id + 1);
  for (const auto& [term, gradient] : outputs) {
    gradients[term.id] = is_trainable[term.id] ? gradient : Term();
  }
  for (ValueId id = output.id + 1; id-- > 0;) {
    const Term result = {output.graph, id};
    if (!gradients[id]) {
      continue;
    }
    if (result->opcode == Opcode::kTensor) {
      tensor_gradients[result->get_integer(0)] = gradients[id].id;
    } else if (result->opcode == Opcode::kNodeEmbeddings) {
      tensor_gradients.push_back(gradients[id].id);
    }
    for (size_t index = 0; index < result->inputs.size(); ++index) {
      if (const ValueId input = result->inputs[index]; is_trainable[input]) {
        accumulate_gradient({result, gradients[id], index}, gradients[input]);
      }
    }
  }
  return tensor_gradients;
}

}  // namespace halograph::program
