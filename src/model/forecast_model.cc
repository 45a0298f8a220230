#include "model/forecast_model.h"

#include <algorithm>
#include <numeric>
#include <utility>

#include "common/error.h"
#include "common/random.h"
#include "model/forecast_metrics.h"
#include "model/forecast_spec.h"
#include "model/loss_function.h"
#include "model/node_embedding_input.h"
#include "model/target_distances.h"
#include "model/window_loader.h"

namespace halograph {
namespace {

using program::kNoValue;

// Besides those of the next pass. No reader reads further ahead.
constexpr size_t kMinAnnouncedWindowCount = 32;

// The ascending time indices of an evaluation. A job with forecast_times has the metrics of those windows.
std::vector<int64_t> plan_evaluation(const ModelSpec& spec, std::span<const int64_t> forecast_times,
                                     bool is_final) {
  std::vector<int64_t> time_indices;
  for (const auto& [split, prefix] : kSplitPrefixes) {
    if (spec.config.forecast_times.empty()) {
      const std::vector<int64_t> windows = select_evaluation_windows(spec, split, is_final);
      time_indices.reserve(time_indices.size() + windows.size() + forecast_times.size());
      time_indices.insert(time_indices.end(), windows.begin(), windows.end());
    }
  }
  time_indices.insert(time_indices.end(), forecast_times.begin(), forecast_times.end());
  std::ranges::sort(time_indices);
  time_indices.erase(std::ranges::unique(time_indices).begin(), time_indices.end());
  return time_indices;
}

Split find_window_split(const ModelSpec& spec, int64_t time_index) {
  for (const auto& [split, prefix] : kSplitPrefixes) {
    if (const TimeRange range = get_split_windows(spec, split);
        time_index >= range.begin && time_index < range.end) {
      return split;
    }
  }
  return Split::kNone;
}

JobConfig select_default_loss(JobConfig config) {
  config.loss = config.loss == "auto" ? "mae" : config.loss;
  return config;
}

// Empty if every node has a sensor.
program::RowsByDepth order_rows_around_sensors(const ModelSpec& spec, LocalGraph& graph,
                                               StaticExchange& exchange, ThreadPool& pool) {
  if (spec.series->sensor_count == spec.node_count) {
    return {};
  }
  const auto find_max_depth = [&](const program::Schedule& schedule) {
    return compute_row_depths(spec.program->graph, schedule, spec.program->node_embedding_gradients)
        .find_max_limited_depth();
  };
  return order_rows_by_distance(SensorRows(graph).rows,
                                std::max(find_max_depth(spec.program->evaluation_schedule),
                                         find_max_depth(spec.program->training_schedule)),
                                graph, exchange, pool);
}

// A collective call. The highest divisor of the batch size for which every partition has the memory, because
// all training passes must have the same rounds.
int64_t count_concurrent_windows(const ModelSpec& spec, LocalRowId row_count, bool has_halo,
                                 StaticExchange& exchange) {
  if (has_batch_statistics(spec)) {
    return spec.config.batch_size;
  }
  const double max_count = bound_concurrent_windows(spec, row_count);
  // Entry 0 counts the partitions with a halo, and entry i those without the memory for i windows.
  std::vector<double> partition_counts(static_cast<size_t>(bound_concurrent_windows(spec, 0)) + 1);
  for (size_t count = 1; count < partition_counts.size(); ++count) {
    partition_counts[count] = static_cast<double>(count) > max_count ? 1 : 0;
  }
  partition_counts[0] = has_halo ? 1 : 0;
  exchange.sum_over_partitions(partition_counts);
  int64_t count = partition_counts[0] > 0 ? std::ssize(partition_counts) - 1 : 1;
  while (partition_counts[count] > 0 || spec.config.batch_size % count != 0) {
    --count;
  }
  return count;
}

class ForecastModel final : public Model {
 public:
  ForecastModel(const ModelSpec& spec, LocalGraph& graph, StaticExchange& exchange, ThreadPool& pool)
      : spec_(spec),
        program_(*spec.program),
        loss_function_(select_default_loss(spec.config)),
        rows_by_depth_(order_rows_around_sensors(spec, graph, exchange, pool)),
        sensor_rows_(graph),
        runner_(spec_, graph, exchange, pool, rows_by_depth_),
        scheduler_(runner_.get_scheduler()) {
    const TypedRows& typed_rows = runner_.get_typed_rows();
    std::ranges::for_each(sensor_rows_.rows, [&](LocalRowId& row) { row = typed_rows.get_typed_row(row); });
    sensor_rows_.owned_count = typed_rows.get_owned_count(spec.schema.target_type);
    const std::shared_ptr<SeriesReader> reader = std::move(graph.series);
    const int64_t window_count =
        count_concurrent_windows(spec_, graph.owned_count + graph.halo_count, graph.halo_count > 0, exchange);
    while (std::cmp_less(runner_.get_instance_count(), window_count)) {
      runner_.add_instance();
    }
    for (size_t index = 0; index < runner_.get_instance_count(); ++index) {
      loaders_.emplace_back(spec_, reader, sensor_rows_, runner_, index);
    }
  }

  int get_first_cached_point() const override { return 0; }

  const RowMasks& get_loss_masks() const override { return runner_.get_loss_masks(); }

  NodeEmbeddingInput* get_node_embedding_input() override {
    return spec_.config.node_embeddings > 0 ? &node_embeddings_ : nullptr;
  }

  // The passes add up the losses of the observed targets, whose number is known only after the last one.
  double compute_gradient(std::span<const float> weights, Step step, const Boundary& boundary,
                          std::span<float> gradient, std::span<float> statistics) override {
    check_invariant(boundary.stale == nullptr, "a forecasting job has no cached rows");
    const std::vector<int64_t> batch = select_training_windows(spec_, step);
    next_step_ = step + 1;
    announce_windows(batch);
    runner_.load_weights(weights);
    std::ranges::fill(gradient, 0);
    LossSum total;
    for (size_t first_index = 0; first_index < batch.size(); first_index += loaders_.size()) {
      std::vector<uint64_t> dropout_seeds;
      for (WindowLoader& loader : loaders_) {
        const size_t index = first_index + loader.get_instance_index();
        loader.load_window(batch[index]);
        dropout_seeds.push_back(hash_keys(spec_.config.seed, step, index));
      }
      run_training_passes(dropout_seeds, boundary, total, gradient);
      for (size_t index = 0; index < loaders_.size() && spec_.config.node_embeddings > 0; ++index) {
        node_embeddings_.add_gradient(index, /*is_first=*/first_index + index == 0);
      }
    }
    boundary.fresh.sum_over_partitions({&total.target_count, 1});
    const double target_count = std::max(total.target_count, 1.0);
    runner_.visit_gradients([&](size_t offset, std::span<const float> values, bool is_update) {
      // A buffer, such as a running mean, gets the mean of the windows' updates.
      const double divisor = is_update ? static_cast<double>(batch.size()) : target_count;
      for (float& value : gradient.subspan(offset, values.size())) {
        value = static_cast<float>(value / divisor);
      }
    });
    if (spec_.config.node_embeddings > 0) {
      statistics[0] = static_cast<float>(node_embeddings_.divide_gradient(target_count));
    }
    return total.loss / target_count;
  }

  std::vector<double> evaluate_nodes(std::span<const float> weights, FreshBoundary& boundary,
                                     NodeOutputs* outputs, RankedScores* /*ranked_scores*/) override {
    const bool is_final = outputs != nullptr;
    const std::vector<int64_t> forecast_times =
        is_final ? list_forecast_times(spec_) : std::vector<int64_t>();
    const std::vector<int64_t> time_indices = plan_evaluation(spec_, forecast_times, is_final);
    if (is_final) {
      outputs->scores.resize(get_sensor_range().end * forecast_times.size() * spec_.output_count);
      outputs->sensor_columns.resize(get_sensor_range().end);
      std::ranges::transform(loaders_[0].get_sensors(), outputs->sensor_columns.begin(),
                             &Sensor::input_column);
    }
    runner_.load_weights(weights);
    std::vector sums(kSplitPrefixes.size(), ForecastSums(spec_.output_count));
    for (size_t first_index = 0; first_index < time_indices.size(); first_index += loaders_.size()) {
      announce_windows(std::span(time_indices).subspan(first_index));
      const size_t window_count = std::min(loaders_.size(), time_indices.size() - first_index);
      for (size_t index = 0; index < window_count; ++index) {
        loaders_[index].load_window(time_indices[first_index + index]);
      }
      runner_.run_pass(program_.evaluation_schedule, std::vector<uint64_t>(window_count), {boundary});
      for (size_t index = 0; index < window_count; ++index) {
        const int64_t time_index = time_indices[first_index + index];
        if (const Split split = find_window_split(spec_, time_index); split != Split::kNone) {
          add_window_errors(loaders_[index], sums[static_cast<size_t>(split) - 1]);
        }
        if (const auto forecast = std::ranges::equal_range(forecast_times, time_index); !forecast.empty()) {
          copy_forecasts(loaders_[index], forecast.begin() - forecast_times.begin(), forecast_times.size(),
                         outputs->scores);
        }
      }
    }
    return flatten_forecast_sums(sums, is_final);
  }

 private:
  struct LossSum {
    void add_sum(const LossSum& other) {
      loss += other.loss;
      target_count += other.target_count;
    }

    double loss = 0;
    double target_count = 0;
  };

  RowRange get_sensor_range() const { return {0, static_cast<uint32_t>(sensor_rows_.rows.size())}; }

  // Announces the first of `windows`, or all of them and the batch of the next step. An evaluation may have
  // as many as the series has steps.
  void announce_windows(std::span<const int64_t> windows) {
    const size_t count = std::min<size_t>(windows.size(), spec_.config.batch_size + kMinAnnouncedWindowCount);
    std::vector time_indices(windows.begin(), windows.begin() + static_cast<ptrdiff_t>(count));
    if (count == windows.size() && next_step_ < spec_.config.steps) {
      std::ranges::copy(select_training_windows(spec_, next_step_), std::back_inserter(time_indices));
    }
    loaders_[0].announce_windows(time_indices);
  }

  // Adds the results of add_row(index, sum) for all `indices` in a fixed order.
  template <typename Sum, typename AddRow>
  void sum_rows(RowRange indices, const Sum& zero, Sum& total, void (Sum::*add_sum)(const Sum&),
                const AddRow& add_row) {
    struct alignas(64) ChunkSum {
      Sum sum;
    };
    std::vector<ChunkSum> chunk_sums(scheduler_.get_chunk_count(), {zero});
    scheduler_.run_tiles(indices, [&](const Tile& tile) {
      for (uint32_t index = tile.get_rows().begin; index < tile.get_rows().end; ++index) {
        add_row(index, chunk_sums[tile.get_chunk_index()].sum);
      }
    });
    for (const ChunkSum& chunk : chunk_sums) {
      (total.*add_sum)(chunk.sum);
    }
  }

  // Adds the losses and the gradients of the loaded windows, in their order.
  void run_training_passes(std::span<const uint64_t> dropout_seeds, const Boundary& boundary, LossSum& total,
                           std::span<float> gradient) {
    const program::Schedule& schedule = program_.training_schedule;
    std::vector<LossSum> window_sums(loaders_.size());
    runner_.run_pass(schedule, dropout_seeds, boundary, [&](const program::Collective& scores) {
      for (size_t index = 0; index < scores.rows.size(); ++index) {
        sum_rows(get_sensor_range(), {}, window_sums[index], &LossSum::add_sum,
                 [&](uint32_t sensor, LossSum& sum) {
                   apply_task_loss(loaders_[index], sensor, scores.rows[index], sum);
                 });
      }
    });
    for (size_t index = 0; index < loaders_.size(); ++index) {
      if (program_.training.losses != kNoValue) {
        const MatrixView losses = runner_.get_output(schedule, program_.training.losses, index);
        sum_rows(get_sensor_range(), {}, window_sums[index], &LossSum::add_sum,
                 [&](uint32_t sensor, LossSum& sum) {
                   sum.add_sum(read_captured_loss(loaders_[index], sensor, losses));
                 });
      }
      total.add_sum(window_sums[index]);
      runner_.visit_gradients(
          [&](size_t offset, std::span<const float> values, bool /*is_update*/) {
            std::ranges::transform(values, gradient.subspan(offset), &gradient[offset], std::plus());
          },
          index);
    }
  }

  // Replaces the sensor's row of `scores` with its gradient.
  void apply_task_loss(const WindowLoader& loader, uint32_t sensor, const MatrixView& scores,
                       LossSum& sum) const {
    float* values = scores.get_row(sensor_rows_.rows[sensor]);
    const std::span<const float> targets = loader.get_targets(sensor);
    for (size_t column = 0; column < targets.size(); ++column) {
      const bool is_observed = !std::isnan(targets[column]);
      const LossValue value =
          is_observed ? compute_loss(loader, values[column], targets[column], column) : LossValue();
      values[column] = value.derivative;
      sum.add_sum({value.loss, is_observed ? 1.0 : 0.0});
    }
    std::fill(values + targets.size(), values + scores.column_count, 0);
  }

  LossValue compute_loss(const WindowLoader& loader, float score, float target, size_t column) const {
    return loss_function_.compute_regression_loss(score - loader.standardize_reading(target, column));
  }

  // A captured loss is a node's mean over its observed targets.
  LossSum read_captured_loss(const WindowLoader& loader, uint32_t sensor, const MatrixView& losses) const {
    const double target_count = loader.count_observed_targets(sensor);
    return {target_count > 0 ? target_count * *losses.get_row(sensor_rows_.rows[sensor]) : 0, target_count};
  }

  float find_last_reading(const WindowLoader& loader, uint32_t sensor, size_t channel) const {
    const std::span<const float> inputs = loader.get_inputs(sensor);
    const size_t channel_count = spec_.series->channel_count;
    for (size_t end = inputs.size(); end > 0; end -= channel_count) {
      if (const float reading = inputs[end - channel_count + channel]; !std::isnan(reading)) {
        return reading;
      }
    }
    return loader.restore_reading(0, channel);
  }

  void add_sensor_errors(const WindowLoader& loader, uint32_t sensor, const float* scores,
                         ForecastSums& sums) const {
    const std::span<const float> targets = loader.get_targets(sensor);
    const size_t channel_count = spec_.series->channel_count;
    for (size_t channel = 0; channel < channel_count; ++channel) {
      const double last_reading = find_last_reading(loader, sensor, channel);
      for (size_t column = channel; column < targets.size(); column += channel_count) {
        if (const double target = targets[column]; !std::isnan(target)) {
          sums.model[column].add_error(loader.restore_reading(scores[column], column) - target, target);
          sums.last_value[column].add_error(last_reading - target, target);
          ++sums.target_count;
          if (program_.evaluation.losses == kNoValue) {
            sums.loss += compute_loss(loader, scores[column], targets[column], column).loss;
          }
        }
      }
    }
  }

  void add_window_errors(const WindowLoader& loader, ForecastSums& total) {
    const program::Schedule& schedule = program_.evaluation_schedule;
    const MatrixView scores =
        runner_.get_output(schedule, program_.evaluation.scores, loader.get_instance_index());
    const bool has_captured_loss = program_.evaluation.losses != kNoValue;
    const MatrixView losses = has_captured_loss ? runner_.get_output(schedule, program_.evaluation.losses,
                                                                     loader.get_instance_index())
                                                : scores;
    sum_rows(get_sensor_range(), ForecastSums(spec_.output_count), total, &ForecastSums::add_sums,
             [&](uint32_t sensor, ForecastSums& sums) {
               add_sensor_errors(loader, sensor, scores.get_row(sensor_rows_.rows[sensor]), sums);
               sums.loss += has_captured_loss ? read_captured_loss(loader, sensor, losses).loss : 0;
             });
  }

  void copy_forecasts(const WindowLoader& loader, size_t forecast_index, size_t forecast_count,
                      std::span<float> forecasts) {
    const MatrixView scores = runner_.get_output(program_.evaluation_schedule, program_.evaluation.scores,
                                                 loader.get_instance_index());
    scheduler_.run_tiles(get_sensor_range(), [&](const Tile& tile) {
      for (size_t sensor = tile.get_rows().begin; sensor < tile.get_rows().end; ++sensor) {
        const float* values = scores.get_row(sensor_rows_.rows[sensor]);
        const std::span output =
            forecasts.subspan((sensor * forecast_count + forecast_index) * spec_.output_count);
        for (size_t column = 0; column < spec_.output_count; ++column) {
          output[column] = loader.restore_reading(values[column], column);
        }
      }
    });
  }

  ModelSpec spec_;
  const program::CompiledProgram& program_;
  LossFunction loss_function_;
  program::RowsByDepth rows_by_depth_;
  SensorRows sensor_rows_;
  ProgramRunner runner_;
  TileScheduler& scheduler_;
  NodeEmbeddingInput node_embeddings_{spec_, runner_};
  std::vector<WindowLoader> loaders_;  // by instance of the runner
  Step next_step_ = 0;                 // a hint for the reader only
};

}  // namespace

std::unique_ptr<Model> make_forecast_model(const ModelSpec& spec, LocalGraph& graph, StaticExchange& exchange,
                                           ThreadPool& pool) {
  return std::make_unique<ForecastModel>(spec, graph, exchange, pool);
}

}  // namespace halograph
