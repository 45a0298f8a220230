// A dataset as one job sees it. The dataset stores values in the user's units, and the job's settings select
// their standardization and, for a model that was trained elsewhere, the outputs.
#pragma once

#include "common/job_config.h"
#include "dataset/dataset.h"

namespace halograph {

// Whether the labels are class indices of a model with these outputs. A dataset counts its classes up to the
// highest label, so it may have fewer. With any other labels, config.model_outputs ignores them.
bool has_classes_of_model(const DatasetInfo& dataset, Task task, uint32_t output_count);

// The value of JobConfig::model_outputs for a model of `training`.
std::string format_model_outputs(const DatasetInfo& training);

// `dataset` with the standardization of config.standardize and the task of config.model_outputs. Throws
// kInvalidArgument for an invalid value of either.
DatasetInfo view_dataset_info(const JobConfig& config, DatasetInfo dataset);

// Gives the features and targets of `shards` the form that view_dataset_info describes.
void adapt_shards(const JobConfig& config, const DatasetInfo& dataset, ShardData& shards, ThreadPool& pool);

// Sets config.standardize and config.model_outputs so that a job sees `dataset` as a model saw `training`.
void adapt_job_settings(const DatasetInfo& training, const DatasetInfo& dataset, JobConfig& config);

}  // namespace halograph
