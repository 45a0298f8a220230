// Assigns buffers to the hidden layers' rows, and orders the recomputation of those that are overwritten.
//
// A point is retained if the backward pass can have its activations without those of the preceding point.
// With layer normalization it then keeps its normalized rows, of which the activations are an elementwise
// function. Otherwise it keeps the activations themselves. See journal/activation-recomputation.md.
#pragma once

#include <cstdint>
#include <vector>

#include "model/model_spec.h"

namespace halograph {

struct PointTask {
  static constexpr int kNoBuffer = -1;

  enum class Kind : uint8_t {
    kForward,
    kNormalize,  // computes the normalized rows again, from the activations of the preceding point
    kRestore,    // computes the activations again, from the normalized rows if the model has any
    kBackward,
  };

  Kind kind = Kind::kForward;
  int point = 0;
  // The point's buffers from this task on.
  int activation_buffer = kNoBuffer;
  int normalized_buffer = kNoBuffer;
};

struct ActivationSchedule {
  int count_tasks(PointTask::Kind kind) const;
  bool is_restored(int point) const;

  std::vector<PointTask> forward_tasks;  // by point
  std::vector<PointTask> backward_tasks;
  int activation_buffer_count = 0;
  int normalized_buffer_count = 0;
};

// Without spec.recomputes_activations, every point has its own buffers.
ActivationSchedule make_training_schedule(const ModelSpec& spec);

// For layers whose backward pass needs only their input, and which thus have no normalized rows.
ActivationSchedule make_checkpointed_schedule(int point_count);

// The points alternate between two buffers.
ActivationSchedule make_inference_schedule(const ModelSpec& spec);

}  // namespace halograph
