#include "tests/simulation/update_checker.h"

#include <google/protobuf/util/message_differencer.h>

#include "dataset/partition/block_map.h"
#include "net/memory_transport.h"
#include "tests/simulation/outcome.h"
#include "training/model_state.h"

namespace halograph::simulation {
namespace {

// Steps that share a block map and never lose their caches.
struct Segment {
  GenerationStart start;
  Step last_step = 0;
};

// Each block has a worker of its own.
Snapshot train_segment(const Dataset& dataset, const Segment& segment, const Snapshot& start) {
  const PartitionMap map = get_block_map(segment.start.partition_map);
  Snapshot result = {.node_embeddings = std::vector<Bytes>(
                         segment.start.config.node_embeddings > 0 ? map.partition_count : 0)};
  run_partitions_in_memory(map.partition_count, [&](Transport& transport) {
    ThreadPool pool(1);
    std::vector<ShardData> shards = read_partition_blocks(dataset, map, transport.get_partition(), pool);
    for (ShardData& block : shards) {
      block.series = dataset.get_info().series ? dataset.open_series(block.shards) : nullptr;
    }
    const std::unique_ptr<Trainer> trainer =
        make_trainer({segment.start.config, map}, dataset.get_info(), std::move(shards), transport, pool);
    trainer->start_generation(transport, 1, start.model_state, {},
                              std::span(start.node_embeddings)
                                  .first(transport.get_partition() == 0 ? start.node_embeddings.size() : 0));
    while (trainer->get_model_state().step() < segment.last_step) {
      trainer->run_step({});
    }
    if (!result.node_embeddings.empty()) {
      result.node_embeddings[transport.get_partition()] = trainer->take_snapshot().node_embeddings.at(0);
    }
    if (trainer->is_finished()) {
      trainer->compute_results();
    }
    if (transport.get_partition() == 0) {
      result.model_state = trainer->serialize_model_state();
    }
  });
  return result;
}

bool is_same_block_map(const PartitionMap& left, const PartitionMap& right) {
  return get_block_map(left) == get_block_map(right);
}

const char* describe_map_change(const PartitionMap& before, const PartitionMap& after) {
  if (before.partition_count != after.partition_count) {
    return after.partition_count < before.partition_count ? "job shrank" : "job grew";
  }
  return "shards moved";
}

void check_step_counts(const proto::ModelState& state, Step step_count) {
  if (state.step() != step_count || state.optimizer_step_count() != step_count ||
      state.history_size() != step_count) {
    report_violation("updates", "the result has step={}, optimizer_step_count={} and {} records, expected {}",
                     state.step(), state.optimizer_step_count(), state.history_size(), step_count);
  }
}

// Returns an empty string if only the fields named in `ignored_fields` differ.
std::string describe_differences(const google::protobuf::Message& message,
                                 const google::protobuf::Message& expected,
                                 std::initializer_list<const char*> ignored_fields) {
  std::string differences;
  google::protobuf::util::MessageDifferencer differencer;
  differencer.ReportDifferencesToString(&differences);
  differencer.set_report_ignores(false);
  differencer.set_message_field_comparison(google::protobuf::util::MessageDifferencer::EQUIVALENT);
  for (const char* name : ignored_fields) {
    differencer.IgnoreField(message.GetDescriptor()->FindFieldByName(name));
  }
  return differencer.Compare(expected, message) ? "" : differences.substr(0, 500);
}

void compare_histories(const proto::ModelState& state, const proto::ModelState& expected) {
  for (int index = 0; index < state.history_size(); ++index) {
    const proto::StepRecord& record = state.history(index);
    if (const std::string differences = describe_differences(record, expected.history(index), {"generation"});
        !differences.empty()) {
      report_violation("updates",
                       "step {} of generation {} differs from step {} of the run without faults: {}",
                       record.step(), record.generation(), index + 1, differences);
    }
  }
  if (const std::string differences = describe_differences(state, expected, {"history", "sealed_history"});
      !differences.empty()) {
    report_violation("updates", "the final state differs from that of the run without faults: {}",
                     differences);
  }
}

}  // namespace

void UpdateChecker::record_generation(const std::string& job_id, const proto::StepRecord& first_record,
                                      GenerationStart start) {
  starts_[{job_id, first_record.generation(), first_record.weights_digest()}] = std::move(start);
}

void UpdateChecker::record_pass(const std::string& job_id, Generation generation, PartitionId partition,
                                Step step) {
  computed_passes_[{job_id, generation, step}].insert(partition);
}

void UpdateChecker::check_segment_start(const std::string& job_id, Step step,
                                        const PartitionMap& previous_map, const GenerationStart& start,
                                        Step rebuild_step) const {
  if (!is_same_block_map(previous_map, start.partition_map)) {
    if (std::cmp_less_equal(std::max(get_block_count(previous_map), start.partition_map.partition_count),
                            start.config.blocks)) {
      report_violation("updates", "a job with blocks={} changed its block map after step {}",
                       start.config.blocks, step);
    }
    record_event(describe_map_change(previous_map, start.partition_map));
    return;
  }
  // A return to the saved step would have rebuilt the caches too.
  const auto follows_rebuild = [&](const GenerationStart& other) {
    return other.committed_step <= rebuild_step;
  };
  const auto survivors = survivor_starts_.find({job_id, step});
  if (start.has_survivor_state) {
    if (!follows_rebuild(start)) {
      report_violation("caches", "the survivors of step {} discarded the caches of the saved step {}", step,
                       start.committed_step);
    }
    record_event("survivors' step after a rebuild");
  } else if (start.was_saved_without_caches && survivors != survivor_starts_.end() &&
             std::ranges::any_of(survivors->second, [&](const GenerationStart& other) {
               return !is_same_block_map(other.partition_map, previous_map) || follows_rebuild(other);
             })) {
    record_event("return to a survivors' step");
  } else {
    // A slow return may take a third of the shortest wait limit.
    const Duration min_outage = start.config.rebalance ? std::chrono::seconds(2) : 2 * failure_timeout_;
    if (start.cache_outage < min_outage) {
      report_violation("caches",
                       "the caches of step {} were rebuilt, but no piece lacked a replica for over {:.1f} s",
                       step, convert_to_seconds(start.cache_outage));
    }
    record_event(start.cache_outage == Duration::max() ? "lost caches were rebuilt"
                                                       : "unreachable caches were rebuilt");
  }
}

void UpdateChecker::check_passes(const std::string& job_id, const proto::ModelState& state) const {
  std::vector<std::multiset<PartitionId>> joined_passes(state.step());
  uint32_t partition_count = 0;
  bool has_new_map = false;
  for (const proto::StepRecord& record : state.history()) {
    if (record.has_correction()) {
      record_event(has_new_map ? "corrected step after a new map" : "corrected step");
    }
    has_new_map |= partition_count > 0 && record.partition_count() > 0;
    partition_count = record.partition_count() > 0 ? record.partition_count() : partition_count;
    for (PartitionId partition = 0; partition < partition_count; ++partition) {
      joined_passes[record.step() - 1].insert(partition);
    }
  }
  for (Step step = 0; step < state.step(); ++step) {
    const Generation generation = state.history(static_cast<int>(step)).generation();
    const std::multiset<PartitionId>& computed = computed_passes_.at({job_id, generation, step});
    // The passes of a generation whose number recurred include discarded ones.
    const bool is_match = start_maps_.at({job_id, generation}).size() > 1
                              ? std::ranges::includes(computed, joined_passes[step])
                              : computed == joined_passes[step];
    if (!is_match) {
      report_violation("updates",
                       "partitions [{}] computed a pass of step {}, but those of [{}] joined an update",
                       fmt::join(computed, ", "), step, fmt::join(joined_passes[step], ", "));
    }
  }
}

void UpdateChecker::check_final_state(const std::string& job_id, const Dataset& dataset,
                                      const proto::ModelState& state, Step step_count,
                                      Generation result_generation, bool is_digest_comparable) const {
  std::vector<Segment> segments;
  Generation generation = 0;
  bool has_moved_blocks = false;
  Step rebuild_step = -1;  // of the latest generation so far
  for (const proto::StepRecord& record : state.history()) {
    if (record.generation() < generation) {
      report_violation("updates", "step {} has generation={} after {}", record.step(), record.generation(),
                       generation);
    }
    if (std::exchange(generation, record.generation()) != record.generation()) {
      const GenerationStart& start = starts_.at({job_id, generation, record.weights_digest()});
      if (segments.empty() || !start.has_restored_caches ||
          !is_same_block_map(start.partition_map, segments.back().start.partition_map)) {
        if (!segments.empty()) {
          check_segment_start(job_id, record.step() - 1, segments.back().start.partition_map, start,
                              rebuild_step);
        }
        segments.push_back({start});
        segments.back().start.config.steps = step_count;
        rebuild_step = segments.size() > 1 ? record.step() - 1 : -1;
      } else {
        rebuild_step = -1;
        record_event("history continues across a recovery");
        if (const PartitionMap previous_map =
                std::exchange(segments.back().start.partition_map, start.partition_map);
            previous_map != start.partition_map) {
          has_moved_blocks = true;
          record_event(
              fmt::format("{} with the same blocks", describe_map_change(previous_map, start.partition_map)));
        }
      }
    }
    segments.back().last_step = record.step();
  }
  check_step_counts(state, step_count);
  // A job that is resumed at its last step computes its results again, perhaps on other workers, or
  // without its caches.
  if (const PartitionMap& map = start_maps_.at({job_id, result_generation}).back();
      result_generation != generation &&
      (!is_same_block_map(map, segments.back().start.partition_map) || state.partition_map_hash() == 0)) {
    segments.push_back({{segments.back().start.config, map}, step_count});
  }
  if (is_digest_comparable && segments.size() > 1) {
    report_violation("updates", "digest_comparable is true, but the numbers changed after step {}",
                     segments[0].last_step);
  }
  if (is_digest_comparable && has_moved_blocks) {
    record_event("digest comparable after blocks moved");
  }
  record_event(segments.size() == 1 ? "digest of the undisturbed run" : "digest after a move or rebuild");

  check_passes(job_id, state);

  Snapshot snapshot;
  for (const Segment& segment : segments) {
    snapshot = train_segment(dataset, segment, snapshot);
  }
  proto::ModelState expected;
  expected.ParseFromString(snapshot.model_state);
  compare_histories(state, expected);
}

}  // namespace halograph::simulation
