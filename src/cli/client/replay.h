// The submission that replays a job from its summary.json and history.jsonl.
#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>

#include "checkpoint.pb.h"
#include "checkpoint/checkpoint_directory.h"
#include "common/bytes.h"
#include "common/ids.h"
#include "training.pb.h"

namespace halograph {

struct Replay {
  nlohmann::json settings;
  std::string dataset_checksum;
  int worker_count = 0;  // the largest that the job had
  Bytes record;          // see training/replay_record.h
  // All of them, in the form of a submission's partition_maps.
  nlohmann::json partition_maps = nlohmann::json::array();
};

// Reads summary.json and history.jsonl. Throws kInvalidArgument unless they describe every step.
Replay read_replay(const std::filesystem::path& run_directory);

// The model state carries all maps, so this bounds only the job's record.
constexpr size_t kMaxSubmittedMapCount = 8;

// The partition_maps that continue from a checkpoint of an unfinished replay. Empty for any other checkpoint.
nlohmann::json list_remaining_replay_maps(const StoredCheckpoint& checkpoint);

// The most workers that the rest of an unfinished replay needs. 0 for any other checkpoint.
int count_replay_workers(const StoredCheckpoint& checkpoint);

}  // namespace halograph
