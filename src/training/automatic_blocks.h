// Chooses a new job's number of blocks (docs/design/blocks.md#the-number-of-blocks).
#pragma once

#include <functional>

#include "common/job_config.h"
#include "dataset/dataset.h"

namespace halograph {

// The halo rows of all blocks in the block map of `block_count` blocks.
using HaloRowCounter = std::function<double(uint32_t block_count)>;

// The value of config.blocks for a job that has left it at 0, which remains one block per worker. `config` is
// resolved. `count_halo_rows` is called only if the counts of `dataset` allow several blocks.
int64_t choose_automatic_blocks(const DatasetInfo& dataset, const JobConfig& config, uint32_t worker_count,
                                const HaloRowCounter& count_halo_rows);

// The HaloRowCounter of a dataset.
double estimate_halo_row_count(const Dataset& dataset, const JobConfig& config, uint32_t block_count);

}  // namespace halograph
