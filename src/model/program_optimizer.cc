#include "model/program_optimizer.h"

#include <algorithm>

#include "model/update_scales.h"
#include "program/compiler.h"

namespace halograph {
namespace {

std::vector<float> select_trained_gradient(const program::CompiledProgram& program,
                                           std::span<const TensorLayout> layouts,
                                           std::span<const float> reduced_gradient) {
  std::vector<float> gradient(reduced_gradient.begin(), reduced_gradient.end());
  for (size_t index = 0; index < layouts.size(); ++index) {
    if (program.gradients[index] == program::kNoValue) {
      std::fill_n(&gradient[layouts[index].offset], layouts[index].element_count, 0);
    }
  }
  return gradient;
}

class ProgramOptimizer final : public Optimizer {
 public:
  ProgramOptimizer(const ModelSpec& spec, std::unique_ptr<Optimizer> optimizer)
      : program_(spec.program), layouts_(get_encoder_layouts(spec)), optimizer_(std::move(optimizer)) {}

  OptimizerTraits get_traits() const override { return optimizer_->get_traits(); }

  size_t get_statistic_count(Step /*step*/) const override {
    return program_->node_embedding_gradients.empty() ? 0 : 1;
  }

  void apply_update(const ReducedSums& sums, OptimizerState& state, std::span<float> weights) const override {
    const std::vector<float> previous_weights(weights.begin(), weights.end());
    const std::vector<float> gradient = select_trained_gradient(*program_, layouts_, sums.gradient);
    optimizer_->apply_update({gradient, sums.statistics, sums.loss}, state, weights);
    for (size_t index = 0; index < layouts_.size(); ++index) {
      if (const program::Tensor& tensor = program_->tensors[index];
          program_->gradients[index] == program::kNoValue) {
        const float* source = tensor.storage_index != index ? weights.data() : previous_weights.data();
        std::copy_n(source + layouts_[tensor.storage_index].offset, tensor.element_count,
                    &weights[layouts_[index].offset]);
      }
    }
    assign_buffers(sums, weights);
  }

  void assign_buffers(const ReducedSums& sums, std::span<float> weights) const override {
    for (size_t index = 0; index < layouts_.size(); ++index) {
      if (const uint32_t storage_index = program_->tensors[index].storage_index;
          program_->tensors[storage_index].update != program::kNoValue) {
        std::copy_n(&sums.gradient[layouts_[storage_index].offset], layouts_[index].element_count,
                    &weights[layouts_[index].offset]);
      }
    }
  }

 private:
  std::shared_ptr<const program::CompiledProgram> program_;
  std::vector<TensorLayout> layouts_;
  std::unique_ptr<Optimizer> optimizer_;
};

}  // namespace

float get_program_clipping_scale(const ModelSpec& spec, const ReducedSums& sums) {
  return get_clipping_scale(spec.config,
                            select_trained_gradient(*spec.program, get_encoder_layouts(spec), sums.gradient),
                            sums.statistics);
}

std::unique_ptr<Optimizer> make_program_optimizer(const ModelSpec& spec,
                                                  std::unique_ptr<Optimizer> optimizer) {
  return std::make_unique<ProgramOptimizer>(spec, std::move(optimizer));
}

}  // namespace halograph
