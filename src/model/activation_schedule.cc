#include "model/activation_schedule.h"

#include <algorithm>

#include "model/architecture.h"

namespace halograph {
namespace {

using Kind = PointTask::Kind;
constexpr int kNoBuffer = PointTask::kNoBuffer;

int count_points(const ModelSpec& spec) { return static_cast<int>(spec.config.layers) - 1; }

// The most points that can be visited in reverse order if `slot_count` are retained at once, and none is
// recomputed more than `repeat_count` times. This is binomial checkpointing.
int64_t count_reversible_points(int slot_count, int repeat_count) {
  int64_t binomial = 1;
  for (int index = 1; index <= repeat_count + 1; ++index) {
    binomial = binomial * (slot_count + index) / index;
  }
  return binomial - 1;
}

// How many of `point_count` consecutive points precede the first retained one, for the fewest recomputations.
int count_discarded_points(int point_count, int slot_count) {
  int repeat_count = 0;
  while (count_reversible_points(slot_count, repeat_count) < point_count) {
    ++repeat_count;
  }
  return static_cast<int>(std::max(count_reversible_points(slot_count, repeat_count - 2),
                                   point_count - 1 - count_reversible_points(slot_count - 1, repeat_count)));
}

// The buffers of one kind of rows.
class BufferAssignment {
 public:
  explicit BufferAssignment(int point_count) : buffers_(point_count, kNoBuffer) {}

  int get_buffer(int point) const { return buffers_[point]; }
  bool has_buffer(int point) const { return buffers_[point] != kNoBuffer; }

  // Takes the lowest free index.
  void acquire_buffer(int point) {
    int buffer = 0;
    while (std::ranges::find(buffers_, buffer) != buffers_.end()) {
      ++buffer;
    }
    buffers_[point] = buffer;
  }

  void release_buffer(int point) { buffers_[point] = kNoBuffer; }

 private:
  std::vector<int> buffers_;  // by point
};

struct StackShape {
  int point_count = 0;
  bool has_layer_norm = false;
  bool needs_producer_input = false;  // in its pass 3; see Layer
};

class ScheduleBuilder {
 public:
  ScheduleBuilder(const StackShape& stack, int slot_count)
      : point_count_(stack.point_count),
        slot_count_(slot_count),
        has_layer_norm_(stack.has_layer_norm),
        needs_producer_input_(stack.needs_producer_input),
        activations_(point_count_),
        normalized_(point_count_),
        is_retained_(point_count_) {}

  ActivationSchedule build_schedule() && {
    choose_retained_points(0, point_count_);
    for (int point = 0; point < point_count_; ++point) {
      discard_activations(point - 2);
      activations_.acquire_buffer(point);
      if (has_layer_norm_ && is_retained_[point]) {
        normalized_.acquire_buffer(point);
      }
      add_task(Kind::kForward, point);
    }
    // Activations are of no use without their normalized rows.
    if (has_layer_norm_ && point_count_ > 1 && !is_retained_[point_count_ - 2]) {
      discard_activations(point_count_ - 2);
    }
    for (int point = point_count_ - 1; point >= 0; --point) {
      restore_activations(point);
      if (needs_producer_input_) {
        restore_activations(point - 1);
      }
      add_task(Kind::kBackward, point);
      normalized_.release_buffer(point);
      // That buffer held the gradient of the consumer's output.
      if (point + 1 < point_count_) {
        activations_.release_buffer(point + 1);
      }
    }
    return std::move(schedule_);
  }

 private:
  void add_task(Kind kind, int point) {
    const PointTask task{kind, point, activations_.get_buffer(point), normalized_.get_buffer(point)};
    (kind == Kind::kForward ? schedule_.forward_tasks : schedule_.backward_tasks).push_back(task);
    schedule_.activation_buffer_count =
        std::max(schedule_.activation_buffer_count, task.activation_buffer + 1);
    schedule_.normalized_buffer_count =
        std::max(schedule_.normalized_buffer_count, task.normalized_buffer + 1);
  }

  // The point before `end` is always among them.
  void choose_retained_points(int begin, int end) {
    int free_count =
        slot_count_ - static_cast<int>(std::count(is_retained_.begin(), is_retained_.begin() + begin, true));
    for (int point = begin; point < end; ++point) {
      point += count_discarded_points(end - point, free_count--);
      is_retained_[point] = true;
    }
  }

  // Follows the computation of the next point.
  void discard_activations(int point) {
    if (point >= 0 && (has_layer_norm_ || !is_retained_[point])) {
      activations_.release_buffer(point);
    }
  }

  void restore_activations(int point) {
    if (point < 0 || activations_.has_buffer(point)) {
      return;
    }
    int begin = point + 1;
    while (begin > 0 && !is_retained_[begin - 1]) {
      --begin;
    }
    choose_retained_points(begin, point + 1);
    for (int index = begin; index <= point; ++index) {
      activate_normalized_rows(index - 1);
      (has_layer_norm_ ? normalized_ : activations_).acquire_buffer(index);
      add_task(has_layer_norm_ ? Kind::kNormalize : Kind::kRestore, index);
      discard_activations(index - 1);
    }
    activate_normalized_rows(point);
  }

  void activate_normalized_rows(int point) {
    if (point < 0 || activations_.has_buffer(point)) {
      return;
    }
    activations_.acquire_buffer(point);
    add_task(Kind::kRestore, point);
    if (!is_retained_[point]) {
      normalized_.release_buffer(point);
    }
  }

  int point_count_;
  int slot_count_;
  bool has_layer_norm_;
  bool needs_producer_input_;
  BufferAssignment activations_;
  BufferAssignment normalized_;
  std::vector<bool> is_retained_;
  ActivationSchedule schedule_;
};

ActivationSchedule choose_schedule(const StackShape& stack, bool recomputes_activations) {
  const int point_count = stack.point_count;
  const bool has_layer_norm = stack.has_layer_norm;
  ActivationSchedule schedule{.activation_buffer_count = point_count,
                              .normalized_buffer_count = has_layer_norm ? point_count : 0};
  for (int point = 0; point < point_count; ++point) {
    PointTask task{Kind::kForward, point, point, has_layer_norm ? point : kNoBuffer};
    schedule.forward_tasks.push_back(task);
    task.kind = Kind::kBackward;
    schedule.backward_tasks.insert(schedule.backward_tasks.begin(), task);
  }
  // Takes the fewest buffers for which the layers run less than twice on average.
  for (int slot_count = recomputes_activations ? point_count : 0; slot_count > 0; --slot_count) {
    ActivationSchedule candidate = ScheduleBuilder(stack, slot_count).build_schedule();
    if (candidate.count_tasks(has_layer_norm ? Kind::kNormalize : Kind::kRestore) >= point_count) {
      break;
    }
    if (candidate.activation_buffer_count + candidate.normalized_buffer_count <
        schedule.activation_buffer_count + schedule.normalized_buffer_count) {
      schedule = std::move(candidate);
    }
  }
  return schedule;
}

}  // namespace

int ActivationSchedule::count_tasks(Kind kind) const {
  return static_cast<int>(std::ranges::count(backward_tasks, kind, &PointTask::kind));
}

bool ActivationSchedule::is_restored(int point) const {
  return std::ranges::any_of(backward_tasks, [&](const PointTask& task) {
    return task.kind == Kind::kRestore && task.point == point;
  });
}

ActivationSchedule make_training_schedule(const ModelSpec& spec) {
  return choose_schedule({count_points(spec), spec.config.layer_norm, /*needs_producer_input=*/true},
                         spec.recomputes_activations);
}

ActivationSchedule make_checkpointed_schedule(int point_count) {
  return choose_schedule({point_count}, /*recomputes_activations=*/true);
}

ActivationSchedule make_inference_schedule(const ModelSpec& spec) {
  ActivationSchedule schedule{.activation_buffer_count = std::min(count_points(spec), 2)};
  for (int point = 0; point < count_points(spec); ++point) {
    schedule.forward_tasks.push_back({Kind::kForward, point, point % 2});
  }
  return schedule;
}

}  // namespace halograph
