// The submission that replays a job from its summary.json and history.jsonl.
#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>

#include "common/bytes.h"

namespace halograph {

struct Replay {
  nlohmann::json settings;
  std::string dataset_checksum;
  int worker_count = 0;
  Bytes record;  // see training/replay_record.h
};

// Reads summary.json and history.jsonl. Throws kInvalidArgument unless they describe every step, on one
// block map and without a cache rebuild.
Replay read_replay(const std::filesystem::path& run_directory);

}  // namespace halograph
